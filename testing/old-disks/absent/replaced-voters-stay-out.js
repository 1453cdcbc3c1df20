// A standby replaces one of three founders, and a second founder dies. The founders keep their first options, and are then cut off from the
// standbys. Twice they all try to start again, with the remaining founder on an old disk and the one that was last replaced on an empty one.
// The second time, the first one starts too, with a list that names its standby in its place.
// Good: the second founder is replaced only once the operator has removed the first, and the founders never commit by themselves.
const fs = require("node:fs");
const {
  commit,
  jvm,
  log,
  mustBeReady,
  mustRun,
  network,
  run,
  until,
} = require("../../known-issues/lib");
const { startWriter } = require("../lib/writer");

run(async () => {
  const net = await network(5, { java: jvm("512m", 2), args: [] });
  const [a, b, c, ...standbys] = net.nodes;
  for (const n of standbys) n.args.push("--standby", "10");
  await mustBeReady(net.nodes.map((n) => n.start([0, 1, 2])));
  a.signal("SIGSTOP");
  fs.cpSync(a.data, `${a.data}-old`, { recursive: true });
  a.signal("SIGCONT");
  const writer = startWriter([a, ...standbys]);
  const votes = async (n) => (await a.status())?.voters?.includes(n.addressOf(n.i)) !== false;

  /** Whether they commit. Afterwards each founder has its own disk back. */
  async function foundersCommit(emptied) {
    await a.stop();
    net.set(net.linksOf(...standbys), { hold: true });
    for (const n of [a, emptied]) fs.renameSync(n.data, `${n.data}-own`);
    fs.cpSync(`${a.data}-old`, a.data, { recursive: true });
    const founders = [a, b, c].map((n) => n.start());
    for (const n of founders) await until(() => n.status(), 90000, "a founder to start");
    const fork = await until(async () => (await commit(a, [{ put: ["Fork", 1] }])).revision, 40000);
    log(a.tail(1));
    await Promise.all(founders.map((n) => n.stop()));
    for (const n of [a, emptied]) {
      fs.rmSync(n.data, { recursive: true });
      fs.renameSync(`${n.data}-own`, n.data);
    }
    net.heal();
    a.start();
    return !!fork;
  }

  await c.stop();
  await until(async () => !(await votes(c)), 120000, "the first replacement");
  await mustBeReady(a, b, standbys);
  await b.stop();
  const isDeclined = () => standbys.some((n) => n.said().includes("can replace no voter yet"));
  await until(async () => isDeclined() || !(await votes(b)), 120000, "the second standby");
  // Had the second founder been replaced by now, it could return empty.
  const isReplaced = await until(async () => !(await votes(b)), 20000);
  if (await foundersCommit(isReplaced ? b : c)) return false;

  b.start();
  await mustBeReady(a, b, standbys);
  const { voters } = await a.status();
  c.voters = net.nodes.map((n) => n.i).filter((i) => voters.includes(c.addressOf(i)));
  await mustRun("voters", "remove", c.addressOf(c.i), "--url", a.url);
  await b.stop();
  await until(async () => !(await votes(b)), 120000, "the second replacement");
  await mustBeReady(a, standbys);
  if (await foundersCommit(b)) return false;
  return (await writer.goesOn(90)) && (await writer.isKeptBy([a, ...standbys]));
});
