// Times the JavaScript client against a cluster that holds the freight graph, as Timings.java does.
import assert from "node:assert/strict";
import { connect } from "../../clients/js/src/node.js";

const client = connect(process.argv.slice(2), { followHints: false });
const touch = (load, eta) => client.commit({ do: [{ put: ["Load", load], set: { eta } }] });

/** Prints the median of so many rounds, after as many to warm up. */
async function time(what, rounds, round) {
  const millis = [];
  for (let i = 0; i < 2 * rounds; i++) {
    const start = performance.now();
    await round(i);
    millis.push(performance.now() - start);
  }
  const median = millis.slice(rounds).sort((a, b) => a - b)[rounds >> 1];
  console.log(`JS ${what}: ${median.toFixed(1)} ms`);
}

const lookUp = "MATCH (:Dispatcher {id: $me})-[:OWNS]->(l)-[:ON]->(t) RETURN l.id, t.id";
await time("commit", 1000, (i) => touch(0, i));
await time("fresh read", 1000, (i) =>
  client.query({ m: { query: lookUp, params: { me: i % 50 } } }),
);
await time("50,000 commits at once", 3, () =>
  Promise.all(Array.from({ length: 50_000 }, (_, i) => touch(i, i))),
);
for (const rows of [10_000, 100_000]) {
  const query = "UNWIND range(0, $rows - 1) AS id MATCH (l:Load {id: id}) RETURN id, l.ref, l.eta";
  const members = { m: { query, params: { rows } } };
  await time(`read ${rows.toLocaleString("en")} rows`, 5, async () =>
    assert.equal((await client.query(members)).members.m.rows.length, rows),
  );
  const group = client.watch(members, () => {});
  await time(`commit until shown in ${rows.toLocaleString("en")} rows`, 100, async (i) => {
    await touch(5, i);
    assert.equal((await group.sync()).members.m.rows[5][2], i);
  });
  group.close();
}
client.close();
