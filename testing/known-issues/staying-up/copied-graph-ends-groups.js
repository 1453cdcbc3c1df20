// A replica that copies the graph afresh starts its views over on a graph with no indexes. A view that looks vertices up by a
// property then scans the whole label once for each row, and its group is ended with too_expensive, which clients take as final.
// The copy is caused here as docs/staged-commits.md describes: a stage of over 32 MiB, after which "its groups wait meanwhile".
// Good: every group goes on, and equals a read at its revision. CONTROL=1 sends the same changes as separate commits.
// Depends on timing.
const { E, log, connect, exact, ready, run, sleep, now } = require("../lib/harness");
const { node } = require("../lib/operator");
run(async () => {
  const N = E("N", 200000);
  const MIB = 40;
  const start = async (i, heap) => {
    process.env.ABREAST_JAVA_OPTS = `-Xmx${heap} -XX:ActiveProcessorCount=4`;
    const n = node(i, [0], undefined, ["--graph-mib", "1024"]);
    if (!(await ready(n))) throw Error(n.tail());
    return n;
  };
  const voter = await start(0, "1g");
  const replica = await start(1, "300m");
  const c = await connect(voter.port);
  const screen = await connect(replica.port);
  await c.load(N, (i) => ({
    put: ["Customer", i],
    set: { email: `customer${i}@example.com`, name: `name ${i}` },
  }));
  await c.load(200, (i) => ({
    put: ["Order", i],
    set: { customer: (i * 7919) % N, email: `customer${(i * 7919) % N}@example.com` },
  }));
  const groups = {};
  for (const [name, key] of [
    ["by email", "email: o.email"],
    ["by id", "id: o.customer"],
  ]) {
    const g = await screen.watch(
      `MATCH (o:Order) MATCH (c:Customer {${key}}) RETURN o.id, c.name`,
      {},
    ).ready;
    groups[name] = g;
    if (g.error) throw Error(g.error.message);
  }
  let last;
  for (let part = 0, text = "x".repeat(1000); part < MIB; part++) {
    last = await c.commit(
      Array.from({ length: 1020 }, (_, k) => ({ put: ["Note", part * 1020 + k], set: { text } })),
      E("CONTROL") ? {} : { stage: { name: "notes", part, last: part === MIB - 1 } },
    );
    if (last.op !== "committed") throw Error(JSON.stringify(last));
  }
  const all = Object.values(groups);
  for (const g of all) screen.send({ op: "sync", id: g.id, min: last.revision });
  for (
    const end = now() + 90000;
    now() < end && all.some((g) => g.revision < last.revision && !g.error);
  )
    await sleep(50);
  log(
    `the replica counts ${Object.entries(await replica.metrics()).find(([k]) => k.startsWith("resyncs"))?.[1]} groups started over`,
  );
  let bad = 0;
  for (const [name, g] of Object.entries(groups)) {
    if (g.error && g.error.code !== "too_expensive") throw Error(g.error.message);
    const good = !g.error && g.revision >= last.revision && (await exact(screen, g)) === true;
    log(
      `${name}:`,
      g.error
        ? `ended with ${g.error.code}, ${g.error.message}`
        : `at revision ${g.revision}, ${good ? "exact" : "wrong or stuck"}`,
    );
    bad += !good;
  }
  log(`${bad} of ${all.length} groups were lost`);
  return bad === 0;
});
