// A voter is removed, runs as a replica with the others in --voters, and is added again. Within 5 s another voter crashes and it is stopped,
// and it is started with a replica's list. It still has the mark of a former voter, so it stays a replica though the last voter awaits it. Two of
// three voters are up, and the cluster has no leader for good.
// Good: it votes, and commits go on. CONTROL=1 waits 12 s first.
// Depends on timing.
const { run, log, E, sleep } = require("../lib/harness");
const { start, until, mustBeReady, leader, cli, commit } = require("../lib/nodes");
run(async () => {
  const { nodes } = await start(3);
  const [a, b, c] = nodes;
  for (const n of nodes) n.start([0, 1, 2]);
  await mustBeReady(nodes);
  const change = (verb) =>
    until(
      async () => (await cli("voters", verb, c.name, "--url", (await leader([a, b])).url)).rc === 0,
      60000,
      verb,
    );
  await c.stop();
  await change("remove");
  c.start([0, 1]);
  await mustBeReady(nodes);
  await sleep(1500);
  await c.stop();
  c.start([0, 1, 2]);
  await until(() => c.status(), 30000, "a status");
  await change("add");
  const votes = async () => /leader|follower/.test((await c.status())?.role);
  await until(async () => (await votes()) && (await c.ready()), 30000, "its return");
  log("as a voter again, it commits:", await commit(c, [{ put: ["Payment", 1] }]));
  await sleep(E("CONTROL", 0) ? 12000 : 500);
  await b.stop();
  await c.stop("SIGTERM");
  await sleep(3000);
  c.start([0, 1]);
  const isBack = await until(async () => (await a.ready()) && (await c.ready()), 30000);
  for (const n of [a, c]) {
    const s = await n.status();
    log(n.name, s?.role, s?.waiting_for ?? "ready");
  }
  const r = await commit(a, [{ put: ["Payment", 2] }]);
  log("a commit gets:", r.code ?? r.op);
  return Boolean(isBack) && !r.code;
});
