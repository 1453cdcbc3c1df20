// A statement starts, as written, from a region with 150,000 edges. Its other known end, a customer, has 900. The manual says that the leader tries both, and keeps to the cheaper.
// Yet the statement gets `too_expensive`. The same statement, with the same parameters on the same data, commits once its text has run for a smaller customer.
// Good: it commits both times.
// CONTROL=1 runs it for the smaller customer first.
// Depends on timing.
const { connect, CONTROL, log, loneVoter, run, settle } = require("../lib");

run(async () => {
  await loneVoter("1g", { cores: 2 });
  const c = await connect();
  await c.must([
    { put: ["Region", 1] },
    { put: ["Customer", "large"] },
    { put: ["Customer", "small"] },
  ]);
  await c.load(150000, (i) => [
    { put: ["Order", i] },
    { link: [["Order", i], "IN", ["Region", 1]] },
    ...(i < 910 ? [{ link: [["Order", i], "BY", ["Customer", i < 900 ? "large" : "small"]] }] : []),
  ]);
  const cypher =
    "MATCH (:Region {id: 1})<-[:IN]-(o:Order)-[:BY]->(c:Customer {id: $customer}) WITH c, count(o) AS n SET c.orders = n";
  const total = async (customer) =>
    (await settle(() => c.commit([{ cypher, params: { customer } }]))).code ?? "committed";
  if (CONTROL) await total("small");
  const first = await total("large");
  const between = await total("small");
  const second = await total("large");
  log(
    `for the large customer: ${first}; for the small one: ${between}; for the large one again: ${second}`,
  );
  return first === "committed" && second === "committed";
});
