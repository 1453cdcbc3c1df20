// A group with two members that each take a few seconds to evaluate gets no push at all while a bulk job writes what they read.
// Each member loses track of the changes while it is evaluated, starts over at the newest revision, and moves the group's cut
// there, so the other's result is always for a cut that has gone. The same two queries in groups of their own keep moving.
// Good: the group gets at least four pushes during the job. CONTROL=1 puts each query in a group of its own.
// Depends on timing.
const { E, log, cluster, connect, run, sleep, now } = require("../lib/harness");
run(async () => {
  const [node] = await cluster({ java: "-Xmx256m -XX:ActiveProcessorCount=4" });
  const c = await connect();
  const screen = await connect();
  const STOPS = E("STOPS", 1480);
  const METERS = 5000;
  const SECONDS = E("DURATION", 35);
  await c.load(STOPS, (i) => ({
    put: ["Stop", i],
    set: { at: { $point: { latitude: 50 + (i % 97) / 50, longitude: 10 + (i % 89) / 50 } } },
  }));
  await c.load(METERS, (i) => ({ put: ["Meter", i], set: { n: 0 } }));
  const member = (upTo) => ({
    params: { upTo },
    query: `MATCH (a:Stop), (b:Stop) WHERE a.id < $upTo AND ${[1, 2, 3].map((k) => `point.distance(a.at, b.at) / ${k}`).join(" + ")} < 50000
    RETURN 'near' AS what, count(*) AS n UNION ALL MATCH (m:Meter {id: 0}) MATCH (o:Meter) WHERE o.n >= 0 RETURN 'used' AS what, sum(o.n) + $upTo AS n`,
  });
  const a = member(STOPS);
  const b = member(Math.round(STOPS * 0.8));
  let on = true;
  let changes = 0;
  const start = now();
  const job = (async () => {
    for (let _round = 0; on; _round++, changes += METERS) {
      await c.must(
        Array.from({ length: METERS }, (_, i) => ({ put: ["Meter", i], add: { n: 1 } })),
      );
      await sleep(Math.max(0, start + ((changes + METERS) / E("RATE", 150000)) * 1000 - now()));
    }
  })();
  await sleep(2000);
  const groups = E("CONTROL")
    ? [screen.group({ a }), screen.group({ b })]
    : [screen.group({ a, b })];
  const cpu = node.cpu();
  await sleep(SECONDS * 1000);
  const pushes = groups.map((g) => g.pushes);
  const cores = (node.cpu() - cpu) / SECONDS;
  on = false;
  await job;
  log(
    `${Math.round((changes * 1000) / (now() - start))} changes a second, on ${cores.toFixed(1)} of 4 cores`,
  );
  for (const g of groups) if (g.error) throw Error(g.error.message);
  log(`pushes in ${SECONDS} s: ${pushes.join(" and ")}`);
  return pushes.every((n) => n >= 4);
});
