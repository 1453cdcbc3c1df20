// A guard compares the fields of a parameter that is declared as a MAP, which says nothing of their types. A console sends text for a number.
// Good: the taken slot is refused. CONTROL=1 sends the number.
const { CONTROL, define, log, run, securedCluster, settle, signIn } = require("../lib");

run(async () => {
  const [node] = await securedCluster();
  await (await signIn(node, "write")).must([{ cypher: "CREATE (:Shift {end: 12})" }]);
  await define(node, {
    shifts: { label: "Shift", visible: "true" },
    book: {
      console: true,
      types: { shift: "MAP" },
      if: [{ none: "MATCH (s:Shift) WHERE $shift.start < s.end RETURN s" }],
      do: [{ cypher: "CREATE (:Shift {start: toInteger($shift.start)})" }],
    },
  });
  const ann = await signIn(node, "console", "ann");
  const answer = await settle(() => ann.call("book", { shift: { start: CONTROL ? 9 : "9" } }));
  log("the write got", answer);
  if (answer.code && answer.code !== "guard_failed") throw Error(answer.message);
  return Boolean(answer.code);
});
