// One commit stops all commits for minutes. A statement pays to compile each regular expression once, but the cache of
// compiled ones holds 16,384 characters, so a statement that goes round a longer list compiles them again at every use.
// Good: it ends within seconds, with an answer or too_expensive. CONTROL=1 uses two of the thirty expressions.
const { run, cluster, connect, log, E, sleep, now } = require("../lib/harness");
run(async () => {
  await cluster({ java: "-Xmx512m -XX:ActiveProcessorCount=4", args: ["--graph-mib", "256"] });
  const c = await connect();
  const other = await connect();
  const most = 45;
  const started = now();
  const rules = [...Array(E("CONTROL", 0) ? 2 : 30).keys()].map(
    (i) => `(?i)${"[\u1e00-\u{1ffff}]".repeat(6)}${(`a${i}`).padEnd(900, "b")}`,
  );
  let answer;
  let stalled;
  // The steps grow with the commit's size, so the note buys the largest budget.
  c.commit([
    {
      cypher: "UNWIND range(1, 500) AS i RETURN count(any(rule IN $rules WHERE '' =~ rule))",
      params: { rules, note: "x".repeat(500000) },
    },
  ]).then((r) => (answer = r));
  await sleep(2000);
  for (let r; r?.op !== "committed"; await sleep(100)) {
    stalled = (now() - started) / 1000;
    if (stalled >= most) break;
    r = await Promise.race([
      other.commit([{ put: ["Ping", 1] }]),
      sleep(most * 1000 - (now() - started)),
    ]).finally(() => (stalled = (now() - started) / 1000));
  }
  log("the statement:", answer ? (answer.code ?? answer.op) : "no answer yet");
  log({ secondsWithNoCommit: Math.round(stalled), stillStalled: stalled >= most });
  return stalled < 20;
});
