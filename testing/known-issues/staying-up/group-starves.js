// A group stops moving for as long as writes go on, on a node with cores to spare. It has one member that takes a fraction of
// a second to advance (a route search), and one cheap member that takes shared parts (the example of docs/views.md, "What is
// shared"). Each time that the cheap member comes to another part, the group's open cut is thrown away and opened at the newest
// revision, even if it already holds that member. If that happens more often than the search ends, no cut ever closes.
// Good: the group gets pushes about as often as one that has the search alone.
// CONTROL=1 makes the same writes, but moves another user between the teams.
// Depends on timing.
const { E, log, ri, cluster, connect, run, sleep, now } = require("../lib/harness");
run(async () => {
  const [node] = await cluster({ java: "-Xmx1g -XX:ActiveProcessorCount=4" });
  const w = await connect();
  const c = await connect();
  const W = E("W", 160);
  const N = W * W;
  const TEAMS = 20;
  const SECS = E("SECS", 30);
  const road = (i, j) => ({ link: [["City", i], "ROAD", ["City", j]], set: { km: 1 + ri(50) } });
  await w.load(N, (i) => ({ put: ["City", i] }));
  await w.load(N, (i) => [...(i % W ? [road(i - 1, i)] : []), ...(i >= W ? [road(i - W, i)] : [])]);
  await w.load(TEAMS, (i) => ({ put: ["Team", i], set: { name: `team ${i}` } }));
  await w.load(200, (i) => [
    { put: ["User", i] },
    { link: [["User", i], "MEMBER", ["Team", i % TEAMS]] },
  ]);
  await w.load(4000, (i) => [
    { put: ["Item", i] },
    { link: [["Item", i], "OF", ["Team", i % TEAMS]] },
  ]);
  const routes = (to) => ({
    query:
      "MATCH p = CHEAPEST 2 (:City {id: $from})-[r:ROAD COST r.km]-+(:City {id: $to}) RETURN reduce(km = 0, e IN r | km + e.km) AS km",
    params: { from: 0, to },
  });
  const team = {
    query:
      "MATCH (:User {id: $me})-[:MEMBER]->(t:Team)<-[:OF]-(i:Item) RETURN t.name AS team, count(i) AS items",
    params: { me: 0 },
  };
  const to = E("TO", 52) * (W + 1);
  const track = (g) => {
    const t = now();
    g.gap = Math.max(g.gap ?? 0, t - (g.last ?? t));
    g.last = t;
  };
  const both = c.group({ routes: routes(to), team }, track);
  const alone = c.group({ routes: routes(to + 1) }, track);
  await Promise.all([both.ready, alone.ready]);
  const mover = ["User", E("CONTROL") ? 1 : 0];
  const t0 = now();
  const cpu0 = node.cpu();
  const first = both.revision;
  let last;
  for (let i = 1; now() - t0 < SECS * 1000; i++) {
    const city = 1 + ri(3);
    last = (
      await w.must([
        { ...road(city - 1, city) },
        { unlink: [mover, "MEMBER", null] },
        { link: [mover, "MEMBER", ["Team", i % TEAMS]] },
      ])
    ).revision;
    await sleep(E("EVERY", 100));
  }
  for (const g of [both, alone]) {
    if (g.error) throw Error(JSON.stringify(g.error));
    track(g);
  }
  const stood = both.revision;
  const pushes = both.pushes - 1;
  log(
    `${last - first} commits in ${SECS} s, on ${((node.cpu() - cpu0) / SECS).toFixed(1)} of 4 cores`,
  );
  log(`the search alone: ${alone.pushes - 1} pushes, longest gap ${Math.round(alone.gap)} ms`);
  const gap = both.gap;
  await sleep(5000);
  log(
    `the group stood at revision ${stood} of ${last}, and was told of a lag of ${both.lag} ms; 5 s after the last write it was at ${both.revision}`,
  );
  log(`the search with the cheap member: ${pushes} pushes, longest gap ${Math.round(gap)} ms`);
  return gap < Math.max(12000, 3 * alone.gap);
});
