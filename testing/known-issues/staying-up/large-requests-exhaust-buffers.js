// 5,000 consoles each send one request of 280 KB at once, as after a failover. Each connection is read 128 KiB or more
// before it has to wait for a share, and that adds up past the JVM's limit on direct buffers. Every allocation on a socket
// thread then sleeps half a second and fails, so the node falls silent for all of its clients.
// Good: large requests "wait or get overloaded", and a bystander is served throughout. CONTROL=1 has 500 consoles.
// Not in CI: it takes minutes.
const S = require("../lib/stress");
S.run(async () => {
  const [n] = await S.start("512m", { shell: "ulimit -n $(ulimit -Hn)" });
  const count = S.E("CONTROL", 0) ? 500 : S.E("CONSOLES", 5000);
  const sockets = [];
  while (sockets.length < count)
    sockets.push(...(await Promise.all(S.list(250, () => S.connect()))));
  const other = await S.bystander();
  const params = { ids: S.list(40000, (i) => 100000 + i) };
  const request = Buffer.from(
    JSON.stringify({ op: "query", id: 1, members: { m: { query: "RETURN size($ids)", params } } }),
  );
  await other.take();
  const answers = await Promise.all(
    sockets.map(({ ws }) =>
      S.within(
        S.E("PATIENCE", 90),
        new Promise((r) => {
          ws.removeAllListeners("message");
          ws.on("message", (b) => {
            const m = JSON.parse(b);
            if (m.op === "result" || m.op === "error") r(m);
          }).on("close", () => r("closed"));
          ws.send(request, { binary: false });
        }),
      ),
    ),
  );
  const seen = await other.take();
  const faults = S.fs.readFileSync(n.log, "utf8").match(/OutOfMemoryError/g)?.length ?? 0;
  S.log({ answers: S.tally(answers), bystander: seen, node: S.fate(n) });
  S.log({
    outOfMemoryErrors: faults,
    longestCommitWaitMs: seen.ack.max,
    bystanderEnded: seen.ended,
  });
  return n.up && faults === 0 && !seen.ended && seen.ack.max < 10000;
});
