// A voter was replaced, and all machines still have the old --voters in their settings. Then all restart at once, as after a power cut.
// The new voter starts as a replica, and learns that it votes only from a leader. The others can have none until they have heard from it as a voter.
// All three processes are up with whole disks, and the cluster stays down.
// Good: "A voter that is started with a list that lacks it finds that out from the cluster ... and takes its vote back" (docs/failures.md).
// CONTROL=1 restarts only the new voter, with the same old list.
// Depends on timing.
const { E, sleep, now, log, ready, run, connect } = require("../lib/harness");
const { at, node, cli } = require("../lib/operator");
run(async () => {
  process.env.ABREAST_JAVA_OPTS = "-XX:ActiveProcessorCount=2";
  const OLD = [0, 1, 2];
  const args = ["--graph-mib", "256"];
  const [a, b, c] = OLD.map((i) => node(i, OLD, undefined, args));
  for (const n of [a, b, c]) if (!(await ready(n))) throw Error(n.tail());
  await (await connect(a.port)).must([{ put: ["T", 1] }]);
  await c.stop("SIGTERM");
  const d = node(3, [0, 1, 3], undefined, args);
  await sleep(5000);
  for (const change of [
    ["add", at(3)],
    ["remove", at(2)],
  ]) {
    const r = await cli("voters", ...change, "--url", a.url);
    if (r.rc) throw Error(r.text);
  }
  if (!(await ready(d))) throw Error(d.tail());
  const restarted = E("CONTROL") ? [d] : [a, b, d];
  await Promise.all(restarted.map((n) => n.stop()));
  for (const n of restarted) n.start(OLD);
  const votes = async () => {
    const s = await d.status();
    return s?.ready && s.role !== "replica";
  };
  const t0 = now();
  while (now() - t0 < E("WAIT", 45) * 1000 && !(await votes())) await sleep(300);
  for (const n of [a, b, d]) {
    const s = await n.status();
    log(n.at, s.role, s.ready ? "ready" : s.waiting_for);
  }
  const ok = await votes();
  log(
    ok
      ? "the new voter took its vote back"
      : `the cluster was still down after ${Math.round((now() - t0) / 1000)} s`,
  );
  return ok;
});
