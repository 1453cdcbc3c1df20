// Three voters and two replicas run an earlier release, which RELEASE names. A rolling upgrade is tried on a replica and on a voter, and that voter is
// taken back. The leader then logs commits that no other voter gets, all nodes are killed, and all start on this build, one replica last.
// Good: upgraded nodes refuse the old ones and say what to do, and after the full stop each node has every acknowledged commit.
// Not in CI: it needs an earlier release than the last.
const {
  allReady,
  callCurrent,
  commit,
  leader,
  list,
  log,
  mustBeReady,
  mustCommit,
  read,
  release,
  run,
  setting,
  sleep,
  startNode,
  until,
  upgrade,
} = require("../../known-issues/lib");

const VERSION = setting("RELEASE", "0.9.1");
const ADVICE = "stop every node";

async function isRefusing(n) {
  const advises = await until(async () => (await n.status())?.waiting_for?.includes(ADVICE));
  const answer = await commit(n, [{ put: ["Phantom", 1] }]);
  log(`node ${n.i} says`, (await n.status()).waiting_for, "and a commit gets", answer.code);
  return !!advises && answer.code === "unavailable" && !(await n.isReady());
}

run(async () => {
  const launcher = release(VERSION);
  const nodes = list(5, (i) => startNode(i, [0, 1, 2], { launcher, java: "-Xmx512m" }));
  const voters = nodes.slice(0, 3);
  const [early, late] = nodes.slice(3);
  await mustBeReady(nodes);
  for (let i = 0; i < 20; i++) await mustCommit(voters[0], [{ put: ["Payment", i] }]);

  if (!(await isRefusing(await upgrade(early)))) return false;
  await upgrade(voters[2]);
  const asks = () => voters[2].said().includes("is-current");
  await until(() => asks() || voters[2].said().includes(ADVICE));
  if (asks()) callCurrent(voters[2]);
  if (!(await isRefusing(voters[2]))) return false;
  await voters[2].stop("SIGTERM");
  await mustBeReady(Object.assign(voters[2], { launcher }).start(), voters);

  const leading = await leader(voters);
  for (let i = 20; i < 40; i++) await mustCommit(leading, [{ put: ["Payment", i] }]);
  for (const n of voters) if (n !== leading) n.signal("SIGSTOP");
  for (let i = 0; i < 5; i++) commit(leading, [{ put: ["InDoubt", i] }]).catch(() => {});
  await sleep(300);
  await Promise.all(nodes.map((n) => n.stop()));

  for (const n of [...voters, early]) await upgrade(n);
  if (!(await allReady([...voters, early], 90000))) return false;
  late.start();
  const isNamed = await until(() => voters.some((n) => n.said().includes(ADVICE)));
  if (!isNamed || (await late.isReady())) return false;
  await mustBeReady(await upgrade(late));

  await mustCommit(early, [{ put: ["Payment", 40] }]);
  const query = "RETURN COUNT { (:Payment) }, COUNT { (:Phantom) }, COUNT { (:InDoubt) }";
  const counts = await Promise.all(nodes.map(async (n) => `${(await read(n, query)).rows}`));
  log(counts);
  return new Set(counts).size === 1 && counts[0].startsWith("41,0,");
});
