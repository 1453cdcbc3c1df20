// Two MERGEs of one label seek equal numbers of two types, such as 71 and 71.0. In batches the other MERGE may come first,
// so `abreast update` stores a float where one commit stores an integer.
// Good: it stores the same, or refuses with nothing changed. CONTROL=1 makes all the numbers floats.
const { CONTROL, log, loneVoter, mustCommit, read, run, runAgainst } = require("../lib");

run(async () => {
  const node = await loneVoter("512m");
  const write = (cypher) => mustCommit(node, [{ cypher }]);
  const sizes = async () =>
    (await read(node, "MATCH (s:Size) RETURN toString(s.cm) ORDER BY s.cm")).rows.flat();
  const width = CONTROL ? "toFloat(i)" : "i";
  await write(
    `UNWIND range(1, 120) AS i CREATE (:Box {id: i, width: ${width}, height: 121.0 - i})`,
  );
  const statement = "MATCH (b:Box) MERGE (w:Size {cm: b.width}) MERGE (h:Size {cm: b.height})";
  await write(statement);
  const expected = await sizes();
  await write("MATCH (s:Size) DELETE s");
  const { rc } = await runAgainst(node, "update", statement);
  const stored = await sizes();
  log("one commit stored", expected.join(), "and the update", stored.join());
  return rc ? stored.length === 0 : stored.join() === expected.join();
});
