// The first copy of 400,000 ordinary rows is one revision, whose JSON is past 64 MiB. A change feed that is open ends there
// with `too_large`, and so does each attempt to resume, so a consumer can never get that revision or a later one.
// Good: the feed delivers the copy and the transaction after it. The control copies 40,000 rows.
const { run, setUp, follow, log, until, WebSocket, PORT, CONTROL } = require("../lib/postgres");
run(async () => {
  const { pg, drain, nodes } = await setUp(
    `CREATE TABLE depots (id int PRIMARY KEY); INSERT INTO depots VALUES (1);
    CREATE TABLE shipments (id int PRIMARY KEY, reference text, created_at timestamptz, depot_id int REFERENCES depots);
    INSERT INTO shipments SELECT i, md5(i::text), now(), 1 FROM generate_series(1, ${CONTROL ? 40000 : 400000}) i`,
    { node: { java: "-Xmx2g -XX:ActiveProcessorCount=4" } },
  );
  let after = 0;
  const errors = [];
  const ws = new WebSocket(`ws://127.0.0.1:${PORT}/v1/ws`, { maxPayload: 1 << 28 });
  const open = () => ws.send(JSON.stringify({ op: "changes", id: errors.length + 1, after }));
  ws.on("message", (b) => {
    const m = JSON.parse(b);
    if (m.op === "hello") open();
    if (m.op === "changed") after = m.revisions.at(-1).revision;
    if (m.op === "error" && errors.push(m.code) < 3) open();
  });
  await drain(await follow(pg.url).ready(120000));
  const { revision } = await (await fetch(`${nodes[0].url}/v1/status`)).json();
  await until(() => after >= revision || errors.length > 2, 40000);
  log(`the feed reached revision ${after} of ${revision}; errors:`, errors);
  return after >= revision;
});
