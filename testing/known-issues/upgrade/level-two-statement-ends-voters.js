// At feature level 2 nothing bounds the memory of a Cypher write. One commit of 0.5 MB runs the voters out of heap, the upgraded ones too.
// Good: it is applied or refused, and all voters stay up. CONTROL=1 finishes the upgrade first.
// Depends on timing.
const {
  codeOf,
  connect,
  CONTROL,
  fate,
  halfUpgraded,
  jvm,
  list,
  log,
  run,
  within,
} = require("../lib");

run(async () => {
  const ns = await halfUpgraded({
    version: "0.3.0",
    level: 2,
    upgraded: CONTROL ? 3 : 2,
    java: jvm("512m"),
  });
  const cypher = `UNWIND $ids AS id WITH id, [other IN $ids | {peer: other}] AS peers
    MERGE (t:Truck {id: id}) SET t.peers = size(peers)`;
  const c = await connect();
  await c.must([]);
  const answer = await within(60, c.commit([{ cypher, params: { ids: list(90000, (i) => i) } }]));
  await within(20, Promise.all(ns.map((n) => n.gone)));
  log({ answer: codeOf(answer), voters: ns.map(fate) });
  return ns.slice(0, 2).every((n) => n.up);
});
