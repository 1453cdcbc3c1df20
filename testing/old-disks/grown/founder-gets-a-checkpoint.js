// In a cluster that release 0.7.0 grew from one voter to three, the first is put back to when it was alone. It acknowledges a commit before the
// others reach it. Their log no longer goes back to the snapshot, so the leader would send it a checkpoint. With LATER_TERM=1 that is of a later term.
// Good: it rejoins, and has set its own files aside first.
const { run, log, E, sleep, fs, connect } = require("../../known-issues/lib/harness");
const { until, mustBeReady, commit, read } = require("../../known-issues/lib/nodes");
const grown = require("../../known-issues/lib/grown");
run(async () => {
  const { net, a, b, c, last, putBack } = await grown();
  const links = [...net.into(a.i), ...net.out(a.i)];
  const trimLog = async () => {
    const w = await connect(b.port);
    for (; ![b, c].every((n) => n.said(/Wrote a/).length >= 2); await sleep(100))
      await w.must([{ put: ["Note", 1], set: { text: `${Math.random()}`.padEnd(2e6, "a") } }]);
    await sleep(2000);
  };
  if (!E("LATER_TERM", 0)) await trimLog();
  await a.stop();
  putBack();
  await sleep(2000);
  await mustBeReady([b, c]);
  await trimLog();
  net.set(links, { hold: true });
  // The upgrade took elections, so it needs as many starts to pass the checkpoint's term.
  for (let starts = E("LATER_TERM", 0) ? 1 : 4; starts > 0; starts--) {
    await a.stop();
    await mustBeReady([a.start([0])]);
  }
  const wrote = await commit(a, [{ put: ["Payment", "after"] }]);
  if (wrote.code) throw Error(`it did not lead alone: ${wrote.code}`);
  net.reset(links);
  net.heal();
  const rejoined = !!(await until(
    async () => (await read(a, "RETURN 1")).revision >= last.revision,
  ));
  const isSetAside = fs.existsSync(`${a.data}/set-aside-1`);
  log({ rejoined, isSetAside });
  return rejoined && isSetAside;
});
