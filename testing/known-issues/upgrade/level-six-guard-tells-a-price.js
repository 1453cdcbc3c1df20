// The cluster is at feature level 6. Two of three voters run this release, and the third still runs 0.7.0. A named write's guard has a permission that
// fails for another tenant's load. A read on an upgraded node rejects that row. The guard instead gives `query_failed` exactly if the hidden row passes
// the caller's filter. So the guard disagrees with the read, and ten calls through an upgraded node tell the hidden price.
// Good: the guard holds whenever the read has a row. CONTROL=1 finishes the upgrade first.
// Its scene depends on timing.
const {
  cluster,
  CONTROL,
  define,
  log,
  mustCommit,
  release,
  run,
  secured,
  settle,
  signIn,
  until,
  upgradeInTurn,
} = require("../lib");

run(async () => {
  const voters = await cluster({ voters: 3, launcher: release("0.7.0"), ...secured() });
  const [via] = voters;
  const query =
    "MATCH (l:Load) WHERE toLower(l.carrier) = $auth.carrier AND l.price >= $least RETURN l.id";
  await define(via, {
    dear: { query },
    flag: { console: true, if: [{ some: query }], do: [{ put: ["Flag", 1] }] },
  });
  await mustCommit(via, [
    { put: ["Load", 1], set: { carrier: "Bolt", price: 5000 } },
    { put: ["Load", 2], set: { carrier: 4711, price: 737 } },
  ]);
  await upgradeInTurn(voters, CONTROL ? 3 : 2);
  if (CONTROL) await until(async () => (await via.status()).feature_level > 6);
  const ann = await signIn(via, "console", "ann", { carrier: "bolt" });
  let low = 0;
  let failed = 0;
  for (let step = 512; step >= 1; step /= 2) {
    const params = { least: low + step };
    const rows = await settle(() => ann.readNamed("dear", params));
    const r = await settle(() => ann.call("flag", params));
    if (rows.length !== 1) throw Error(JSON.stringify(rows));
    if (r.code === "query_failed") {
      low += step;
      failed++;
    }
  }
  log(
    `all 10 reads gave a row, and ${failed} of the 10 guards gave query_failed${failed ? `, which tells that the hidden price is ${low}` : ""}`,
  );
  return !failed;
});
