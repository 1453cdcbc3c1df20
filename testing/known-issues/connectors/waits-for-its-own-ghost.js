// The link to PostgreSQL breaks in a way that the server doesn't hear of (a NAT or balancer forgets it, the follower's
// machine dies, or an outage outlasts TCP's retries). New connections work at once. But the old session keeps the advisory
// lock, and only TCP's keepalive, after over two hours by default, would end it. So the follower, or its standby, says
// "another follower is at work", though PostgreSQL has long since freed the slot.
// Good: it follows again within two minutes. The control breaks the link so that both ends hear of it.
// Not in CI: it takes minutes.
const { run, setUp, follow, proxy, log, until, now, PORT, E, CONTROL } = require("../lib/postgres");
run(async () => {
  const { pg, c, drain } = await setUp("");
  const link = await proxy(PORT + 21, pg.port);
  const f = await follow(link.url).ready();
  await drain(f);
  for (const l of [...link.links]) {
    l.cut = !CONTROL;
    l.client.unpipe();
    l.server.unpipe();
    l.server.resume();
    l.client.resetAndDestroy();
  }
  await pg.sql("UPDATE mark SET n = 42");
  const t0 = now();
  const ok = await until(
    async () => (await c.read("MATCH (m:mark) RETURN m.n"))[0][0] === 42,
    E("WAIT", 140) * 1000,
    500,
  );
  log(
    "slot active:",
    await pg.sql("SELECT active FROM pg_replication_slots"),
    "holder of the lock:",
    await pg.sql(
      "SELECT state, round(extract(epoch FROM now() - state_change)) || ' s', current_setting('tcp_keepalives_idle') FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE locktype = 'advisory'",
    ),
  );
  log(`the follower is ${f.state()}`);
  log(`following again after ${Math.round((now() - t0) / 1000)} s: ${ok}`);
  return ok;
});
