// `define` accepts a console's query whose loop tests a fixed pattern on a load's note, and then that the load is its carrier's.
// The pattern runs on the notes of other carriers. So a console gets no rows for a hidden load with a short note, and too_expensive for one
// with a long note. Good: both give the same answer, or `define` refuses the query. CONTROL=1 writes the claim first in the loop.
const {
  accepts,
  CONTROL,
  log,
  mustCommit,
  run,
  securedCluster,
  settle,
  signIn,
} = require("../lib");

run(async () => {
  const tests = ["l.note =~ '(?is).*(urgent|fragile|frozen|toxic).*'", "l.carrier = $auth.carrier"];
  const query = `MATCH (x:Load {id: $id}) WITH collect(x) AS all UNWIND [l IN all WHERE ${(CONTROL ? tests.reverse() : tests).join(" AND ")}] AS l RETURN l.id AS id`;
  const [node] = await securedCluster({ heap: "512m" });
  if (!(await accepts(node, { urgent: { query } }))) return true;
  const reader = await signIn(node, "console", "ann", { carrier: "acme" });
  await mustCommit(node, [
    { put: ["Load", 1], set: { carrier: "acme", note: "urgent" } },
    { put: ["Load", 2], set: { carrier: "bolt", note: "a short note" } },
    { put: ["Load", 3], set: { carrier: "bolt", note: "a long note ".repeat(500000) } },
  ]);
  const answers = [];
  for (const id of [1, 2, 3]) {
    const rows = await settle(() => reader.readNamed("urgent", { id }));
    answers.push(rows.code ?? JSON.stringify(rows));
  }
  if (answers[0] !== "[[1]]") throw Error(answers[0]);
  log(
    `a hidden load with a short note gives ${answers[1]}, and one with a long note gives ${answers[2]}`,
  );
  return answers[1] === answers[2];
});
