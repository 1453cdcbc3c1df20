// Two followers of one name, as for a standby, and a server with an idle_session_timeout shorter than the first copy.
// The session that holds the advisory lock is idle during the copy, so PostgreSQL ends it. The other follower takes the lock
// and starts a copy, which voids the first one's; and so on, by turns. A proxy makes the copy take 8 s, against 3 s.
// Good: the copy ends. The control has no timeout.
// Depends on timing.
const { run, setUp, follow, proxy, log, until, PORT, CONTROL } = require("../lib/postgres");
run(async () => {
  const { pg, c } = await setUp(
    "CREATE TABLE large (id int PRIMARY KEY); INSERT INTO large VALUES (1)",
    { settings: { idle_session_timeout: CONTROL ? 0 : "3s" } },
  );
  let copies = 0;
  const link = await proxy(PORT + 21, pg.port, ({ client, server }) => {
    server.pipe(client);
    client.on("data", (b) => {
      if (b.includes("FROM ONLY public.large")) {
        copies++;
        setTimeout(() => server.write(b), 8000);
      } else server.write(b);
    });
    return true;
  });
  const both = [follow(link.url), follow(link.url)];
  const copied = await until(
    async () => (await c.read("MATCH (l:large) RETURN l.id")).length > 0,
    70000,
  );
  for (const f of both) log(`a follower is ${f.state()}`);
  log(`copies begun: ${copies}; one has ended: ${copied}`);
  return copied;
});
