// An = joins a load to a claim, so a comparison of its price goes before the rest of the permission. Only a load that passes
// pays for that rest, so a console that fills the write's budget can tell whether a hidden price is above a number of its choice.
// Good: the steps that are left don't depend on the hidden price. CONTROL=1 leaves the carrier's variable out.
const A = require("../lib/tenants");
A.run(async () => {
  const [node] = await A.cluster();
  const load = ["Load", 7];
  const carrier = ["Carrier", "acme"];
  await (await A.connect(node, A.token("write"))).must([
    { put: carrier, set: { name: "acme" } },
    { put: load, set: { region: "north", price: 500 } },
    { link: [carrier, "OWNS", load] },
  ]);
  const cypher = `MATCH (l:Load {region: $auth.region}),
    (l)<-[:OWNS]-(${A.CONTROL ? "" : "c"}:Carrier {name: $auth.sub})
    WHERE l.price >= $least SET l.seen = true`;
  const filler = "RETURN reduce(s = 0, x IN range(1, $n) | s + 1)";
  await A.define(node, { w: { console: true, do: [{ cypher: filler }, { cypher }] } });
  await A.sleep(1000);
  const bolt = await A.connect(node, A.token("console", "bolt", { region: "north" }));
  const left = [];
  for (const least of [500, 501]) {
    let n = 0;
    for (let step = 1 << 19; step > 0; step >>= 1) {
      let answer;
      do {
        await A.sleep(150);
        answer = await bolt.call("w", { least, n: n + step });
      } while (answer.code === "overloaded");
      if (answer.code && answer.code !== "too_expensive") throw Error(JSON.stringify(answer));
      if (!answer.code) n += step;
    }
    left.push(n);
  }
  A.log("what fits beside a search for 500 and for 501:", left);
  return left[0] === left[1];
});
