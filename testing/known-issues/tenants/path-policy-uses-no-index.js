// A tenant owns 100,000 loads by edges. Its console finds one by a property in a named write, and 200 by that property in a read.
// Good: neither is refused. CONTROL=1 writes the policy with a stored key.
const {
  CONTROL,
  codeOf,
  define,
  list,
  log,
  run,
  securedCluster,
  settle,
  signIn,
} = require("../lib");

run(async () => {
  const [node] = await securedCluster();
  const backEnd = await signIn(node, "write");
  await backEnd.must([{ put: ["Carrier", "bolt"] }]);
  await backEnd.load(100_000, (id) => [
    { put: ["Load", id], set: { carrier: "bolt", code: `L-${id}` } },
    { link: [["Carrier", "bolt"], "OWNS", ["Load", id]] },
  ]);
  await define(node, {
    loads: {
      label: "Load",
      visible: CONTROL
        ? "this.carrier = $auth.carrier"
        : "(:Carrier {id: $auth.carrier})-[:OWNS]->(this)",
    },
    find: {
      query:
        "UNWIND $codes AS code CALL (code) { MATCH (l:Load {code: code}) RETURN l } RETURN l.id",
    },
    flag: { console: true, do: [{ cypher: "MATCH (l:Load {code: $code}) SET l.flagged = true" }] },
  });
  const ann = await signIn(node, "console", "ann", { carrier: "bolt" });
  const read = codeOf(
    await settle(() => ann.readNamed("find", { codes: list(200, (i) => `L-${i}`) })),
  );
  const write = codeOf(await settle(() => ann.call("flag", { code: "L-7" })));
  log({ read, write });
  if (![read, write].every((code) => ["ok", "too_expensive"].includes(code)))
    throw Error("another refusal");
  return read === "ok" && write === "ok";
});
