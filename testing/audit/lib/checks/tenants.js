// What is promised to consoles with tokens of their own. A run has these cases only with `--tenants`.
import { answer } from "../panels.js";
import { claimsOf, touchesJob } from "../tenants.js";
import { COMMITS } from "./commits.js";
import { drained, results, SLACK_MS, spoil, wrongRows } from "./common.js";

const isAgent = ({ connection }) => claimsOf(connection.who);

/** All that agents were shown, by pushes and by reads. */
const screens = (h) =>
  [
    ...h.pushes,
    ...results(h).map(({ t, connection, body: { members }, answer: message }) => ({
      t,
      connection,
      members,
      message,
      state: message.members,
    })),
  ].filter(isAgent);

const isWrong = ({ members, state, message }, h) => wrongRows(h, members, state, message);

/** Plants the rows of a node that takes each member for another. */
const mistaking = (change) => (screen, h) => {
  const shown = Object.entries(screen.members).map(([name, member]) => [
    name,
    answer({ ...member, ...change(member) }, h.graph(screen.message.revision)),
  ]);
  return { ...screen, state: Object.fromEntries(shown) };
};

/** Plants the acceptance of a commit that was refused with this code. */
const accepting = (code) => (commit) =>
  commit.outcome.code === code
    ? { ...commit, outcome: { revision: commit.outcome.revision + 1 } }
    : commit;

export const TENANTS = {
  policies: {
    promise: "a console's pushes and reads show just what the policies allow at their revision",
    cases: screens,
    breach: isWrong,
    plant: mistaking(({ auth }) => ({ auth: { ...auth, firm: "acme" } })),
  },
  redefine: {
    promise: "a policy changes at one revision, and a running group then gets a snapshot",
    cases: (h) => {
      const ruleAt = ({ message }) => h.graph(message.revision).publicFrom;
      return h.pushes.filter(
        (push) => isAgent(push) && push.before && ruleAt(push) !== ruleAt(push.before),
      );
    },
    breach: (push, h) =>
      push.message.op === "snapshot" ? isWrong(push, h) : `a delta at ${push.message.revision}`,
    plant: (push) => ({ ...push, state: push.before.state }),
  },
  "no-past": {
    promise: "a console that resumes from an older revision than its node's gets a snapshot",
    cases: (h) => h.pushes.filter((push) => isAgent(push) && push.isFirst && push.before),
    breach: ({ message, subscription: { answer: subscribed, body, floor } }) => {
      const wasCurrent = subscribed.revision === undefined && body.after >= (body.min ?? floor);
      return message.op !== "snapshot" && !wasCurrent && `a delta at ${message.revision}`;
    },
    plant: spoil("message", () => ({ op: "delta" })),
  },
  search: {
    promise: "search() finds texts by the starts of their words, whatever their case and accents",
    cases: (h) =>
      screens(h).filter(({ members }) => Object.values(members).some((m) => m.name === "found")),
    breach: isWrong,
    plant: mistaking(
      ({ name, params }) => name === "found" && { params: { me: params.me.slice(1) } },
    ),
  },
  named: {
    promise: "a named write's guards and statements see what its caller may, or all if so marked",
    cases: (h) => COMMITS.guards.cases(h).filter(isAgent),
    breach: COMMITS.guards.breach,
    plant: accepting("guard_failed"),
  },
  constraints: {
    promise: "a commit is refused if a constraint would not hold at its end, and only then",
    cases: (h) => COMMITS.guards.cases(h).filter((c) => isAgent(c) || c.body.do.some(touchesJob)),
    breach: COMMITS.guards.breach,
    plant: accepting("bad_value"),
  },
  handover: {
    promise: "a stopping node says so, serves for 4 s or until leave, and answers its commits",
    cases: (h) =>
      drained(h)
        .map((connection) => ({ t: connection.closed.t, connection }))
        .filter(isAgent),
    breach: ({ t, connection: { stopping, left, requests } }) => {
      if (!stopping) return "it was not told";
      const until = Math.min(left ?? Infinity, stopping + 4000 - SLACK_MS);
      if (t < until) return `closed after ${t - stopping} ms`;
      const asked = [...requests.values()];
      if (asked.some(({ end }) => end?.message.code && end.t >= stopping && end.t < until)) {
        return "its group was ended";
      }
      return asked.some((r) => r.op === "commit" && r.t < left && !r.answer) && "a commit is open";
    },
    plant: spoil("connection", ({ t }) => ({ stopping: t - 100, left: undefined })),
  },
};
