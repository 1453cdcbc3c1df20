// At feature level 2 nothing bounds the memory of a Cypher write. One commit of 0.5 MB runs the voters out of heap, the upgraded ones too.
// Good: it is applied or refused, and all voters stay up. CONTROL=1 finishes the upgrade first.
// Not in CI: RELEASED_LAUNCHER must be the launcher of release 0.3.0.
const S = require("../lib/stress");
const { halfUpgraded } = require("../lib/operator");
process.env.ABREAST_JAVA_OPTS = S.java("512m");
S.run(async () => {
  const ns = await halfUpgraded(S.E("CONTROL", 0) ? 3 : 2);
  const cypher = `UNWIND $ids AS id WITH id, [other IN $ids | {peer: other}] AS peers
    MERGE (t:Truck {id: id}) SET t.peers = size(peers)`;
  const c = await S.connect();
  await c.must([]);
  const answer = await S.within(
    60,
    c.commit([{ cypher, params: { ids: S.list(90000, (i) => i) } }]),
  );
  await S.within(20, Promise.all(ns.map((n) => n.gone)));
  S.log({ answer: S.codeOf(answer), voters: ns.map(S.fate) });
  return ns.slice(0, 2).every((n) => n.up);
});
