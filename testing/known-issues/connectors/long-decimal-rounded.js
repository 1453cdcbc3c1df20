// A plain column with decimals and 9007199254740993 is refused, since a double would round it. Written as PostgreSQL writes numeric(20,2), 9007199254740993.00,
// the same integer is rounded with no note. Good: refused, or kept. CONTROL=1 leaves out the ".00".
const { run, setUp, log, CONTROL } = require("../lib/import");
run(async () => {
  const t = await setUp();
  t.file("accounts.csv", `id,balance\n1,9007199254740993${CONTROL ? "" : ".00"}\n2,12.50\n`);
  const r = await t.abreast("import", "--nodes", "Account=accounts.csv");
  const got = await t.one("MATCH (a:Account {id: 1}) RETURN toString(toInteger(a.balance))");
  log(`exit ${r.code}; 9007199254740993 is stored as ${got}`);
  return r.code !== 0 || got === "9007199254740993";
});
