// An application calls its own job load-orders. An import takes that for another import's, and writes into its state.
// Right: the name is refused, or the job is left alone. CONTROL=1 calls it sync-orders.
const { CONTROL, abreast, cluster, commit, log, read, run, settle, writeFile } = require("../lib");

run(async () => {
  const [n] = await cluster();
  const jobs = [
    {
      put: CONTROL ? "sync-orders" : "load-orders",
      token: "a7",
      position: 3,
      state: { line: "1200" },
    },
  ];
  if ((await settle(() => commit(n, [], { jobs }))).code === "bad_request") return true;
  const listing = async () => JSON.stringify((await read(n, "SHOW JOBS")).rows);
  const before = await listing();
  const plain = await abreast(
    n,
    "import",
    "--nodes",
    `Truck=${writeFile("trucks.csv", "id\n1\n")}`,
  );
  const adding = await abreast(
    n,
    "import",
    writeFile("trips.jsonl", '{"do":[{"put":["Truck",1],"add":{"trips":1}}]}\n'),
  );
  log(before, await listing());
  return !plain.rc && !adding.rc && before === (await listing());
});
