// A whole gzip file is followed by zeros, as after a copy in blocks. The import calls it damaged. Right: it loads. CONTROL=1 has no padding.
const fs = require("node:fs");
const zlib = require("node:zlib");
const { CONTROL, abreast, cluster, dir, run } = require("../lib");

run(async () => {
  const [n] = await cluster();
  fs.writeFileSync(
    `${dir()}/stops.csv.gz`,
    Buffer.concat([zlib.gzipSync("id\n1\n2\n"), Buffer.alloc(CONTROL ? 0 : 300)]),
  );
  return (await abreast(n, "import", "--nodes", "Stop=stops.csv.gz")).rc === 0;
});
