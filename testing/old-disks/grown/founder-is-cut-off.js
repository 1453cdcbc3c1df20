// Release 0.7.0 grew a cluster from one voter to three, and it was upgraded. The first is put back to a snapshot of when it was alone, with its old --voters, and
// starts while the others can't reach it.
// Good: it acknowledges nothing, and answers no fresh read. CONTROL=1: it has the right --voters.
// Its scene depends on timing.
const fs = require("node:fs");
const {
  allReady,
  cli,
  commit,
  CONTROL,
  grownFromOne,
  log,
  mustBeReady,
  read,
  run,
  sleep,
  until,
} = require("../../known-issues/lib");

run(async () => {
  const { net, a, b, c, last, putBack } = await grownFromOne();
  const links = net.linksOf(a);
  await a.stop();
  putBack();
  await sleep(2000);
  await mustBeReady([b, c]);
  net.set(links, { hold: true });
  a.start(CONTROL ? [0, 1, 2] : [0]);
  await allReady([a], 15000);
  const seen = await read(a, "MATCH (p:Payment) RETURN count(p)");
  const wrote = await commit(a, [{ put: ["Payment", "after"] }]);
  log(
    `the cluster is at revision ${last.revision}. At the old voter, a fresh read gives`,
    seen,
    "and a commit gets",
    wrote.code ?? `revision ${wrote.revision}`,
  );
  net.reset(links);
  net.heal();
  await until(
    async () => (await read(a, "RETURN 1")).revision >= last.revision,
    60000,
    "the old voter to rejoin",
  );
  const kept = async (n) =>
    (await read(n, "MATCH (p:Payment {id: 'after'}) RETURN p.id")).rows.length > 0;
  if (fs.existsSync(`${a.data}/set-aside-1`)) {
    const d = net.nodes[3];
    fs.cpSync(`${a.data}/set-aside-1`, d.data, { recursive: true });
    const r = await cli("recover", "--data", d.data);
    d.start([3]);
    await mustBeReady([d]);
    log(`recover on a copy of set-aside-1 exits ${r.rc}, and has the commit:`, await kept(d));
  }
  const figure = {
    staleFreshRead: seen.revision < last.revision,
    revisionRepeated: wrote.revision <= last.revision,
    acknowledgedCommitLost: !wrote.code && !(await kept(b)),
  };
  log(figure);
  return !Object.values(figure).some(Boolean);
});
