// A replica's clock is ten minutes slow, and the voters' are right. A load falls due while nobody writes. The replica asks for a
// revision only when its own clock passes the threshold, so its console goes on showing no late load, as live and with no notice.
// So does a fresh read there.
// Good: the row appears within a few seconds, as on any node. CONTROL=1: the clock is right. Needs libfaketime.
// Depends on timing.
const { run, log, E, connect } = require("../lib/harness");
const { start, mustBeReady, until, commit, read } = require("../lib/nodes");
run(async () => {
  const { nodes } = await start(2, { clocks: true });
  const [voter, replica] = nodes;
  replica.clock(E("CONTROL", 0) ? 0 : -600);
  for (const n of nodes) n.start([0]);
  await mustBeReady(nodes);
  const due = Date.now() + 4000;
  await commit(voter, [{ put: ["Load", 1], set: { due } }]);
  const g = (await connect(replica.port)).watch(
    "MATCH (l:Load) WHERE l.due < timestamp() RETURN l.id",
  );
  await g.ready;
  const shown = await until(() => g.rows.m.length > 0, 30000);
  log(
    "a fresh read at the replica:",
    await read(replica, "MATCH (l:Load) WHERE l.due < timestamp() RETURN l.id"),
  );
  log({
    rowAppeared: !!shown,
    secondsPastDue: Math.round((Date.now() - due) / 1000),
    toldLagging: g.lag > 0,
    ended: g.error?.code,
    ready: await replica.ready(),
  });
  return !!shown || !!g.error || g.lag > 0;
});
