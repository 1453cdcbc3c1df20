// A lone voter has 20 acknowledged commits. The next holds a text whose bytes have the form of the record that seals a segment of the log, and
// the disk refuses that write part of the way. At its restart the voter takes the text for a seal, calls its sound log damaged, and stays down.
// Good: the voter is ready, with all 20 commits. CONTROL=1 sends a plain text. It needs prlimit.
// Its scene depends on timing.
const cp = require("node:child_process");
const { commit, CONTROL, log, loneVoter, mustCommit, read, ready, run, until } = require("../lib");

function crc32c(bytes) {
  let crc = -1;
  for (const byte of bytes) {
    crc ^= byte;
    for (let bit = 0; bit < 8; bit++) crc = (crc >>> 1) ^ (crc & 1 ? 0x82f63b78 : 0);
  }
  return ~crc >>> 0;
}

/** A seal with index 127 and term 100. Its four bytes of payload are chosen so that its checksum is ASCII too. */
function sealAsText() {
  const record = Buffer.alloc(33);
  record.writeUInt32BE(4, 4);
  record.writeBigInt64BE(127n, 8);
  record.writeBigInt64BE(100n, 16);
  record[28] = 3;
  for (let attempt = 0; attempt < 1 << 14; attempt++) {
    record.set([attempt >> 7, attempt & 127], 31);
    record.writeUInt32BE(crc32c(record.subarray(4)));
    if (record.every((byte) => byte < 128)) return record.toString();
  }
  throw Error("no seal is ASCII");
}

run(async () => {
  const n = await loneVoter("1g");
  for (let i = 0; i < 20; i++)
    await mustCommit(n, [{ put: ["Order", i], set: { text: "x".repeat(i < 18 ? 10 : 8.5e6) } }]);
  const text = (CONTROL ? "" : sealAsText()).padEnd(200000, "y");
  cp.execFileSync("prlimit", ["--pid", `${n.p.pid}`, "--fsize=100000"]);
  const torn = await commit(n, [{ put: ["Note", 1], set: { text } }]);
  if (!torn.code) throw Error("the write was not torn");
  await until(() => !n.up, 60000, "the voter to exit");
  if (!(await ready(n.start(), 20000))) {
    log("the voter is not ready:", n.tail(1));
    return false;
  }
  const { rows } = await read(n, "MATCH (o:Order) RETURN count(o)");
  return rows[0][0] === 20;
});
