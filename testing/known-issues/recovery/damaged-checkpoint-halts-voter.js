// One byte of a voter's first checkpoint is damaged. The voter notices, and says that its log holds all that the checkpoint did. It then replays the log
// into a graph that it closed to make room for the checkpoint, and halts with "Cannot apply log entry N ... see `abreast set-aside`".
// It takes a checkpoint of a quarter of --graph-mib (or 1 GiB) and a log that still begins at its first entry. A second start works.
// Good: the voter starts, with all its data. CONTROL=1 gives it --graph-mib 2000, so that it keeps the empty graph open while it loads.
const { E, sleep, now, log, ready, run, connect, fs } = require("../lib/harness");
const { node } = require("../lib/operator");
run(async () => {
  process.env.ABREAST_JAVA_OPTS = "-XX:ActiveProcessorCount=2";
  const ns = [0, 1, 2].map((i) =>
    node(i, [0, 1, 2], undefined, ["--graph-mib", E("CONTROL") ? "2000" : "200"]),
  );
  const n = ns[2];
  for (const each of ns) if (!(await ready(each))) throw Error(each.tail());
  const c = await connect(ns[0].port);
  const text = "x".repeat(1000);
  await c.load(90000, (i) => ({ put: ["T", i], set: { text } }), 2000);
  for (const end = now() + 30000; !/Wrote a checkpoint/.test(n.said()); await sleep(200))
    if (now() > end) throw Error("no checkpoint");
  await n.stop("SIGTERM");
  const [file] = n.files("checkpoints");
  const fd = fs.openSync(file, "r+");
  fs.writeSync(fd, "!", 5_000_000);
  fs.closeSync(fd);
  const ok = await ready(n.start());
  log(n.tail(6));
  log(
    ok
      ? `the voter started, and has ${JSON.stringify(await (await connect(n.port)).read("MATCH (t:T) RETURN count(t)"))} vertices`
      : `the voter halted with ${n.exit}`,
  );
  return ok;
});
