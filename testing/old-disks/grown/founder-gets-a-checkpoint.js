// In a cluster that release 0.7.0 grew from one voter to three, the first is put back to when it was alone. It acknowledges a commit before the
// others reach it. Their log no longer goes back to the snapshot, so the leader would send it a checkpoint. With LATER_TERM=1 that is of a later term.
// Good: it rejoins, and has set its own files aside first.
// Its scene depends on timing.
const fs = require("node:fs");
const {
  callCurrent,
  commit,
  connect,
  grownFromOne,
  log,
  mustBeReady,
  read,
  run,
  setting,
  sleep,
  until,
} = require("../../known-issues/lib");
const { REJOIN_MS } = require("../lib/steps");

run(async () => {
  const { net, a, b, c, last, putBack } = await grownFromOne();
  const links = net.linksOf(a);
  const trimLog = async () => {
    const w = await connect(b.port);
    for (; ![b, c].every((n) => n.linesWith(/Wrote a/).length >= 2); await sleep(100))
      await w.must([{ put: ["Note", 1], set: { text: `${Math.random()}`.padEnd(2e6, "a") } }]);
    await sleep(2000);
  };
  if (!setting("LATER_TERM", 0)) await trimLog();
  await a.stop();
  putBack();
  callCurrent(a);
  await sleep(2000);
  await mustBeReady([b, c]);
  await trimLog();
  net.set(links, { hold: true });
  // The upgrade took elections, so it needs as many starts to pass the checkpoint's term.
  for (let starts = setting("LATER_TERM", 0) ? 1 : 4; starts > 0; starts--) {
    await a.stop();
    await mustBeReady([a.start([0])]);
  }
  const wrote = await commit(a, [{ put: ["Payment", "after"] }]);
  if (wrote.code) throw Error(`it did not lead alone: ${wrote.code}`);
  net.reset(links);
  net.heal();
  const hasRejoined = !!(await until(
    async () => (await read(a, "RETURN 1")).revision >= last.revision,
    REJOIN_MS,
  ));
  const isSetAside = fs.existsSync(`${a.data}/set-aside-1`);
  log({ hasRejoined, isSetAside });
  return hasRejoined && isSetAside;
});
