// The replication connection alone goes dead without a reset, as when a NAT or a balancer forgets a connection that was
// idle (the other one is never idle). PostgreSQL ends its sender after wal_sender_timeout. The follower has no timeout on the
// stream, and sends nothing while it waits, so it goes on saying "The graph is ready", and applies nothing more.
// Good: it reconnects within two minutes. The control closes the connection so that the follower hears of it.
// Not in CI: it takes minutes.
const {
  run,
  setUp,
  follow,
  proxy,
  log,
  until,
  sleep,
  now,
  PORT,
  E,
  CONTROL,
} = require("../lib/postgres");
run(async () => {
  const { pg, c, drain } = await setUp("");
  const link = await proxy(
    PORT + 21,
    pg.port,
    (l) =>
      void l.client.on("data", (b) => (l.isStream ||= b.includes("START_REPLICATION"))).pause(),
  );
  const f = await follow(link.url).ready();
  await drain(f);
  await sleep(2000);
  let sent = 0;
  for (const l of [...link.links].filter((l) => l.isStream)) {
    l.cut = !CONTROL;
    l.client.unpipe();
    l.server.unpipe();
    l.server.resume();
    l.client.on("data", (b) => (sent += b.length)).resume();
    if (CONTROL) l.client.destroy();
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
    `bytes that the follower sent on the dead connection: ${sent}`,
  );
  log(`the follower is ${f.state()}`);
  log(`the update arrived within ${Math.round((now() - t0) / 1000)} s: ${ok}`);
  return ok;
});
