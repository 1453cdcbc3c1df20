// A file begins, as the manual allows, by asking for an empty graph, in a line of 1.5 MB, over a link of 1.6 Mbit/s. The import gives that line a hidden deadline of 5 s, which its upload
// outlasts. So every run fails with `expired`, and says to run it again. 0.3.0 loads it. Good: loaded within two runs. CONTROL=1 gives the guard a label.
// Depends on timing.
const { run, setUp, log, CONTROL, PORT, cleanups, sleep } = require("../lib/import");
const net = require("node:net");
run(async () => {
  const server = net
    .createServer(async (a) => {
      const b = net.connect(PORT, "127.0.0.1");
      for (const s of [a, b]) {
        s.setNoDelay();
        s.on("error", () => {});
        s.on("close", () => {
          a.destroy();
          return b.destroy();
        });
      }
      b.pipe(a);
      try {
        for await (const d of a) {
          await sleep(d.length / 200);
          b.write(d);
        }
      } catch {}
    })
    .listen(PORT + 10, "127.0.0.1");
  cleanups.push(() => server.close());
  const t = await setUp({ args: [] });
  const url = `http://127.0.0.1:${PORT + 10}`;
  t.file(
    "seed.jsonl",
    `${JSON.stringify({
      if: [{ none: `MATCH (n${CONTROL ? ":Truck" : ""}) RETURN n` }],
      do: [...Array(1500).keys()].map((i) => ({
        put: ["Truck", i],
        set: { notes: require("node:crypto").randomBytes(750).toString("base64") },
      })),
    })}\n`,
  );
  for (let i = 0; i < 2; i++) {
    const r = await t.start("import", ["seed.jsonl"], { url }).done;
    t.show(r);
    if (!r.code) break;
  }
  const trucks = await t.one("MATCH (t:Truck) RETURN count(t)");
  log({ trucks });
  return trucks === 1500;
});
