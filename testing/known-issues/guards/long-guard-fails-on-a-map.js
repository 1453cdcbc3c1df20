// A `some` guard scans 30,000 shifts, which makes it a long one. Its row has a map whose only key is `$int`, with a text,
// and it gets `too_expensive`.
// Good: it holds. CONTROL=1 names the key `int`.
const { codeOf, CONTROL, log, run, settle, voterWithShifts } = require("../lib");

run(async () => {
  const { writer } = await voterWithShifts(30000);
  const key = CONTROL ? "int" : "`$int`";
  const some = `MATCH (s:Shift) WITH sum(s.start % 7) AS total RETURN {${key}: toString(total)}`;
  const answer = await settle(() => writer.commit([{ put: ["Truck", 1] }], { if: [{ some }] }));
  log("the commit got", codeOf(answer), answer.message ?? "");
  if (answer.code && answer.code !== "too_expensive") throw Error("it failed for another reason");
  return !answer.code;
});
