// A burst of uploads of 300 KB meets reads of 1 MB, on a 128 MiB heap. No client is slow or stalled.
// Good: all are served, as by release 0.9.1, which CONTROL=1 runs.
// Not in CI: it depends on timing, and is heavy.
const L = require("../lib");
const { log, sleep, setting, list } = L;
L.run(async () => {
  const n = await L.loneVoter(setting("HEAP", "128m"), {
    cores: 2,
    launcher: L.CONTROL ? L.release("0.9.1") : undefined,
  });
  const c = await L.connect();
  await c.load(10, (i) => ({ put: ["D", i], set: { t: "x".repeat(100000) } }), 10);
  const U = [],
    R = [],
    closes = {};
  const one = async (kind, f) => {
    const c = await L.connect();
    c.ws.on("message", (b) => {
      if (b.length < 400 && /"error"/.test(b)) {
        const k = `${kind}: ${JSON.parse(b).message}`;
        closes[k] = (closes[k] ?? 0) + 1;
      }
    });
    c.ws.on("close", (code, why) => {
      if (!c.done) {
        const k = `${kind} ${code} ${why}`;
        closes[k] = (closes[k] ?? 0) + 1;
      }
    });
    const a = await L.within(30, f(c));
    await sleep(1);
    c.done = true;
    c.ws.terminate();
    return a.code ? a : typeof a === "string" ? a : {};
  };
  const G = [];
  for (let i = 0; i < 20; i++)
    G.push(await (await L.connect()).watch("MATCH (u:U) RETURN left(u.t,5)").ready);
  for (let i = 0; i < setting("ROUNDS", 4); i++) {
    const [u, r] = await Promise.all(
      [
        list(setting("U", 300), (k) =>
          one("up", (c) => c.commit([{ put: ["U", 1], set: { t: k + "y".repeat(3e5) } }])),
        ),
        list(setting("R", 20), () => one("read", (c) => c.read("MATCH (d:D) RETURN d.t"))),
      ].map((x) => Promise.all(x)),
    );
    U.push(...u);
    R.push(...r);
  }
  log("uploads", L.tally(U), "reads", L.tally(R), "consoles", L.tally(G), closes, n.tail(4));
  return [...U, ...R].every((a) => !a.code);
});
