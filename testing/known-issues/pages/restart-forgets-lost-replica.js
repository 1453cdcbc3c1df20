// A replica dies, and then the voter restarts. The voter knew of the replica only in memory, so its status, and with it its page, shows a whole cluster.
// Good: the replica is still among `lost_replicas`. CONTROL=1 leaves the restart out.
const S = require("../lib/stress");
S.run(async () => {
  const [n] = await S.start("256m");
  const replica = await S.replica(1, { java: S.java("256m") });
  async function shows(seconds, test) {
    for (const end = S.now() + seconds * 1000; S.now() < end; await S.sleep(200))
      if (test(await (await fetch(`${n.url}/v1/status`)).json())) return true;
    return false;
  }
  const isLost = (status) => status.lost_replicas.length === 1;
  if (!(await shows(60, (status) => status.summary.replicas === 1)))
    throw Error("the replica was never heard of");
  await replica.stop();
  if (!(await shows(60, isLost))) throw Error("the replica was never missed");
  if (!S.E("CONTROL", 0)) {
    await n.stop("SIGTERM");
    n.start();
    if (!(await S.ready(n))) throw Error(`the voter did not start again: ${n.tail()}`);
  }
  const isShown = await shows(5, isLost);
  S.log({ isShown });
  return isShown;
});
