// A voter learns what its constraints' indexes take only after a commit, and then lowers the graph's limit. So one stage that files
// tens of millions of keys runs it out of memory while it applies, though the graph stays far below its limit.
// Good: the stage applies or is refused, and the voter runs on. CONTROL=1 has four constraints, not 120.
const S = require("../lib/stress");
const PROPERTIES = [..."abcdefg"];
const PARTS = 60;
const PART = 10000;

S.run(async () => {
  const [voter] = await S.start("384m", {
    shell: `ulimit -d ${1300 * 1024}`,
    args: ["--history-mib", "64"],
  });
  const c = await S.connect();
  for (let subset = 1; subset <= (S.E("CONTROL") ? 4 : 120); subset++) {
    const key = PROPERTIES.filter((_, bit) => (subset >> bit) & 1).map((name) => `i.${name}`);
    await c.must([
      { cypher: `CREATE CONSTRAINT c${subset} FOR (i:Item) REQUIRE (${key}) IS UNIQUE` },
    ]);
  }
  const item = (id) => ({
    put: ["Item", id],
    set: Object.fromEntries(PROPERTIES.map((name) => [name, id])),
  });
  for (let part = 0; part < PARTS; part++) {
    const changes = S.list(PART, (i) => item(part * PART + i));
    const answer = await c.commit(changes, {
      stage: { name: "all", part, last: part === PARTS - 1 },
    });
    if (answer.code) {
      S.log(`part ${part}:`, answer);
      break;
    }
  }
  while (voter.up && (await c.commit([])).code) await S.sleep(1000);
  S.log("the voter", S.fate(voter));
  return voter.up;
});
