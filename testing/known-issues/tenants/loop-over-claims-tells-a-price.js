// In any(c IN $auth.carriers WHERE filter AND c = l.carrier), the filter runs on other tenants' loads, since the loop's variable is
// not taken to come from the claims. A console that owns no load works out a hidden price from which writes are too expensive.
// Good: the permission goes first, and no answer depends on that price. CONTROL=1 writes the permission first.
const A = require("../lib/tenants");
A.run(async () => {
  const [node] = await A.cluster();
  const price = 1 + Math.floor(Math.random() * 1000);
  await (await A.connect(node, A.token("write"))).must([
    { put: ["Load", 7], set: { carrier: "acme", price } },
  ]);
  const tests = [
    "size([x IN range(1, CASE WHEN l.price >= $least THEN 900000 ELSE 1 END) | x + 1]) > 0",
    "c = l.carrier",
  ];
  if (A.CONTROL) tests.reverse();
  const cypher = `MATCH (l:Load {id: $id})
    WHERE any(c IN $auth.carriers WHERE ${tests.join(" AND ")}) SET l.seen = true`;
  await A.define(node, { w: { console: true, do: [{ cypher }] } });
  await A.sleep(1000);
  const bolt = await A.connect(node, A.token("console", "bolt", { carriers: ["bolt"] }));
  let guess = 0;
  for (let step = 512; step > 0; step >>= 1) {
    let answer;
    do {
      await A.sleep(150);
      answer = await bolt.call("w", { id: 7, least: guess + step });
    } while (answer.code === "overloaded");
    if (answer.code && answer.code !== "too_expensive") throw Error(JSON.stringify(answer));
    if (answer.code) guess += step;
  }
  A.log("the hidden price is", price, "and the console worked out", guess);
  return guess === 0;
});
