// On a cluster with no writes, time moves only by the empty commits that a node asks for when a threshold has passed. It asks for
// none while any view is still due, and a view stays due until its group's costly work has ended. So one console's slow group
// stops the clock for all: another console's "which loads are late" turns seconds after it should, and is not told that it lags.
// Good: each load is shown as late within 2.5 s of its time (a second is the documented pace).
// CONTROL=1 has the same two consoles, but also one unrelated commit every 200 ms, so that no empty commit is needed.
// Depends on timing.
const { E, log, cluster, connect, run, sleep, now } = require("../lib/harness");
run(async () => {
  await cluster({ java: "-Xmx1g -XX:ActiveProcessorCount=4" });
  const c = await connect();
  const other = await connect();
  const N = E("N", 1800);
  const LOADS = 12;
  await c.load(N, (i) => ({
    put: ["Stop", i],
    set: { at: { $point: { latitude: 50 + (i % 97) / 50, longitude: 10 + (i % 89) / 50 } } },
  }));
  await c.must([{ put: ["Setting", 1], set: { start: Date.now() } }]);
  // A circle that grows with the time since the start, around every stop: all pairs are measured again at each push.
  const t = now();
  const query = `MATCH (s:Setting {id: 1}) WITH (timestamp() - s.start) / 1000 AS metres, count(*) AS one
    MATCH (a:Stop), (b:Stop) WHERE point.distance(a.at, b.at) + a.id % 7 < $radius + metres AND a.id < b.id RETURN count(*)`;
  const costly = await other.group(
    Object.fromEntries(
      Array.from({ length: E("PANELS", 8) }, (_, i) => [
        `m${i}`,
        { query, params: { radius: 10000 * (i + 1) } },
      ]),
    ),
  ).ready;
  if (costly.error) throw Error(costly.error.message);
  log(`the costly group takes ${Math.round(now() - t)} ms`);
  const first = Date.now() + 2000;
  const due = Array.from({ length: LOADS }, (_, i) => first + 1700 * i);
  const late = [];
  await c.must(due.map((due, i) => ({ put: ["Load", i], set: { due } })));
  const g = await c.watch("MATCH (l:Load) WHERE l.due < timestamp() RETURN count(l)", {}, (g) => {
    while (late.length < g.rows.m[0][0]) late.push(Date.now() - due[late.length]);
  }).ready;
  for (let i = 0; late.length < LOADS && Date.now() < due.at(-1) + 30000; i++, await sleep(200))
    if (E("CONTROL")) await c.must([{ put: ["Other", 1], set: { i } }]);
  if (costly.error) throw Error(costly.error.message);
  log(
    "ms from each due time until its push:",
    late,
    `greatest lag that the group was told of: ${g.lag}`,
  );
  const bad = LOADS - late.filter((ms) => ms <= 2500).length;
  log(`${bad} of ${LOADS} loads were shown over 2.5 s late`);
  return bad === 0;
});
