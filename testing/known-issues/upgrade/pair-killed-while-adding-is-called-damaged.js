// Two voters of release 0.7.0 are killed while it adds a third: the leader has logged the change, and the other has not. Both are upgraded on their own,
// current folders, the leader only to 0.9.1, and the newcomer starts on an empty one. The other marks itself as not whole, so all three call a majority lost.
// Good: the pair gets ready with every commit, at least once it is told that its folders are current.
// COMPARE=1 then starts 0.7.0 and 0.9.1 on copies of the same folders. CONTROL=1 starts only 0.9.1.
// Depends on timing.
// Not in CI: it takes a minute, and its kill meets the change in about one run of three.
const fs = require("node:fs");
const {
  allReady,
  CONTROL,
  dir,
  http,
  leader,
  log,
  mustBeReady,
  mustCommit,
  network,
  read,
  release,
  run,
  setting,
  sleep,
  until,
} = require("../lib");

run(async () => {
  const net = await network(3);
  const [a, b, c] = net.nodes;
  const killAll = () => Promise.all(net.nodes.map((n) => n.stop()));
  for (const n of net.nodes) n.launcher = release("0.7.0");
  await mustBeReady([a, b].map((n) => n.start([0, 1])));
  for (let i = 0; i < 20; i++) await mustCommit(a, [{ put: ["Payment", i] }]);
  c.start([0, 1, 2]);
  await until(() => c.status(), 60000, "the newcomer");
  await until(() => /not one of the voters/.test(c.said()), 60000, "the newcomer to ask");
  let lead, other;
  // The first try only brings the newcomer up to date, since the leader steps down too soon.
  for (const isLast of [false, true]) {
    lead = await leader([a, b]);
    other = lead === a ? b : a;
    net.set([`${lead.i}>${other.i}`], { hold: true });
    const added = http(lead, "/v1/voters/add", { address: c.addressOf(2) }).catch(() => {});
    await sleep(600);
    if (isLast) break;
    log(await added);
    net.heal();
    await mustBeReady(a, b);
    await sleep(1000);
  }
  await killAll();
  net.reset(net.linksOf(...net.nodes));
  net.heal();

  async function getsReady(version) {
    for (const n of net.nodes) {
      n.data = `${dir()}/${n.i}-${version}`;
      if (n !== c) fs.cpSync(`${dir()}/${n.i}`, n.data, { recursive: true });
      n.launcher = version ? release(version) : n === lead ? release("0.9.1") : undefined;
      n.start();
    }
    if (!(await allReady([a, b], 15000))) {
      if (lead.said().includes("is-current")) throw Error("the kill missed the change");
      for (const n of [a, b]) fs.writeFileSync(`${n.data}/is-current`, "");
      await Promise.all([a, b].map((n) => n.stop("SIGTERM").then(() => n.start())));
    }
    const isReady = await allReady([a, b], 15000);
    const isWhole =
      isReady && (await read(a, "MATCH (p:Payment) RETURN count(p)")).rows?.[0][0] === 20;
    log(version ?? "this build", isWhole ? "is ready, with all payments" : other.tail(1));
    await killAll();
    return isWhole;
  }
  const behaved = await getsReady(CONTROL ? "0.9.1" : undefined);
  if (setting("COMPARE") && !behaved)
    for (const version of ["0.9.1", "0.7.0"]) await getsReady(version);
  return behaved;
});
