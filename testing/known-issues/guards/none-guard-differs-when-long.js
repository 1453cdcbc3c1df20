// A `none` guard looks for a shift at one hour that the caller may read. A shift at another hour has a text for its list of readers.
// A read gives no row, and among 9,000 shifts, where the guard is long, it holds. Among 20 shifts it gets guard_failed.
// Good: its verdict is the same both times. CONTROL=1 gives that shift a list.
// Depends on timing.
const { codeOf, CONTROL, log, run, settle, voterWithShifts } = require("../lib");

run(async () => {
  const { writer } = await voterWithShifts(20);
  await writer.must([{ put: ["Shift", 3], set: { readers: CONTROL ? ["bob"] : "bob" } }]);
  const none = "MATCH (s:Shift {start: 7}) WHERE $auth.sub IN s.readers RETURN s";
  const verdict = async () => codeOf(await settle(() => writer.commit([], { if: [{ none }] })));
  const short = await verdict();
  await writer.load(9000, (i) => ({ put: ["Shift", 20 + i], set: { start: 20 + i } }));
  const long = await verdict();
  log({ short, long });
  return short === long;
});
