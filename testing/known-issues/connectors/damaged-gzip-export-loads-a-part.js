// A compressed export is many gzip members. If it is cut within ten bytes after a member, or a bit is wrong in a member's first bytes,
// the import takes that for the end: it loads a part of the graph, and exits 0. `gzip -t` reports both.
// Good: refused, with nothing loaded. CONTROL=1 puts the damage 100 bytes later.
const { run, setUp, log, fs, path, CONTROL } = require("../lib/import");
run(async () => {
  const t = await setUp();
  const N = 10000;
  let silent = 0;
  await t.c.load(N, (i) => ({ put: ["Truck", i], set: { km: i * 7 } }));
  await t.abreast("export", "graph.jsonl.gz");
  const whole = fs.readFileSync(path.join(t.dir, "graph.jsonl.gz"));
  const member = whole.indexOf(whole.subarray(0, 10), whole.length >> 1) + (CONTROL ? 100 : 0);
  const flipped = Buffer.from(whole);
  flipped[member + 1] ^= 4;
  for (const [name, bytes] of [
    ["cut.jsonl.gz", whole.subarray(0, member + 6)],
    ["flipped.jsonl.gz", flipped],
  ]) {
    await t.wipe();
    t.file(name, bytes);
    const r = await t.abreast("import", name);
    const n = await t.one("MATCH (t:Truck) RETURN count(t)");
    log(`${name}: exit ${r.code}, ${n} of ${N} trucks`);
    if (r.code === 0 || n > 0) silent++;
  }
  log(`damaged files that loaded in part: ${silent} of 2`);
  return silent === 0;
});
