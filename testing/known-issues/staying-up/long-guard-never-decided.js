// A true guard that is too long for the log is never decided while other commits trickle in, if its view takes over
// 25 ms to follow one commit. The same query is read in a fraction of a second and can be watched. The commit is
// answered `overloaded` after 5 s, again and again, so a client gives up after its 30 s.
// Here the guard asks for the time since the last shift ended, and the other commits don't even touch its data.
// Good: the commit applies, or gets too_expensive. CONTROL=1 leaves the other commits (50 a second) out.
const { run, cluster, connect, log, E, sleep, now } = require("../lib/harness");
run(async () => {
  await cluster({
    voters: 3,
    java: "-Xmx1g -XX:ActiveProcessorCount=4",
    args: ["--graph-mib", "512"],
  });
  const c = await connect();
  const other = await connect();
  await c.load(150000, (i) => ({ put: ["Shift", i], set: { end: i * 10 } }));
  const query =
    "MATCH (s:Shift) WITH min(timestamp() - s.end) AS rest WHERE rest < 3600000 RETURN rest";
  let busy = !E("CONTROL", 0);
  (async () => {
    for (let i = 0; busy && i < 3000; i++, await sleep(20))
      other.commit([{ put: ["Ping", 1], set: { i } }]);
  })();
  let started = now();
  log("a read of the query gives", await c.read(query), "in", Math.round(now() - started), "ms");
  let answer;
  let attempts = 0;
  for (
    started = now();
    now() - started < 35000 && (!answer || answer.code === "overloaded");
    attempts++
  )
    answer = await c.commit([{ put: ["Booking", 1] }], {
      if: [{ none: query }],
      writer: "w",
      seq: 1,
      follows: 0,
    });
  busy = false;
  log({
    answer: answer.code ?? answer.op,
    message: answer.message,
    attempts,
    seconds: Math.round((now() - started) / 100) / 10,
  });
  return answer.op === "committed" || answer.code === "too_expensive";
});
