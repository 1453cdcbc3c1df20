// Release 0.7.0 grows a cluster from one voter to five, and it is upgraded. Two voters come back on old disks. One is from when it was alone, and
// leads. The other must not take its word for the cluster's, since the only voter that still holds an acknowledged commit is cut off.
// Good: the commit is kept.
// Its scene depends on timing.
const {
  allReady,
  callCurrent,
  commit,
  grownAndUpgraded,
  leader,
  log,
  mustBeReady,
  network,
  read,
  restoreSnapshot,
  run,
  sleep,
  snapshot,
  until,
} = require("../../known-issues/lib");

run(async () => {
  const net = await network(5, { java: "-Xmx512m -XX:ActiveProcessorCount=2" });
  const all = net.nodes;
  const [lone, ...later] = all;

  const links = net.linksOf;
  await grownAndUpgraded(all, 1, ["Payment", "alone"]);
  while ((await leader(all)) === lone) {
    await lone.stop("SIGTERM");
    lone.start();
    await mustBeReady(all);
  }

  const holder = await leader(all);
  const [old, ...behind] = later.filter((n) => n !== holder);
  await commit(holder, [{ put: ["Payment", "earlier"] }]);
  await sleep(500);
  const putOldBack = snapshot(old);
  net.set(links(...behind), { hold: true });
  await sleep(300);
  const paid = await commit(holder, [{ put: ["Payment", "acknowledged"] }]);
  if (paid.code) throw Error(`no commit: ${paid.code}`);
  await lone.stop();
  restoreSnapshot(lone);
  callCurrent(lone);
  await old.stop();
  putOldBack();
  net.reset(links(...behind));
  await sleep(200);
  net.set(links(holder), { hold: true });
  net.set(links(...behind).filter((link) => !links(holder).includes(link)));
  await allReady([lone.start([0])], 8000);
  old.start();
  const again = () =>
    commit(behind[0], [{ put: ["Payment", "later"] }], { writer: "till", seq: 1 });
  const meanwhile = await until(async () => (await again()).revision, 25000);
  net.reset(links(holder));
  net.heal();
  await sleep(5000);
  await mustBeReady(all);
  const payments = (await read(holder, "MATCH (p:Payment) RETURN p.id")).rows.flat();
  log({ payments, meanwhile });
  return payments.includes("acknowledged") && !(meanwhile <= paid.revision);
});
