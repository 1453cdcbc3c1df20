// A query counts the texts that match each of two words, in a list comprehension. Release 0.9.1 answers it.
// Now the scan before the index counts towards the limit on one row, so the first read or group is refused.
// Good: reads and groups get rows. CONTROL=1 runs release 0.9.1.
// Depends on timing.
const {
  CONTROL,
  connect,
  codeOf,
  log,
  loneVoter,
  release,
  run,
  setting,
  sleep,
} = require("../lib");

run(async () => {
  await loneVoter(setting("HEAP", "256m"), {
    cores: 2,
    launcher: CONTROL ? release("0.9.1") : undefined,
  });
  const c = await connect();
  const text = (i) => `pump${i}x ${"valve opened, pressure ok; ".repeat(setting("R", 75))}`;
  await c.load(setting("N", 2000), (i) => ({ put: ["Log", i], set: { text: text(i) } }), 500);
  const query = "RETURN [w IN $words | COUNT { MATCH (d:Log) WHERE search(d.text, w) }]";
  const params = { words: ["pump7x", "pump123x"] };
  let good = true;
  for (const kind of setting("KINDS", "group,group,read").split(",")) {
    const group = kind === "group" && (await c.watch(query, params).ready);
    const answer = group ? (group.error ?? group.rows.m) : await c.read(query, params);
    log(kind, answer.message ?? answer);
    good &&= codeOf(answer) === "ok";
    await sleep(1500);
  }
  return good;
});
