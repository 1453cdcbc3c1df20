// Release 0.7.0 grows a cluster from one voter to five, and it is upgraded. Two voters come back on old disks. One is from when it was alone, and
// leads. The other must not take its word for the cluster's, since the only voter that still holds an acknowledged commit is cut off.
// Good: the commit is kept.
const { run, log, sleep, fs, growingLauncher } = require("../lib/steps");
const {
  start,
  until,
  allReady,
  mustBeReady,
  leader,
  cli,
  commit,
  read,
} = require("../../known-issues/lib/nodes");
function snapshot(n) {
  n.signal("SIGSTOP");
  fs.cpSync(n.data, `${n.data}.old`, { recursive: true });
  n.signal("SIGCONT");
}
run(async () => {
  const net = await start(5, { java: "-Xmx512m -XX:ActiveProcessorCount=2" });
  const all = net.nodes;
  const [lone, ...later] = all;
  const five = all.map((n) => n.i);
  const links = (...ns) => ns.flatMap((n) => [...net.into(n.i), ...net.out(n.i)]);
  for (const n of all) n.launcher = growingLauncher();
  await mustBeReady([lone.start([0])]);
  await commit(lone, [{ put: ["Payment", "alone"] }]);
  snapshot(lone);
  for (const n of later) n.start(five);
  for (const n of later)
    await until(
      async () => (await n.status()) && !(await cli("voters", "add", n.name, "--url", lone.url)).rc,
      120000,
      "a new voter",
    );
  await mustBeReady(all);
  await Promise.all(all.map((n) => n.stop("SIGTERM")));
  for (const n of all) Object.assign(n, { launcher: undefined }).start(five);
  await mustBeReady(all);
  while ((await leader(all)) === lone) {
    await lone.stop("SIGTERM");
    lone.start();
    await mustBeReady(all);
  }

  const holder = await leader(all);
  const [old, ...behind] = later.filter((n) => n !== holder);
  await commit(holder, [{ put: ["Payment", "earlier"] }]);
  await sleep(500);
  snapshot(old);
  net.set(links(...behind), { hold: true });
  await sleep(300);
  const paid = await commit(holder, [{ put: ["Payment", "acknowledged"] }]);
  if (paid.code) throw Error(`no commit: ${paid.code}`);
  for (const n of [lone, old]) {
    await n.stop();
    fs.rmSync(n.data, { recursive: true });
    fs.renameSync(`${n.data}.old`, n.data);
  }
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
