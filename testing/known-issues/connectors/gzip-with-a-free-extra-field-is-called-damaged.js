// A whole gzip file has bytes in its header's extra field that are not laid out as subfields. The import calls it damaged.
// Right: it loads. CONTROL=1 lays the bytes out as a subfield.
const fs = require("node:fs");
const zlib = require("node:zlib");
const { CONTROL, abreast, cluster, dir, run } = require("../lib");

const HAS_EXTRA = 4;

run(async () => {
  const [n] = await cluster();
  const plain = zlib.gzipSync("id\n1\n2\n");
  const extra = Buffer.from(CONTROL ? "XX\x08\x00batch=17" : "batch=17");
  plain[3] |= HAS_EXTRA;
  const parts = [plain.subarray(0, 10), Buffer.from([extra.length, 0]), extra, plain.subarray(10)];
  fs.writeFileSync(`${dir()}/stops.csv.gz`, Buffer.concat(parts));
  return (await abreast(n, "import", "--nodes", "Stop=stops.csv.gz")).rc === 0;
});
