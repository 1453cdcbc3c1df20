// A replica with 1,536 MiB (ulimit -d) serves a graph that is within its room. It is paused until it needs a new copy of that same graph.
// The old graph's memory is given back but stays mapped until some later collection, so the limit counts both, and the replica exits.
// MIB=1345 HISTORY=512 DOCS=3800 has a graph past the replica's cautious room, which fits too. The replica then calls itself too small, where 0.4.0 goes on.
// Good: it loads the copy and is ready again. CONTROL=1 restarts it on an empty folder, so that it has no old graph.
// Depends on timing.
const S = require("../lib/stress");
S.run(async () => {
  await S.start("1g", { args: ["--graph-mib", "4000", "--history-mib", "32"] });
  const c = await S.connect();
  const body = "x".repeat(100000);
  const fill = (docs, mark) =>
    c.load(docs, (i) => ({ put: ["Doc", i], set: { body: mark + body } }), 20);
  await fill(S.E("DOCS", 6000), "a");
  const size = {
    java: `-Xmx${S.E("REPLICA_HEAP", 256)}m -XX:ActiveProcessorCount=2`,
    shell: `ulimit -d ${S.E("MIB", 1536) * 1024}`,
    args: ["--history-mib", `${S.E("HISTORY", 64)}`],
  };
  let replica = await S.replica(1, size);
  const show = async (when) => {
    if (!replica.up) return S.log(when, "it", S.fate(replica));
    const s = await (await fetch(`${replica.url}/v1/status`)).json();
    const status = S.fs.readFileSync(`/proc/${replica.p.pid}/status`, "utf8");
    const mib = (name) => new RegExp(`${name}:\\s+(\\d+)`).exec(status)[1] >> 10;
    S.log(when, `it maps ${mib("VmData")} MiB, holds ${mib("RssAnon")}:`, s.waiting_for ?? "ready");
    if (s.warning) S.log(" ", s.warning);
    return s.ready;
  };
  await show("at first");
  if (S.E("CONTROL")) await replica.stop();
  else replica.p.kill("SIGSTOP");
  await fill(S.E("MISSED", 2000), "b");
  await S.sleep(4000);
  if (S.E("CONTROL")) {
    S.fs.rmSync(`${S.folder()}/replica-1`, { recursive: true });
    replica = await S.replica(1, size);
  } else replica.p.kill("SIGCONT");
  await S.sleep(3000);
  await S.ready(replica, 20000);
  const isReady = await show("afterwards");
  const said = S.fs.readFileSync(replica.log, "utf8");
  S.log(/.*OutOfMemoryError.*/.exec(said)?.[0] ?? "");
  if (said.match(/Copying the graph/g).length < 2) throw Error("it needed no second copy");
  return isReady;
});
