// A paged read's connection is reset once. The client goes to another node, which has let the revision go, though the first still holds the result.
// Right: the read goes on. CONTROL=1 leaves the connection alone.
// Depends on timing.
const {
  CONTROL,
  PORT,
  connect,
  jsClient,
  log,
  mustBeReady,
  proxy,
  run,
  sleep,
  startNode,
} = require("../lib");

run(async () => {
  const links = [0, 1].map((i) => proxy(PORT + 3 * i, {}, PORT + 40 + i));
  await mustBeReady(
    links.map(({ url }, i) =>
      startNode(i, [0], { args: ["--client-url", url, "--history-seconds", "5"] }),
    ),
  );
  const c = await connect();
  await c.load(2000, (id) => ({ put: ["Load", id] }));
  setInterval(() => c.commit([{ put: ["Tick", 0], add: { n: 1 } }]), 200);
  const client = (await jsClient()).connect(links.map(({ url }) => url));
  let count = 0;
  try {
    for await (const { rows } of client.queryPages(
      { query: "MATCH (l:Load) RETURN l.id" },
      { size: 100 },
    )) {
      count += rows.length;
      if (count === 1500 && !CONTROL) links.find(({ url }) => url === client.node).cut();
      await sleep(1000);
    }
  } catch (error) {
    log(`after ${count} rows the read got ${error.code}`);
  }
  return count === 2000;
});
