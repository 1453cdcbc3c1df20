// An only voter is put back to an older copy of its disk, so its stopped replica has the last copy of 50 acknowledged commits. The voter then takes so many
// commits that it no longer has the block at the replica's revision, and nothing can compare the two histories. The replica copies the graph over its own
// files. It logs no difference and makes no `set-aside-1`, so those commits are gone for good.
// Good: `recover` gets the commits from `set-aside-1`. CONTROL=1 makes the later commits small.
const { run, log, E, ready, connect, sleep, fs } = require("../lib/harness");
const { dir, node, cli } = require("../lib/operator");
run(async () => {
  const [voter, replica] = [node(0, [0]), node(1, [0])];
  const mustBeReady = async (n) => {
    if (!(await ready(n))) throw Error(n.tail());
  };
  const write = async (label, count) => {
    await mustBeReady(voter);
    const c = await connect(voter.port);
    for (let i = 0; i < count; i++) await c.must([{ put: [label, i] }]);
  };
  await write("Early", 10);
  await voter.stop("SIGTERM");
  fs.cpSync(voter.data, `${dir()}/snapshot`, { recursive: true });
  voter.start();
  await write("Payment", 50);
  await mustBeReady(replica);
  log(
    "the replica serves",
    await (await connect(replica.port)).read("MATCH (p:Payment) RETURN count(p)"),
    "payments",
  );
  await sleep(1500);
  await replica.stop();
  await voter.stop();
  fs.rmSync(voter.data, { recursive: true });
  fs.renameSync(`${dir()}/snapshot`, voter.data);
  voter.start();
  await write("Later", 100);
  const c = await connect(voter.port);
  const bytes = E("CONTROL", 0) ? 10 : 500000;
  for (let i = 0; i < E("COMMITS", 300); i++) {
    await c.must([{ put: ["Note", 1], set: { text: `${i}`.padEnd(bytes, "a") } }]);
  }
  replica.start();
  await sleep(6000);
  await mustBeReady(replica);
  log(
    "now it serves",
    await (await connect(replica.port)).read("MATCH (p:Payment) RETURN count(p)"),
    "payments",
  );
  log(`its log:\n${replica.tail(12)}`);
  const aside = `${replica.data}/set-aside-1`;
  if (!fs.existsSync(aside)) {
    log("its folder has only", fs.readdirSync(replica.data).join(" "));
    return false;
  }
  const recovered = await cli("recover", "--data", aside);
  log(recovered.text);
  return /at revision 60\./.test(recovered.text);
});
