// Windows saves the name of a zipped file in its own code page. If that name has an accent, as Städte.csv, the import says only "invalid CEN header".
// An archive whose own name ends in capitals, CITIES.ZIP, is called "not UTF-8 text".
// Good: both load. CONTROL=1 has the name Stadte.csv, and cities.zip.
const { run, setUp, log, CONTROL } = require("../lib/import");
const zlib = require("node:zlib");
function zip(name, text) {
  const data = Buffer.from(text);
  const packed = zlib.deflateRawSync(data);
  const crc = zlib.gzipSync(data).subarray(-8, -4);
  const n = (bytes, v) => {
    const b = Buffer.alloc(bytes);
    b.writeUIntLE(v, 0, bytes);
    return b;
  };
  const common = Buffer.concat([
    n(2, 20),
    n(2, 0),
    n(2, 8),
    n(2, 0),
    n(2, 0x5821),
    crc,
    n(4, packed.length),
    n(4, data.length),
    n(2, name.length),
    n(2, 0),
  ]);
  const local = Buffer.concat([n(4, 0x04034b50), common, name, packed]);
  const central = Buffer.concat([n(4, 0x02014b50), n(2, 20), common, Buffer.alloc(14), name]);
  return Buffer.concat([
    local,
    central,
    n(4, 0x06054b50),
    n(4, 0),
    n(2, 1),
    n(2, 1),
    n(4, central.length),
    n(4, local.length),
    n(2, 0),
  ]);
}
run(async () => {
  const t = await setUp();
  let refused = 0;
  for (const [file, entry] of [
    ["staedte.zip", CONTROL ? "Stadte.csv" : "St\x84dte.csv"],
    [CONTROL ? "cities.zip" : "CITIES.ZIP", "CITIES.CSV"],
  ]) {
    t.file(file, zip(Buffer.from(entry, "latin1"), "id,name\r\n1,Köln\r\n"));
    if ((await t.abreast("import", "--nodes", `City=${file}`)).code !== 0) refused++;
  }
  log(`archives refused: ${refused} of 2`);
  return refused === 0;
});
