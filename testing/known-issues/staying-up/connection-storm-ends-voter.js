// Bursts of connections reach a voter that is at its limit of descriptors, while it takes commits, and while
// another client keeps a socket thread busy with long statements. The port accepts a connection before its own thread
// gets to count it, so a burst overruns the 300 descriptors that are kept for files.
// If the log needs a new segment just then, the open fails with "Too many open files", and the voter exits.
// Good: connections are refused, and the voter goes on. CONTROL=1 has bursts of 200.
// Depends on timing.
const S = require("../lib/stress");
const net = require("node:net");
S.run(async () => {
  const [n] = await S.start("512m", { shell: "ulimit -n 1024" });
  const end = S.now() + S.E("SECONDS_RUN", 120) * 1000;
  const pad = "x".repeat(2000000);
  const hello = "GET /readyz HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n";
  const pair = async () => [await S.connect(), await S.connect()];
  const writers = await pair();
  const busy = await pair();
  let commits = 0;
  let bursts = 0;
  let texts = 0;
  // It lacks its parameter, so it is refused once it has been parsed.
  const statement = () => [
    { cypher: `CREATE (:Wide {${S.list(4000, (i) => `p${i}:${texts++}`)}, id: $id})` },
  ];
  const writing = Promise.all(
    writers.map(async (c) => {
      while (n.up && S.now() < end) {
        await c.commit([{ put: ["Blob", 1], set: { pad: commits++ + pad } }]);
        await S.sleep(S.E("GAP_MS", 50));
      }
    }),
  );
  for (; n.up && S.now() < end; bursts++) {
    const parsing = Promise.all(S.list(60, () => busy[bursts % 2].commit(statement())));
    const sockets = S.list(S.E("CONTROL", 0) ? 200 : 3000, () =>
      net
        .connect(n.port, "127.0.0.1")
        .on("error", () => {})
        .resume(),
    );
    for (const s of sockets) s.write(hello);
    await Promise.all([S.sleep(1200), parsing]);
    for (const s of sockets) s.destroy();
  }
  await writing;
  await S.sleep(1000);
  const lines = S.fs.readFileSync(n.log, "utf8").split("\n");
  const short = lines.filter((l) => /Too many open files/.test(l));
  S.log(
    lines
      .filter((l) => /ERROR/.test(l) || (/Too many open files/.test(l) && !/accept/.test(l)))
      .slice(0, 4)
      .map((l) => l.slice(0, 200))
      .join("\n"),
  );
  S.log({
    bursts,
    commits,
    timesOutOfDescriptors: short.length,
    node: n.up ? "runs" : `exited with ${n.exit}`,
  });
  return n.up;
});
