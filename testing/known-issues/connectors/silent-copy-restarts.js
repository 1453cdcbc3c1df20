// One table of the first copy takes 63 s to give its first row, each time that it is read (a proxy holds the query, as a
// slow scan would). The stage ends after 60 s without a part, so the copy starts again, and meets the same table.
// Good: the copy ends after one such wait. The control waits 20 s.
// Not in CI: it takes minutes.
const { run, setUp, follow, proxy, log, until, PORT, CONTROL } = require("../lib/postgres");
run(async () => {
  const { pg, c } =
    await setUp(`CREATE TABLE a (id int PRIMARY KEY, t text); INSERT INTO a SELECT i, repeat('x', 1000) FROM generate_series(1, 5000) i;
    CREATE TABLE slow (id int PRIMARY KEY); INSERT INTO slow VALUES (1)`);
  let reads = 0;
  const link = await proxy(PORT + 21, pg.port, ({ client, server }) => {
    server.pipe(client);
    client.on("data", (b) => {
      if (b.includes("FROM ONLY public.slow")) {
        reads++;
        setTimeout(() => server.write(b), CONTROL ? 20000 : 63000);
      } else server.write(b);
    });
    return true;
  });
  setInterval(() => c.commit([{ put: ["Other", 1] }]), 200); // Stages age only while the cluster has commits.
  const f = follow(link.url);
  await until(() => !f.up || reads > 2 || /The graph is ready/.test(f.out), 150000);
  const rows = (await c.read("MATCH (a:a) RETURN count(*)"))[0][0];
  log(`the follower is ${f.state()}`);
  log(`copies begun: ${reads}; rows in the graph: ${rows} of 5000`);
  return rows === 5000;
});
