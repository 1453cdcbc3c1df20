// A cheap query (one hop from a vertex with 400,000 edges, ranked by a property of the far ends) spins for seconds and is then
// refused, or has its group ended, with too_expensive. It takes ordinary writes to the properties of any vertex that has over 1,024
// edges of that type the other way. The hub's copy is then dropped as soon as it is made, and the query makes it again for ever.
// Good: every read and every subscription is served.
// CONTROL=1 makes the same writes to a vertex with few edges.
// Depends on timing.
const { E, log, ri, cluster, connect, run, sleep, now } = require("../lib/harness");
run(async () => {
  const [_node] = await cluster({ java: "-Xmx1g -XX:ActiveProcessorCount=4" });
  const w = await connect();
  const c = await connect();
  const N = E("N", 400000);
  await w.load(N, (i) => ({ put: ["User", i], set: { score: ri(1e6) } }));
  await w.load(N - 2, (i) => ({ link: [["User", i + 2], "FOLLOWS", ["User", 0]] })); // nearly all follow user 0
  await w.load(N - 3, (i) => ({ link: [["User", i + 2], "FOLLOWS", ["User", i + 3]] })); // and one other
  await w.load(1100, (i) => ({ link: [["User", 1], "FOLLOWS", ["User", i + 5000]] })); // user 1 follows 1,100 others, and not user 0
  const query =
    "MATCH (:User {id: 0})<-[:FOLLOWS]-(f:User) RETURN f.id, f.score ORDER BY f.score DESC LIMIT $n";
  const busy = ["User", E("CONTROL") ? 2 : 1];
  const counts = { reads: 0, groups: 0 };
  const failed = { reads: 0, groups: 0 };
  const served = [];
  const refused = [];
  let writing = true;
  let example;
  const writer = (async () => {
    while (writing) {
      await w.must([{ put: busy, add: { visits: 1 } }]);
      await sleep(E("EVERY", 20));
    }
  })();
  // One client, one request at a time.
  for (let n = 1, end = now() + E("SECS", 30) * 1000; now() < end; n++, await sleep(30 + ri(60))) {
    const kind = n % 2 ? "reads" : "groups";
    const t = now();
    const params = { n: 1 + (n % 200) };
    const answer =
      n % 2
        ? await c.read(query, params)
        : await c.watch(query, params).ready.then((g) => {
            if (g.error) return g.error;
            g.close();
            return g.rows.m;
          });
    counts[kind]++;
    (answer.code ? refused : served).push(Math.round(now() - t));
    if (answer.code) {
      failed[kind]++;
      example ??= answer;
    }
  }
  writing = false;
  await writer;
  // The same without a race: reads at the revision before one such write.
  const { revision } = await w.must([{ put: busy, add: { visits: 1 } }]);
  let old = 0;
  await c.read(query, { n: 3 });
  for (let i = 0; i < 3; i++)
    old += (await c.read(query, { n: 3 }, { at: revision - 1 })).code ? 1 : 0;
  if (example) log(example);
  log(
    `served in ${served.sort((a, b) => a - b)[served.length >> 1]} ms (median) and at most ${served.at(-1)} ms; refused after [${refused}] ms`,
  );
  log(
    `${failed.reads} of ${counts.reads} reads and ${failed.groups} of ${counts.groups} subscriptions were refused, and ${old} of 3 reads at the revision before`,
  );
  return failed.reads + failed.groups + old === 0 && served.at(-1) < 5000;
});
