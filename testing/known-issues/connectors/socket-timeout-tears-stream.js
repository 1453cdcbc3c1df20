// The URL has the driver's usual ?socketTimeout=30. On the replication connection pgjdbc shortens that to the status
// interval, 1 s, and takes a timeout for "no message yet", even in the middle of one. So a stall of 1.6 s in the network
// makes it read row data as protocol. The follower exits with a message that names no cause.
// Good: the row arrives. The control has the same stall, without the option.
// Depends on timing.
const { run, setUp, follow, proxy, log, sleep, PORT, CONTROL } = require("../lib/postgres");
run(async () => {
  const { pg, c, drain } = await setUp("CREATE TABLE notes (id int PRIMARY KEY, body text)");
  let stalled = false;
  const link = await proxy(PORT + 21, pg.port, ({ client, server }) => {
    client.pipe(server);
    server.on("data", async (b) => {
      const at = b.indexOf("dolor");
      if (at < 0 || stalled) return client.write(b);
      stalled = true;
      server.pause();
      client.write(b.subarray(0, at));
      await sleep(1600);
      client.write(b.subarray(at));
      server.resume();
    });
    return true;
  });
  const f = await follow(link.url + (CONTROL ? "" : "?socketTimeout=30")).ready();
  await pg.sql("INSERT INTO notes VALUES (1, 'lorem ipsum dolor sit amet')");
  await drain(f, 70000).catch(() => {});
  const rows = (await c.read("MATCH (n:notes) RETURN n.id")).length;
  log(`the follower is ${f.state()}`);
  log(`rows in the graph: ${rows} of 1`);
  return rows === 1;
});
