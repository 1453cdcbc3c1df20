// Usage: node bookings-on-a-node.js URL   Checks guards by query and Cypher writes on a real node.
import assert from "node:assert/strict";
import { connect, unchanged } from "../src/node.js";

const client = connect(process.argv[2]);
const book = {
  if: [{ none: "MATCH (:Truck {id: $truck})<-[:ON]-(s) RETURN s", params: { truck: 1 } }],
  do: [
    {
      cypher: `MERGE (t:Truck {id: $truck}) CREATE (s:Shift $shift)-[:ON {share: $truck / 2}]->(t)
               RETURN t.id, s.id`,
      params: { truck: 1, shift: { id: "early", at: new Date(0), big: 2n ** 60n } },
    },
  ],
};
assert.deepEqual((await client.commit(book)).results, [
  { columns: ["t.id", "s.id"], rows: [[1, "early"]] },
]);
await assert.rejects(client.commit(book), { code: "guard_failed", index: 0 });

// The node and the client must give every kind of value the same digest.
const members = {
  kinds: {
    query: `RETURN null, true, false, 1, 1.0, -0.0, 1e300, 0.0 / 0.0, -1 / 0.0, 9007199254740992,
            9007199254740993, 'é🚚', {b: [], a: {}, \`10\`: 1, \`9\`: 2, \`🚚\`: 3, \`～\`: 4},
            date('2027-01-05'), datetime('2027-07-05T14:30:00.000000001[Europe/Berlin]'),
            duration('P1D'), point({x: 1, y: 2}), $half / 2`,
    params: { half: 1 },
  },
  shifts: { query: "MATCH p = (s)-[e:ON]->(:Truck {id: $id}) RETURN s, e, p", params: { id: 1n } },
};
const group = client.watch(members, () => {});
for (const shown of [await group.sync(), await client.query(members)]) {
  await client.commit({ if: unchanged(shown), do: [] });
}
const shown = group.state;
await client.commit({ do: [{ put: ["Shift", "early"], set: { note: "moved" } }] });
await client.commit({ if: unchanged(shown, "kinds"), do: [] });
await assert.rejects(client.commit({ if: unchanged(shown), do: [] }), {
  code: "guard_failed",
  member: "shifts",
  message: /"shifts" has changed/,
});
client.close();
