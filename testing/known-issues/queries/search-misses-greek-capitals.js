// search() should ignore case. But a Greek word with an iota subscript doesn't match its own capitals.
// Good: the search finds the word. CONTROL=1 spells it without the subscript.
const { connect, CONTROL, log, loneVoter, run } = require("../lib");

run(async () => {
  await loneVoter("512m");
  const c = await connect();
  const text = CONTROL ? "τραγωδία" : "τραγῳδία";
  const [[isFound]] = await c.read("RETURN search($text, $typed)", {
    text,
    typed: text.toUpperCase(),
  });
  log({ text, isFound });
  return isFound;
});
