// `abreast recover` "keeps every commit up to the first that no intact file holds". With one damaged file it keeps none:
//   MODE=increment (default)  a replica's newest incremental checkpoint has a wrong byte, and the whole one before it is intact
//   MODE=identity             the small file `identity` of a voter with no checkpoint has a wrong byte, and the log is intact
// Good: it recovers what the intact files hold. CONTROL=1 damages nothing.
const { E, log, ready, connect, run, fs, sleep } = require("../lib/harness");
const { node, cli } = require("../lib/operator");
run(async () => {
  const voter = node(0, [0]);
  const replica = node(1, [0]);
  const isIncrement = E("MODE", "increment") === "increment";
  for (const n of [voter, replica]) if (!(await ready(n))) throw Error(n.tail());
  const c = await connect(voter.port);
  const saved = () => replica.files("checkpoints").filter((f) => f.endsWith(".checkpoint"));
  await c.load(1000, (i) => [{ put: ["Load", i] }], 10);
  for (let i = 0; isIncrement && saved().length < 2; i++) {
    if (i > 600) throw Error("the replica wrote no increment");
    await c.must([{ put: ["Scan", i < 50 ? i : 0], set: { image: `${i % 10}`.repeat(1e6) } }]);
    await sleep(30);
  }
  await replica.stop("SIGTERM");
  await voter.stop("SIGTERM");
  const file = isIncrement ? saved().pop() : `${voter.data}/identity`;
  if (!E("CONTROL", 0)) {
    const bytes = fs.readFileSync(file);
    bytes[bytes.length >> 1] ^= 1;
    fs.writeFileSync(file, bytes);
  }
  const r = await cli("recover", "--data", (isIncrement ? replica : voter).data);
  const kept = +(/at revision (\d+)/.exec(r.text)?.[1] ?? 0);
  log(`exit ${r.rc}: ${r.text}`);
  log(`intact files hold at least 100 commits; recover kept ${kept}`);
  return kept >= 100;
});
