// Four readers take 12 s over a page of large results. A fifth asks for one row, and the node drops their results to make room for the
// largest that it could have. Right: all go on. CONTROL=1 leaves the fifth out.
// Depends on timing.
const { CONTROL, cluster, connect, jvm, log, run, sleep, tally } = require("../lib");

run(async () => {
  await cluster({ java: jvm("512m"), args: ["--history-seconds", "5"] });
  const c = await connect();
  await c.load(1250, (id) => ({ put: ["Load", id] }));
  setInterval(() => c.commit([{ put: ["Tick", 0], add: { n: 1 } }]), 100);
  const page = (query, from, at) =>
    c.ask({ op: "query", members: { m: { query } }, page: { from, rows: 10000 }, at });
  const readers = [];
  for (const columns of ["a.id, b.id", "b.id, a.id", "a.id, b.id AS c", "b.id, a.id AS c"]) {
    const query = `MATCH (a:Load), (b:Load) RETURN ${columns}`;
    const { revision, code } = await page(query, 0);
    if (code) throw Error(`a first page got ${code}`);
    readers.push(() => page(query, 10000, revision));
  }
  await sleep(12000);
  if (!CONTROL) await page("MATCH (l:Load {id: 1}) RETURN l.id", 0);
  const codes = tally(await Promise.all(readers.map((next) => next())));
  log(codes);
  return codes.ok === readers.length;
});
