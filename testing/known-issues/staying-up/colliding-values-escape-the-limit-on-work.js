// A read of 11 KB counts 262,144 different strings of 136 characters, all with the same Java hash.
// They lie in one chain of the view's table, and walking that chain counts as no work. So the read
// runs for over six minutes with no too_expensive, and other clients' reads wait for seconds.
// Good: it ends within 30 s, with rows or a refusal. CONTROL=1 takes as many strings whose hashes differ.
// Depends on timing.
const { cluster, connect, CONTROL, list, log, run, within } = require("../lib");

run(async () => {
  await cluster({ java: "-Xmx2g -XX:ActiveProcessorCount=2" });
  const zero = CONTROL ? "Bc" : "BB";
  const halves = list(512, (i) => list(9, (bit) => ((i >> bit) & 1 ? "Aa" : zero)).join(""));
  const c = await connect();
  const query = "UNWIND $halves AS a UNWIND $halves AS b RETURN count(DISTINCT $start + a + b)";
  const answer = await within(30, c.read(query, { halves, start: "x".repeat(100) }));
  log("the read got", answer);
  return answer !== "no answer";
});
