// There is one check for each promise. `cases` picks what to examine from the history, `breach` says
// what is wrong with a case, and `plant` spoils a good case, so that the self-test sees the check fire.
import { isStalling } from "../load.js";
import { agree, answer } from "../panels.js";
import { json } from "../values.js";

/** What a stated time may be late by, for the network and a busy machine. */
export const SLACK_MS = 1000;

export const commits = (h) => [...h.commits.values()].filter((c) => c.connection.who !== "probe");
export const results = (h) => h.reads.filter((read) => read.answer.op === "result");
export const spoil = (field, change) => (c) => ({ ...c, [field]: { ...c[field], ...change(c) } });
export const isPlain = ({ body }) => (body.min ?? body.at) === undefined;

/** The connections that a node closed after it got SIGTERM. */
export const drained = (h) =>
  h
    .notes("signal")
    .filter(({ signal }) => signal === "SIGTERM")
    .flatMap(({ t, url }) =>
      [...h.connections.values()].filter(
        (c) =>
          c.url === url &&
          c.heard[0] < t &&
          c.closed?.t >= t &&
          !c.closed.byClient &&
          !isStalling(c.who),
      ),
    );

export function wrongRows(h, members, state, { revision, time }) {
  for (const name of Object.keys({ ...members, ...state })) {
    const want = members[name] && answer(members[name], h.graph(revision), time);
    if (!agree(want, state?.[name])) {
      return `${name} at ${revision} is ${json(state?.[name])}, not ${json(want)}: ${json(members[name])}`;
    }
  }
}

/**
 * Whether a group was running from one time to another, on a connection that was never silent for
 * 2 s. A client must take a longer silence for a dead node, so no deadline applies across one.
 */
export function wasLive({ connection, answered, leaving, end }, from, to) {
  if (isStalling(connection.who) || !(answered <= from) || (leaving ?? end)?.t <= to) return false;
  const { heard } = connection;
  const start = heard.findLastIndex((t) => t <= from);
  const stop = heard.findIndex((t) => t >= to);
  return stop > 0 && heard.slice(start, stop).every((t, i) => heard[start + i + 1] - t < 2000);
}
