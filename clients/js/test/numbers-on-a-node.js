// Usage: node numbers-on-a-node.js URL   Checks what a real node makes of JavaScript's numbers.
import assert from "node:assert/strict";
import { connect } from "../src/node.js";

const client = connect(process.argv[2]);
const rows = async (query, params) => (await client.query({ m: { query, params } })).members.m.rows;
await client.commit({
  do: [
    { put: ["Truck", 1], set: { tons: 12, cap: 24 } },
    { put: ["Truck", 2], set: { tons: 12n, cap: 24n } },
    { put: ["Truck", 3], add: { tons: 6, cap: 24 } },
  ],
});
const shares = "MATCH (t:Truck) RETURN t.tons / t.cap ORDER BY t.id SKIP $skip LIMIT $most + 1";
assert.deepEqual(await rows(shares, { skip: 0, most: 2 }), [[0.5], [0], [0.25]]);
assert.deepEqual(await rows("MATCH (t:Truck {id: $id}) RETURN t.tons / $cap", { id: 2, cap: 24 }), [
  [0.5],
]);
assert.deepEqual(
  await rows("MATCH (t:Truck) WHERE t.id IN $ids RETURN count(t)", { ids: [1, 3] }),
  [[2]],
);
const integers = "RETURN range(1, $n), left('abc', $n), [7, 8, 9][$n], [7, 8, 9][..$n]";
assert.deepEqual(await rows(integers, { n: 2 }), [[[1, 2], "ab", 9, [7, 8]]]);
await assert.rejects(rows(shares, { skip: 0.5, most: 1 }), { code: "bad_query" });
client.close();
