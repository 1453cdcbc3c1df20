// A commit has a cheap guard that holds, and then one that is far too expensive. It gets too_expensive with index 0, which names the cheap guard.
// Good: index 1, or no index. With CONTROL=1 the cheap guard is a plain one, and the index is right.
// Its scene depends on timing.
const { CONTROL, log, run, settle, voterWithShifts } = require("../lib");

run(async () => {
  const { writer } = await voterWithShifts(9000);
  const cheap = CONTROL ? { exists: ["Shift", 1] } : { some: "MATCH (s:Shift {id: 1}) RETURN s" };
  const answer = await settle(() =>
    writer.commit([{ put: ["Done", 1] }], {
      if: [
        cheap,
        {
          none: "MATCH (a:Shift), (b:Shift), (c:Shift) WHERE a.start * b.start + c.start * a.start < -b.start RETURN a",
        },
      ],
    }),
  );
  log("the commit got", answer);
  if (answer.code !== "too_expensive") throw Error("the costly guard was not refused");
  return answer.index !== 0;
});
