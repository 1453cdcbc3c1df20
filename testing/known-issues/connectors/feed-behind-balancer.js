// Behind a load balancer, set up as docs/operations.md says, a consumer of the change feed that is a few seconds
// behind is told `compacted` for good if the balancer picks a replica that has just joined, though the other node has
// every revision. The client counts the balancer's one URL as "every node".
// Good: every feed gets its revisions. CONTROL=1 names the two nodes directly, with no balancer.
const H = require("../lib/harness");
const net = require("node:net");
const { pathToFileURL } = require("node:url");
const CONTROL = H.E("CONTROL", 0);
const FEEDS = 20;
const JAVA = "-Xmx512m -XX:ActiveProcessorCount=2";
H.run(async () => {
  const { connect } = await import(pathToFileURL(H.path.resolve(process.argv[4], "src/node.js")));
  const balancer = `http://127.0.0.1:${H.PORT + 10}`;
  const args = CONTROL ? [] : ["--client-url", balancer];
  const [voter] = await H.cluster({ java: JAVA, args });
  const c = await H.connect();
  // Enough for a newcomer to copy the graph, and not the log.
  await c.load(300000, (i) => ({ put: ["Load", i], set: { note: "x".repeat(400) } }));
  const place = (await c.must([{ put: ["Truck", 0] }])).revision;
  const t0 = H.now();
  for (let i = 1; i <= 100; i++) await c.must([{ put: ["Truck", i] }]);

  const at = `127.0.0.1:${H.PORT + 3}`;
  const replica = { url: `http://${at}`, up: true };
  const p = H.cp.spawn(
    H.LAUNCHER,
    [
      "node",
      "--data",
      `${H.folder()}/replica`,
      "--listen",
      at,
      "--voters",
      `127.0.0.1:${H.PORT}`,
      ...args,
    ],
    { stdio: "ignore", env: { ...process.env, ABREAST_JAVA_OPTS: JAVA } },
  );
  const gone = new Promise((r) => p.on("exit", r));
  H.nodes.push({
    stop: () => {
      p.kill("SIGKILL");
      return gone;
    },
  });
  if (!(await H.ready(replica))) throw Error("the replica did not start");

  let turn = 0; // Round robin over two nodes whose /readyz is 200.
  net
    .createServer((from) => {
      const to = net.connect(H.PORT + 3 * (turn++ % 2), "127.0.0.1");
      for (const [a, b] of [
        [from, to],
        [to, from],
      ])
        a.on("error", () => b.destroy()).pipe(b);
    })
    .listen(H.PORT + 10, "127.0.0.1");

  const outcomes = await Promise.all(
    [...Array(FEEDS)].map(
      () =>
        new Promise((done) => {
          const client = connect(CONTROL ? [voter.url, replica.url] : balancer);
          const end = (how) => {
            done(how);
            return client.close();
          };
          client.changes(
            place,
            ({ revision }) => void (revision === place + 100 && end("read")),
            (error) => end(error.code),
          );
          setTimeout(() => end("silent"), 15000);
        }),
    ),
  );
  const ageSeconds = Math.round((H.now() - t0) / 1000);
  if (!Array.isArray(await c.read("RETURN 1", {}, { at: place })))
    throw Error("the voter no longer has that revision");
  const ended = outcomes.filter((how) => how !== "read");
  H.log(
    `${ended.length} of ${FEEDS} feeds ended (${[...new Set(ended)]}) at a place ${ageSeconds} s old, which the voter still has`,
  );
  return ended.length === 0;
});
