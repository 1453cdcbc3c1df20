// On an idle node, some commits with a long list get overloaded ("try later") every time, though they can never fit.
// Good: each size is accepted or gets too_large. CONTROL=1 tries only a size well below, and one well above.
// Depends on timing.
const S = require("../lib/stress");
S.run(async () => {
  const [n] = await S.start("256m");
  const c = await S.connect();
  const stuck = [];
  const sizes = S.E("CONTROL", 0)
    ? [300000, 2500000]
    : S.list(S.E("STEPS", 15), (i) => S.E("FROM", 1000000) + i * S.E("BY", 125000));
  for (const size of sizes) {
    const changes = [
      { put: ["Sensor", 1], set: { readings: S.list(size, () => S.E("VALUE", 1000)) } },
    ];
    const answers = [];
    do {
      answers.push(S.codeOf(await c.commit(changes)));
      await S.sleep(700);
    } while (answers.at(-1) === "overloaded" && answers.length < 5);
    S.log(size, answers);
    if (answers.at(-1) === "overloaded") stuck.push(size);
  }
  S.log({ alwaysOverloaded: stuck, node: S.fate(n) });
  return stuck.length === 0 && n.up;
});
