// One connection sends five commits of 300 bytes a second, each with an `unchanged` guard on a member of 15,000 rows, and plain ones between them.
// Each guarded one is answered `overloaded`. The leader keeps its own decoded copy of the rows for 15 s, counts none of it, and runs out of heap.
// Good: the node stays up, whatever the commits are answered. CONTROL=1 sends `some` guards on the same query.
// Depends on timing.
const crypto = require("node:crypto");
const {
  connect,
  CONTROL,
  fate,
  log,
  loneVoter,
  run,
  serves,
  sleep,
  tally,
  within,
} = require("../lib");

const QUERY = "MATCH (l:Load) RETURN l";

// The digest of an `unchanged` guard, as the manual defines it.
function digest(rows) {
  const hash = crypto.createHash("sha256");
  const number = Buffer.alloc(8);
  (function add(v) {
    if (v === null || typeof v === "boolean") hash.update(v === null ? "n" : v ? "t" : "f");
    else if (typeof v === "number") {
      number.writeDoubleBE(v + 0);
      hash.update("d").update(number);
    } else if (typeof v === "string") hash.update("s").update(v).update(Buffer.of(255));
    else if (Array.isArray(v)) {
      hash.update("[");
      v.forEach(add);
      hash.update("]");
    } else {
      hash.update("{");
      for (const k of Object.keys(v).sort()) {
        add(k);
        add(v[k]);
      }
      hash.update("}");
    }
  })(rows);
  return hash.digest("hex");
}

run(async () => {
  const n = await loneVoter("256m");
  const c = await connect();
  const sent = [];
  await c.load(15000, (i) => ({
    put: ["Load", i],
    set: { name: `load ${i}`, tons: i % 40, state: "open" },
  }));
  const screen = await c.watch(QUERY).ready;
  const guard = CONTROL
    ? { some: QUERY }
    : { unchanged: QUERY, member: "loads", digest: digest(screen.rows.m) };
  for (let i = 0; i < 150 && n.up; i++, await sleep(200)) {
    sent.push(within(30, c.commit([{ put: ["Note", i] }], { if: [guard] })));
    c.commit([{ put: ["Seen", 1], set: { i } }]);
  }
  const outcomes = tally(await Promise.all(sent));
  const ok = await serves(n);
  log(`after ${sent.length} guarded commits the node ${fate(n)}; they got`, outcomes);
  return ok;
});
