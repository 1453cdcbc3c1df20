// Consoles watch one shared price list of 50,000 rows, which a change of the rate rewrites. One after another they stop
// reading, as a frozen tab does. Each keeps the whole version that it was last sent, which no account counts, and
// nothing closes it. A few dozen run the node out of heap, while view_bytes stays at one view's size.
// Good: a stalled console "pins no memory": the node stays up. CONTROL=1 has the same consoles, but they keep reading.
// Not in CI: it takes minutes.
const S = require("../lib/stress");
S.run(async () => {
  const [n] = await S.start("512m");
  const c = await S.connect();
  const control = S.E("CONTROL", 0);
  const most = S.E("CONSOLES", 45);
  await c.load(S.E("ROWS", 50000), (i) => ({ put: ["Item", i], set: { cents: i } }));
  await c.must([{ put: ["Rate", 1], set: { rate: 1 } }]);
  const members = {
    m: { query: "MATCH (r:Rate {id: 1}), (i:Item) RETURN i {.id, price: i.cents * r.rate}" },
  };
  const reader = await c.group(members).ready;
  const end = S.now() + S.E("MINUTES", 2.5) * 60000;
  let consoles = 0;
  let m = {};
  for (; consoles < most && n.up && !reader.error && S.now() < end; consoles++) {
    const { ws } = await S.connect().catch(() => ({}));
    if (!ws) break;
    ws.removeAllListeners("message");
    const snapshot = new Promise((r) =>
      ws.on("message", (b) => b.length > 1000 && r()).on("close", r),
    );
    ws.send(JSON.stringify({ op: "subscribe", id: 1, members }));
    await S.within(30, snapshot);
    if (!control) ws.pause();
    const { revision } = await c.commit([{ put: ["Rate", 1], set: { rate: consoles + 2 } }]);
    while (reader.revision < revision && !reader.error && S.now() < end) await S.sleep(10);
    m = await n.metrics().catch(() => m);
  }
  // A node whose heap is full may instead stall for so long that it ends its groups.
  const ok = (await S.alive(n)) && !reader.error;
  S.log({
    consoles,
    viewMiB: m.view_bytes >> 20,
    unsentMiB: m.unsent_bytes >> 20,
    reader: S.codeOf(reader),
    node: S.fate(n),
  });
  return ok;
});
