// Another program takes the last byte of all three voters' disks under a load of writes, and one voter is then killed and started. Needs root.
// Good: no voter exits, writes get `graph_full`, reads and deletes go on, and writes do again once there is room. No acknowledged commit is lost.
const fs = require("node:fs");
const { log, run, settle, smallDisk, startNode, until } = require("../../known-issues/lib");
const { up } = require("../lib/steps");

const PASSING = ["overloaded", "unavailable", "unknown_outcome"];

run(async () => {
  const disks = [0, 1, 2].map((i) => smallDisk(200, `disk-${i}`));
  const voters = disks.map((disk, i) => startNode(i, [0, 1, 2], { data: `${disk}/data` }));
  let c = await up(voters[0]);
  const commit = (change) => settle(() => c.commit([change]), PASSING);
  const acknowledged = [];
  let next = 0;
  async function write() {
    const id = next++;
    const answer = await commit({ put: ["Note", id], set: { text: "a".repeat(20000) } });
    if (answer.op === "committed") acknowledged.push(id);
    return answer.code ?? "committed";
  }
  for (let i = 0; i < 3; i++) await write();
  const hasBallast = (n) =>
    fs.statSync(`${n.data}/ballast`, { throwIfNoEntry: false })?.size >= 8 << 20;
  if (!(await until(() => voters.every(hasBallast)))) throw Error("a voter has no ballast");

  const refused = until(async () => (await write()) === "graph_full");
  for (const disk of disks) {
    const filler = fs.openSync(`${disk}/filler`, "w");
    const { bavail, bsize } = fs.statfsSync(disk);
    await new Promise((resolve) => fs.write(filler, Buffer.alloc(bavail * bsize), resolve));
    fs.closeSync(filler);
  }
  const seen = { refused: !!(await refused), stayedUp: voters.every((n) => n.up) };
  await voters[0].stop();
  c = await up(voters[0].start());
  seen.deleted = (await commit({ delete: ["Note", acknowledged.shift()] })).op === "committed";
  seen.stillRefused = (await write()) === "graph_full";
  const alerts = async () =>
    (await Promise.all(voters.map((n) => n.metrics()))).some((m) => m.disks_full === 1);
  seen.alerted = !!(await until(alerts));

  for (const disk of disks) fs.rmSync(`${disk}/filler`);
  seen.recovered = !!(await until(async () => (await write()) === "committed"));
  const rows = await settle(() => c.read("MATCH (n:Note) RETURN n.id AS id ORDER BY id"));
  seen.whole = rows.flat().join() === acknowledged.join();
  seen.ballastIsBack = !!(await until(() => voters.every(hasBallast)));
  log(seen);
  return Object.values(seen).every(Boolean) && voters.every((n) => n.up);
});
