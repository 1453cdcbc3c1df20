// A console books a free hour. The guard against overlaps fails on the data, since one shift has text for its hours. It reads no claim, and the only policy is for another label.
// With 9,000 shifts the guard is long, and the console gets guard_failed with the message "that hour is taken", which is false.
// Good: query_failed, as a read gives, and as the same call gets with 20 shifts (CONTROL=1).
// Its scene depends on timing.
const { CONTROL, define, log, run, settle, signIn, voterWithShifts } = require("../lib");

run(async () => {
  const { node, writer } = await voterWithShifts(CONTROL ? 20 : 9000);
  await writer.must([{ put: ["Shift", 3], set: { hours: "two" } }]);
  await define(node, {
    depots: { label: "Depot", visible: true },
    book: {
      console: true,
      if: [
        {
          none: "MATCH (s:Shift) WHERE s.start > $hour - s.hours RETURN s",
          message: "that hour is taken",
        },
      ],
      do: [{ cypher: "CREATE (:Shift {start: $hour, hours: 1})" }],
    },
  });
  const bob = await signIn(node, "console", "bob");
  const answer = await settle(() => bob.call("book", { hour: 50000 }));
  log("the booking of a free hour got", answer);
  return answer.code === "query_failed";
});
