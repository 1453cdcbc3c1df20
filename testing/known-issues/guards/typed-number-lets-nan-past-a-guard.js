// docs/names.md says that declaring types keeps a caller from passing a none guard with a parameter that compares with nothing.
// NaN is a FLOAT, and compares with nothing. The JavaScript client sends it for Number("12h"), and the truck is booked twice from 8.
// Good: the second booking is refused. CONTROL=1 gives Number("12").
const { connect, CONTROL, define, jsClient, log, loneVoter, run } = require("../lib");

run(async () => {
  const node = await loneVoter("1g");
  const c = await connect();
  const { connect: connectClient } = await jsClient();
  const NUMBER = "INTEGER | FLOAT";
  await c.must([{ put: ["Truck", 17] }]);
  const book = {
    console: true,
    types: { truck: NUMBER, start: NUMBER, end: NUMBER },
    if: [
      {
        none: "MATCH (:Truck {id: $truck})<-[:ON]-(s:Shift) WHERE s.start < $end AND $start < s.end RETURN s",
      },
    ],
    do: [
      {
        cypher:
          "MATCH (t:Truck {id: $truck}) CREATE (:Shift {start: $start, end: $end})-[:ON]->(t)",
      },
    ],
  };
  await define(node, { book });
  const client = connectClient(node.url);
  await client.commit({ name: "book", params: { truck: 17, start: 8, end: 12 } });
  const second = await client
    .commit({ name: "book", params: { truck: 17, start: 8, end: Number(CONTROL ? "12" : "12h") } })
    .catch((error) => error);
  const [[shifts]] = await c.read("MATCH (s:Shift {start: 8}) RETURN count(s)");
  log(
    `the second booking ${second.code ? `got ${second.code}` : "was committed"}, and ${shifts} shifts start at 8`,
  );
  return shifts === 1;
});
