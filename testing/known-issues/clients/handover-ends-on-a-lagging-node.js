// Consoles that follow no hints know a replica that is 1.6 s behind. Their own node stops cleanly. Some are handed over to that replica, never
// hear of its lag, and stay stale there. Right: all are live after 30 s. CONTROL=1 kills the node instead.
// Not in CI: it needs quiet cores.
const net = require("node:net");
const {
  CONTROL,
  PORT,
  connect,
  jsClient,
  mustBeReady,
  run,
  sleep,
  startNode,
  unstartedNode,
  until,
} = require("../lib");

run(async () => {
  // The voter is known by the address of this proxy, which delays what it sends on the slow replica's links.
  const slowness = { isForNewLinks: false, ms: 0 };
  const voter = unstartedNode(5, { args: ["--advertise", `127.0.0.1:${PORT}`] });
  for (const offset of [0, 1, 2]) {
    net
      .createServer((near) => {
        const far = net.connect(voter.port + offset, "127.0.0.1");
        const isSlow = slowness.isForNewLinks && offset > 0;
        let sent = Promise.resolve();
        for (const socket of [near, far])
          socket
            .setNoDelay()
            .on("error", () => {})
            .on("close", () => [near, far].map((end) => end.destroy()));
        near.pipe(far).on("data", (bytes) => {
          sent = Promise.all([sent, isSlow && sleep(slowness.ms)]).then(() => near.write(bytes));
        });
      })
      .listen(PORT + offset, "127.0.0.1");
  }
  const own = startNode(1, [0]);
  await mustBeReady(voter.start([0]), own);
  slowness.isForNewLinks = true;
  const slow = startNode(2, [0]);
  await mustBeReady(slow);
  const c = await connect(voter.port);
  setInterval(() => c.commit([{ put: ["Tick", 0], add: { n: 1 } }]), 100);

  const { connect: open } = await jsClient();
  const consoles = [];
  while (consoles.length < 16) {
    const client = open([voter.url, own.url, slow.url], { followHints: false });
    if ((await until(() => client.node)) !== own.url) client.close();
    else
      consoles.push({
        client,
        group: client.watch({ m: { query: "MATCH (t:Tick) RETURN t.n" } }, () => {}),
      });
  }
  for (; slowness.ms < 1600; slowness.ms += 100) await sleep(200);
  await sleep(2000);
  await own.stop(CONTROL ? "SIGKILL" : "SIGTERM");
  await sleep(25000);
  const isStuck = ({ client, group }) => client.node === slow.url && !group.state.live;
  return !!(await until(() => !consoles.some(isStuck), 5000));
});
