// Another program uses up the inodes of a voter's disk. The voter measures only bytes, goes on taking data, and exits at the log's next segment.
// Right: it stays up. CONTROL=1 fills the disk's bytes instead.
const crypto = require("node:crypto");
const fs = require("node:fs");
const {
  CONTROL,
  cluster,
  connect,
  fate,
  fillDisk,
  log,
  run,
  settle,
  sleep,
  smallDisk,
  within,
} = require("../lib");

run(async () => {
  const disk = smallDisk(250, "small", "nr_inodes=200");
  const [n] = await cluster({ data: `${disk}/data` });
  const c = await connect();
  await c.must([{ put: ["Note", 0] }]);
  await sleep(3000);
  if (CONTROL) fillDisk(disk, 20);
  else
    for (let i = 0; fs.statfsSync(disk).ffree > 0; i++) fs.writeFileSync(`${disk}/other-${i}`, "");
  await sleep(2000);
  for (let sent = 0; sent < 200; sent++) {
    const text = crypto.randomBytes(200000).toString("hex");
    if ((await settle(() => c.commit([{ put: ["Note", sent % 10], set: { text } }]))).code) break;
  }
  await within(5, n.gone);
  log(`the node ${fate(n)}`);
  return n.up;
});
