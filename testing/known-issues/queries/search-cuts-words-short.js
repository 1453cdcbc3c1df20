// The first 64 characters of a word count. search() counts UTF-16 units after it has taken letters apart, so only about 25 Korean syllables count,
// or 32 of ß or of letters outside the basic plane. A word then finds another that differs from it well within 64 characters.
// Good: no search finds its text. CONTROL=1 has shorter words.
const { connect, CONTROL, log, loneVoter, run } = require("../lib");

run(async () => {
  await loneVoter("512m");
  const c = await connect();
  const query =
    "UNWIND $starts AS start WITH start WHERE search(start + '1', start + '2') RETURN start";
  const starts = ["한", "ß", "\u{1E922}"].map((letter) => letter.repeat(CONTROL ? 12 : 32));
  const confused = (await c.read(query, { starts })).flat();
  log({ confused });
  return confused.length === 0;
});
