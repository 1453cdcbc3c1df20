// What is promised of commits.
import { isOutcome, NOT_APPLIED } from "../load.js";
import { ticketOf } from "../marks.js";
import { WHOLE_GRAPH } from "../panels.js";
import { json, same } from "../values.js";
import { commits, results, spoil, wrongRows } from "./common.js";

const accepted = (h) => commits(h).filter((c) => c.outcome?.op === "committed");
const outcomeOf = ({ code, index, revision, time }) => ({ code, index, revision, time });

export const COMMITS = {
  durable: {
    promise: "every acknowledged commit is in every node's last graph, once",
    cases: (h) => {
      const last = results(h).filter((read) => read.connection.who === "last");
      const whole = last.map((read) => wrongRows(h, WHOLE_GRAPH, read.answer.members, read.answer));
      const lost =
        whole.find(Boolean) ?? (last.length < h.notes("status").length && "a node is mute");
      const newest = Math.min(...last.map((read) => read.answer.revision));
      return accepted(h).map((commit) => ({ ...commit, lost, newest }));
    },
    breach: ({ lost, newest, outcome }) => lost || (outcome.revision > newest && json(outcome)),
    plant: spoil("outcome", ({ newest }) => ({ revision: newest + 1 })),
  },
  dense: {
    promise: "a revision belongs to exactly one commit, or is an empty one of the cluster's",
    cases: (h) => [...accepted(h), ...h.fed],
    breach: ({ outcome, body, entry }, h) => {
      if (outcome) return h.owners[outcome.revision]?.body !== body && `twice: ${json(outcome)}`;
      return !h.owners[entry.revision] && entry.do.length && `unowned: ${json(entry)}`;
    },
    plant: spoil("outcome", ({ outcome }) => ({ revision: outcome.revision + 1 })),
  },
  "own-commits": {
    promise: "the status counts the cluster's own empty commits",
    cases: (h) => h.notes("status"),
    breach: ({ revision, emptyCommits }, h) => {
      const owned = h.owners.slice(0, revision + 1).filter(Boolean).length;
      const gaps = revision - owned - h.notes("defined").length - h.notes("trial").length;
      return gaps !== emptyCommits && `${gaps} gaps up to ${revision}, ${emptyCommits} counted`;
    },
    plant: (status) => ({ ...status, emptyCommits: status.emptyCommits + 1 }),
  },
  "real-time": {
    promise: "a commit is judged after every one acknowledged before it was sent",
    cases: (h) => commits(h).filter((c) => c.outcome?.revision !== undefined),
    breach: ({ outcome, floor }) =>
      outcome.revision < floor + (outcome.code ? 0 : 1) && `${json(outcome)} after ${floor}`,
    plant: spoil("outcome", ({ floor }) => ({ revision: floor - 1 })),
  },
  pipeline: {
    promise: "a connection's commits apply in the order sent",
    cases: (h) => {
      const last = new Map();
      return accepted(h).flatMap((commit) => {
        const [first, second] = commit.attempts;
        if (first.answer?.op !== "committed" || second?.t <= first.answered) return [];
        const previous = last.get(commit.connection);
        last.set(commit.connection, commit.outcome.revision);
        return previous ? [{ ...commit, previous }] : [];
      });
    },
    breach: ({ outcome, previous }) =>
      outcome.revision <= previous && `${json(outcome)} after ${previous}`,
    plant: spoil("outcome", ({ previous }) => ({ revision: previous - 1 })),
  },
  guards: {
    promise: "a commit is accepted or refused whole, as its guards and changes say",
    cases: (h) => commits(h).filter((c) => c.outcome?.revision !== undefined),
    breach: ({ body, outcome }, h) => {
      const { code, blamed } = h.graph(outcome.revision - (outcome.code ? 0 : 1)).commit(body);
      const isRight = code === outcome.code && (!code || blamed.includes(outcome.index));
      return !isRight && `${json(body)} got ${json(outcome)}, not ${code} ${blamed}`;
    },
    plant: spoil("outcome", () => ({ code: "guard_failed", index: 9 })),
  },
  retries: {
    promise: "a writer and seq get their first outcome again, or seq_reused for another body",
    cases: (h) =>
      commits(h)
        .flatMap((commit) => commit.attempts.slice(commit.original ? 0 : 1))
        .filter((attempt) => attempt.answer && isOutcome(attempt.answer)),
    breach: ({ commit, answer: got, answered }) => {
      const age = answered - (commit.original ?? commit).t;
      if (got.code === "outcome_forgotten") return age < 60_000 && `forgotten after ${age} ms`;
      const want = commit.original ? { code: "seq_reused" } : commit.outcome;
      return !same(outcomeOf(got), outcomeOf(want)) && `${json(got)}, not ${json(want)}`;
    },
    plant: spoil("answer", () => ({ revision: -1 })),
  },
  refusals: {
    promise: "a commit that is refused, expired, overloaded or unavailable never applies",
    cases: (h) => {
      const applied = new Set(h.fed.map(({ entry }) => ticketOf(entry)));
      const isRefused = ({ answer: got }) => NOT_APPLIED.includes(got?.code);
      return commits(h)
        .filter((c) => c.outcome?.op === "error" || c.attempts.every(isRefused))
        .map((commit) => ({ ...commit, applied }));
    },
    breach: ({ body, applied }) => applied.has(ticketOf(body)) && json(body),
    // A commit that did apply must be found by its ticket, or the feed can't show one that should not.
    plant: (c, h) => ({ ...c, body: h.owners.at(-1).body }),
  },
  deadline: {
    promise: "no commit applies after its deadline, or expires before it",
    cases: (h) => commits(h).filter((c) => c.body.deadline && c.outcome),
    breach: ({ body: { deadline }, outcome, settled }) =>
      (outcome.time > deadline || (outcome.code === "expired" && settled < deadline - 100)) &&
      `${json(outcome)} for ${deadline}`,
    plant: spoil("outcome", ({ body }) => ({ time: body.deadline + 1 })),
  },
  time: {
    promise: "a revision has one time, which never goes back",
    cases: (h) =>
      h.stamps
        .toSorted((a, b) => a.revision - b.revision)
        .map((stamp, i, all) => ({ stamp, previous: all[i - 1] ?? stamp })),
    breach: ({ stamp, previous }) =>
      (stamp.revision === previous.revision
        ? stamp.time !== previous.time
        : stamp.time < previous.time) &&
      `${stamp.revision} is at ${stamp.time}, and ${previous.revision} at ${previous.time}`,
    plant: spoil("stamp", ({ previous }) => ({ time: previous.time - 1 })),
  },
};
