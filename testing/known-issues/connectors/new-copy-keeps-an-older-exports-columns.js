// An export is imported over an older one, and a column was dropped between them. A new copy takes the older export's values for the user's own.
// Right: after --recopy --delete-own-data, the dropped column is gone. CONTROL=1 imports only the newer export.
const { CONTROL, dir, follow, log, nodeAndPostgres, run, runAgainst } = require("../lib");

run(async () => {
  const { pg, c, nodes } = await nodeAndPostgres(
    "CREATE TABLE bikes (id int PRIMARY KEY, pin text); INSERT INTO bikes VALUES (1, 'old')",
  );
  const copy = async (...args) => (await follow(pg.url, args).ready(120000)).stop("SIGTERM");
  const transfer = async (command, name) => {
    const { rc } = await runAgainst(nodes[0], command, `${dir()}/${name}.jsonl`);
    if (rc !== 0) throw Error(`${command} ended with ${rc}`);
  };
  await copy();
  await transfer("export", "older");
  await pg.sql("ALTER TABLE bikes DROP pin");
  await copy("--recopy");
  await transfer("export", "newer");
  for (const name of CONTROL ? ["newer"] : ["older", "newer"]) await transfer("import", name);
  await copy("--recopy", "--delete-own-data");
  const [[pin]] = await c.read("MATCH (b:bikes) RETURN b.pin");
  log(`the bike's pin is ${pin}`);
  return pin === null;
});
