// What is promised of a cluster in trouble.
import { isScout, NOT_APPLIED } from "../load.js";
import { json } from "../values.js";
import { commits, drained, isPlain, SLACK_MS, spoil, wasLive } from "./common.js";

/** The spans of over `ms` in which no new commit was acknowledged. */
const stalls = (h, ms) =>
  h.acks.slice(2).flatMap(({ t }, i) => {
    const from = h.acks[i + 1].t;
    return t - from > ms && from > h.notes("loading")[0].t ? [{ from, to: t }] : [];
  });

/** The new commits and the plain reads that were sent and answered within a span. */
const needingQuorum = (h, { t, until }) =>
  [...commits(h).map((commit) => commit.attempts[0]), ...h.reads].filter(
    (r) => r.t > t && r.answered < until && isPlain(r) && !r.commit?.original,
  );

/** The groups that ran at a time, and for a while after it. */
const runningAt = (h, t) =>
  h.subscriptions.filter((s) => wasLive(s, t, t + 2500)).map((s) => ({ ...s, t }));

export const FAILURES = {
  unavailable: {
    promise: "a node with no confirmed leader for 3 s ends its groups",
    cases: (h) => stalls(h, 5000 + SLACK_MS).flatMap(({ from }) => runningAt(h, from)),
    breach: (s) => wasLive(s, s.t, s.t + 3000 + SLACK_MS) && "the group ran on",
    plant: (s) => ({
      ...s,
      end: undefined,
      leaving: undefined,
      connection: { ...s.connection, heard: [0, 1500, 3000, 4500].map((ms) => s.t + ms) },
    }),
  },
  quorum: {
    promise: "without a majority that has caught up, no commit or plain read succeeds",
    cases: (h) => h.notes("outage").flatMap((outage) => needingQuorum(h, outage)),
    breach: ({ answer: got }) => got.op !== "error" && `${got.op} at ${got.revision}`,
    plant: spoil("answer", () => ({ op: "committed" })),
  },
  "local-reads": {
    promise: "reads with min 0 still work on a node that has lost its leader",
    cases: (h) =>
      stalls(h, 4000).flatMap(({ from, to }) =>
        h.reads.filter(
          ({ t, body, connection }) => body.min === 0 && t > from && t < to && connection.t < from,
        ),
      ),
    breach: ({ answer: got }) => got.op !== "result" && json(got),
    plant: spoil("answer", () => ({ op: "error" })),
  },
  failover: {
    promise: "with a majority up, commits go on within 5 s",
    cases: (h) =>
      h
        .notes("fault")
        .filter((fault) => fault.isMinority)
        .map((fault) => ({ ...fault, stalls: stalls(h, 5000) })),
    breach: ({ name, from, t, stalls: all }) =>
      all.some((stall) => stall.from > from - 1000 && stall.from < t) && name,
    plant: (fault) => ({ ...fault, stalls: [fault] }),
  },
  ready: {
    promise: "a node that has restarted is ready only once it has caught up",
    cases: (h) => {
      const lastDown = new Map();
      return h.notes("polled").flatMap((poll) => {
        if (poll.isDown) lastDown.set(poll.url, poll.from);
        if (!poll.ready || !lastDown.has(poll.url)) return [];
        return [{ ...poll, floor: h.acked(lastDown.get(poll.url) - SLACK_MS) }];
      });
    },
    breach: ({ url, revision, floor }) => revision < floor && `${url} at ${revision}, not ${floor}`,
    plant: (poll) => ({ ...poll, revision: poll.floor - 1 }),
  },
  increments: {
    promise: "the leader had written an incremental checkpoint when every node was killed",
    cases: (h) => h.notes("increments"),
    breach: ({ count }) => !count && "its log tells of none",
    plant: () => ({ count: 0 }),
  },
  drain: {
    promise: "on SIGTERM a node closes its consoles with code 1001",
    cases: drained,
    breach: ({ who, closed }) => closed.code !== 1001 && `${who} got ${closed.code}`,
    plant: spoil("closed", () => ({ code: 1006 })),
  },
  converge: {
    promise: "no node exits unasked, and at the end each commit and console has caught up",
    cases: (h) => [
      ...new Map(
        h.pushes
          .filter((push) => !isScout(push.connection.who))
          .map((push) => [push.connection.who, push]),
      ).values(),
      ...commits(h).filter(
        (c) => !c.original && !c.attempts.every((a) => NOT_APPLIED.includes(a.answer?.code)),
      ),
      ...h.notes("exited"),
      ...h.notes("aborted"),
    ],
    breach: (c, h) => {
      if (c.kind) return json(c);
      if (c.attempts) return !c.outcome && `no outcome for ${json(c.body)}`;
      return c.message.revision < h.acks.at(-1).revision && `ended at ${c.message.revision}`;
    },
    plant: spoil("message", () => ({ revision: 0 })),
  },
};

/** A run has these cases only with `--cuts`. */
export const CUTS = {
  "cut-quorum": {
    ...FAILURES.quorum,
    promise: "nodes that are cut off from the majority serve no commit and no plain read",
    cases: (h) =>
      h
        .notes("cut")
        .flatMap((cut) => needingQuorum(h, cut).filter((r) => cut.urls.includes(r.connection.url))),
  },
  "cut-groups": {
    ...FAILURES.unavailable,
    promise: "and they end their groups after 3 s",
    cases: (h) =>
      h
        .notes("cut")
        .flatMap(({ t, urls }) => runningAt(h, t).filter((s) => urls.includes(s.connection.url))),
  },
};
