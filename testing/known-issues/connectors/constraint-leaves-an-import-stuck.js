// Trucks must have tons, and unique plates. A file of 1,500 lines puts a truck and adds 1 to a counter on each. Line 1,200 has no tons,
// and line 1,300 repeats a plate. The cluster blames line 1,300, so the import commits the lines before it, and that is refused too.
// It takes the second refusal for an interruption: it names no line, leaves 1,000 lines loaded, and says to run the same command
// again, which fails alike for ever. The corrected file is then refused, and nothing tells which lines are loaded.
// Good: each refusal names its line and leaves just the lines before it, and the corrected file ends with the counter at 1,500.
// CONTROL=1 has only the fault of line 1,200.
// Depends on timing.
const { connect, CONTROL, list, log, loneVoter, run, runAgainst, writeFile } = require("../lib");

run(async () => {
  const node = await loneVoter("1g");
  const c = await connect();
  const count = async () => (await c.read("MATCH (c:Counter) RETURN c.n"))[0]?.[0];
  await c.must([{ cypher: "CREATE CONSTRAINT plate FOR (t:Truck) REQUIRE t.plate IS UNIQUE" }]);
  await c.must([{ cypher: "CREATE CONSTRAINT tons FOR (t:Truck) REQUIRE t.tons IS NOT NULL" }]);
  const faults = new Set(CONTROL ? [1200] : [1200, 1300]);
  const truck = (n) => ({
    plate: `P${n === 1300 && faults.has(n) ? 1200 : n}`,
    tons: n === 1200 && faults.has(n) ? undefined : 7,
  });
  const line = (i) =>
    JSON.stringify({
      do: [
        { put: ["Truck", i + 1], set: truck(i + 1) },
        { put: ["Counter", 1], add: { n: 1 } },
      ],
    });
  const load = () =>
    runAgainst(node, "import", writeFile("trucks.jsonl", list(1500, line).join("\n")));
  const first = await load();
  const named = /line (\d+)/.exec(first.text)?.[1];
  const loaded = await count();
  if (!named) await load();
  faults.clear();
  const last = await load();
  log(
    `the refusal named ${named ? `line ${named}` : "no line"} and left ${loaded} lines loaded; the corrected file exits with ${last.rc}, and the counter is ${await count()} of 1500`,
  );
  return named === "1200" && loaded === 1199 && last.rc === 0 && (await count()) === 1500;
});
