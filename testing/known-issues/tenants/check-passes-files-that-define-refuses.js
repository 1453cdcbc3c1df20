// `abreast define --check FILE` passes files that `define` then refuses: a second policy for one label,
// `types` under a misspelt name, and a guard that sees all before one that doesn't.
// Good: the two commands agree. CONTROL=1 mends the files.
const { CONTROL, define, loneVoter, run, runAgainst, writeFile } = require("../lib");

run(async () => {
  const node = await loneVoter("512m");
  await define(node, { loads: { label: "Load", visible: "this.carrier = $auth.carrier" } });
  const guards = [
    { none: "MATCH (l:Load {slot: $slot}) RETURN l", sees: "all" },
    { some: "MATCH (l:Load {id: $id}) RETURN l" },
  ];
  const files = [
    { [CONTROL ? "loads" : "ownLoads"]: { label: "Load", visible: "this.owner = $auth.sub" } },
    {
      one: {
        query: "MATCH (l:Load {id: $id}) RETURN l.id",
        types: { [CONTROL ? "id" : "idd"]: "INTEGER" },
      },
    },
    {
      book: {
        console: true,
        if: CONTROL ? guards.toReversed() : guards,
        do: [{ cypher: "MATCH (l:Load {id: $id}) SET l.slot = $slot" }],
      },
    },
  ];
  let agree = true;
  for (const definitions of files) {
    const file = writeFile("names.json", JSON.stringify(definitions));
    const checked = await runAgainst(node, "define", "--check", file);
    const stored = await runAgainst(node, "define", file);
    agree &&= !checked.rc === !stored.rc;
  }
  return agree;
});
