// 500 consoles search the notes of 100 trucks. 400,000 old vertices are purged, and as many trucks come.
// The graph has not grown, so the searches are still taken for cheap. One commit of 60,000 notes has them all start over, and every group waits.
// Good: the first such commit takes at most three times as long as a second one, plus 5 s. CONTROL=1 leaves out the purge.
// Depends on timing.
const { E, log, cluster, connect, run, sleep, now } = require("../lib/harness");
run(async () => {
  const [n] = await cluster({ java: "-Xmx2g -XX:ActiveProcessorCount=3" });
  const T = E("T", 400000);
  const G = E("G", 500);
  const groups = [];
  const w = await connect();
  const truck = (i) => ({ put: ["Truck", i], set: { note: "ok" } });
  const reach = async (gs, min) => {
    const t0 = now();
    for (const g of gs) g.c.send({ op: "sync", id: g.id, min });
    while (!gs.every((g) => g.error || g.revision >= min) && now() - t0 < 90000) await sleep(5);
    return Math.round(now() - t0);
  };
  const open = async () => {
    for (let i = 0, c; i < G; i++) {
      if (i % 50 === 0) c = await connect();
      groups.push(
        await c.watch("MATCH (t:Truck) WHERE t.note CONTAINS $p RETURN t.id", { p: `x${i}y` })
          .ready,
      );
    }
  };
  await w.load(100, truck);
  await w.load(T, (i) => ({ put: ["Old", i] }));
  await open();
  if (!E("CONTROL")) await w.load(T, (i) => ({ delete: ["Old", i] }));
  for (let i = 0; i < T; i += 10000)
    await reach(
      groups.slice(0, 1),
      (await w.must([...Array(10000).keys()].map((j) => truck(i + j)))).revision,
    );
  if (groups.some((g) => g.error)) throw Error("a group failed before the trigger");
  const waits = [];
  for (let k = 0; k < 2; k++) {
    const cpu = n.cpu();
    const { revision } = await w.must(
      [...Array(E("N", 60000)).keys()].map((j) => ({
        put: ["Truck", j],
        set: { note: `s${k}` },
      })),
    );
    waits.push(await reach(groups, revision));
    log(
      `bulk write ${k}: all groups have it after ${waits[k]} ms, cpu ${Math.round(n.cpu() - cpu)} s, ended ${groups.filter((g) => g.error).length}`,
    );
  }
  return waits[0] < 3 * waits[1] + 5000 && !groups.some((g) => g.error);
});
