// Sends every request through an odd node and to the leader, and judges the answers and what was stored.
const {
  http,
  jvm,
  log,
  mustBeReady,
  mustCommit,
  network,
  read,
  release,
  secured,
  setting,
  settle,
  startedNodes,
  until,
  within,
} = require("../../known-issues/lib");
const { firstHalf, secondHalf, TAGS } = require("./history");
const { requests } = require("./requests");

const NO_CONNECTION = "no connection";
const MAY_RETRY = ["overloaded", "unavailable", "behind", "unknown_outcome", NO_CONNECTION];

const PATIENCE_MS = 120_000;

/** Nodes with a secret, not yet started. `older` has the numbers of those that run release 0.9.3. */
async function nodesWith(count, older = []) {
  const { args, token } = secured("--graph-mib", "256", "--history-seconds", "3600");
  const net = await network(count, { java: jvm("512m", 2), args });
  for (const n of net.nodes)
    Object.assign(n, {
      token,
      launcher: older.includes(n.i) ? release("0.9.3") : setting("LAUNCHER"),
    });
  return net;
}

const attempt = (send, n, tag) =>
  within(PATIENCE_MS / 1000, send(n, tag)).catch(() => NO_CONNECTION);
const allAreUp = () => startedNodes.every((n) => n.up);

/** Sends a request again, as a client does, for as long as its answer allows that. */
async function lasting(send, n, tag, first) {
  let answer = first;
  await until(async () => {
    if (MAY_RETRY.includes(answer)) answer = await attempt(send, n, tag);
    return !MAY_RETRY.includes(answer) || !allAreUp();
  }, PATIENCE_MS);
  return answer;
}

/** What the requests with each tag have left. */
async function traces(leader) {
  const { rows } = await settle(() => read(leader, "MATCH (m:Mark) RETURN m.id, m.n"), MAY_RETRY);
  const names = Object.keys(await settle(() => http(leader, "/v1/definitions"), MAY_RETRY));
  return TAGS.map((tag) =>
    [...rows, ...names.map((name) => [name, "defined"])]
      .filter(([id]) => id.endsWith(tag))
      .map(([id, value]) => `${id.slice(0, -tag.length - 1)}: ${value}`)
      .sort()
      .join(", "),
  );
}

/**
 * Whether the odd node behaved. `revision` ends the history. `catchUp` lets that node become an ordinary one, and is called once it has
 * answered all, or has had the requests for `oddSeconds`.
 */
async function behaves({ leader, odd, revision, catchUp, oddSeconds, hasOlderVoter }) {
  const all = requests(revision, hasOlderVoter);
  const firsts = all.map(([, , send]) => attempt(send, odd, "odd"));
  await within(oddSeconds ?? 0, Promise.all(firsts));
  catchUp?.();
  const firstAnswers = await Promise.all(firsts);

  async function judge([what, right, send], i) {
    const ofOdd = await lasting(send, odd, "odd", firstAnswers[i]);
    const ofLeader = await lasting(send, leader, "lead", await attempt(send, leader, "lead"));
    const fits = [ofOdd, ofLeader].every((answer) => [right].flat().includes(answer));
    log(fits ? "right:" : "WRONG:", what, { first: firstAnswers[i], ofOdd, ofLeader });
    return fits;
  }
  const isRight = (await Promise.all(all.map(judge))).every(Boolean);
  for (const n of startedNodes) if (!n.up) log(`WRONG: node ${n.i} has exited:\n${n.tail()}`);
  if (!isRight || !allAreUp()) return false;
  const [ofLeader, ofOdd] = await traces(leader);
  log("stored:", { ofOdd, ofLeader });
  return ofOdd === ofLeader;
}

/** The scene of a replica that gets the requests while its first revision comes over a slow link. */
async function emptyReplicaBehaves({ isLeaderOlder }) {
  const net = await nodesWith(2, isLeaderOlder ? [0] : []);
  const [leader, odd] = net.nodes;
  await mustBeReady(leader.start([0]));
  // The first revision takes the slow link half a minute.
  await mustCommit(leader, [{ put: ["Ballast", 1], set: { text: "x".repeat(4_000_000) } }]);
  await firstHalf(leader);
  const revision = await secondHalf(leader);

  net.set(["0>1"], { rate: 150_000, onlyFeed: true });
  odd.start([0]);
  await until(() => /Following|Copying/.test(odd.said()), PATIENCE_MS, "the replica to join");
  return behaves({
    leader,
    odd,
    revision,
    catchUp: net.heal,
    oddSeconds: 3,
    hasOlderVoter: isLeaderOlder,
  });
}

module.exports = { nodesWith, behaves, emptyReplicaBehaves };
