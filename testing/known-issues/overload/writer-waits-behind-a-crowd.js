// A writer connects to a busy voter together with 6,000 consoles, and waits in their queues. Right: its first commit takes at most 3 s
// longer than that of a writer that was connected already. CONTROL=1 has no crowd.
// Not in CI: it needs quiet cores, and 8,000 open files.
const { CONTROL, connect, list, log, now, run, sleep, smallCluster, starve } = require("../lib");

run(async () => {
  const { lead } = await smallCluster(1);
  const settled = await connect();
  await settled.load(60000, (i) => ({ put: ["Load", i], set: { desk: i % 6000, tons: i % 40 } }));
  const panel = (desk, k) => ({
    query: `MATCH (l:Load {desk: $desk}) WHERE l.tons >= ${k} RETURN l.id ORDER BY l.tons`,
    params: { desk },
  });
  const subscribe = (c, desk) =>
    c.ask({
      op: "subscribe",
      members: Object.fromEntries(list(8, (k) => [`m${k}`, panel(desk, k)])),
    });
  await subscribe(settled, 0);
  starve(lead, 0.1);
  list(CONTROL ? 0 : 6000, (desk) =>
    connect().then(
      (c) => subscribe(c, desk),
      () => {},
    ),
  );
  await sleep(300);

  const began = now();
  const timeOf = async (link) => {
    await (await link).commit([{ put: ["Truck", 1] }]);
    return Math.round(now() - began);
  };
  const [settledMs, newMs] = await Promise.all([timeOf(settled), timeOf(connect())]);
  log(`the new writer waited ${newMs} ms, and the other ${settledMs} ms`);
  return newMs < settledMs + 3000;
});
