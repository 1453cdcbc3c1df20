// `export` packs a line by counting the characters of values, and an empty string counts as none. So 1,000 vertices, each with a list
// of 6,000 mostly empty slots, go on one line of 18 MB. The export exits 0, and `import` refuses it. So does `restore --url` of the backup.
// Good: both load. CONTROL=1 puts one letter in each slot, which is more data.
const { E, log, ready, connect, run } = require("../lib/harness");
const { dir, node, cli } = require("../lib/operator");
run(async () => {
  const [a, b, c] = [0, 1, 2].map((i) => node(i, [i]));
  for (const n of [a, b, c]) if (!(await ready(n))) throw Error(n.tail());
  const slots = [...Array(6000)].map((_, i) => (E("CONTROL", 0) || i % 100 === 0 ? "x" : ""));
  await (await connect(a.port)).load(1000, (i) => ({ put: ["Dock", i], set: { slots } }), 100);
  const codes = [];
  for (const [command, file, n] of [
    ["export", "graph.jsonl", a],
    ["import", "graph.jsonl", b],
    ["backup", "backup", a],
    ["restore", "backup", c],
  ]) {
    const r = await cli(command, `${dir()}/${file}`, "--url", n.url);
    codes.push(r.rc);
    log(`${command}: exit ${r.rc}: ${r.text.slice(0, 300)}`);
  }
  return codes.every((rc) => rc === 0);
});
