// A stage is to end after 60 s without a part. On a quiet cluster it never does if any recent commit had a writer, as all
// of the client libraries' have: the log's age then grows by at most a second an entry. So a last part that comes long
// after its sender gave the stage up for expired still applies all of it.
// Good: the late part gets `expired`. CONTROL=1 keeps the cluster busy with two commits a second.
const { run, cluster, connect, log, E, sleep } = require("../lib/harness");
run(async () => {
  await cluster({ java: "-Xmx256m -XX:ActiveProcessorCount=2", args: ["--graph-mib", "256"] });
  const c = await connect();
  await c.commit([{ put: ["Truck", 1] }], { writer: "w", seq: 1, stage: { name: "s", part: 0 } });
  for (let i = 0; i < 160; i++, await sleep(500)) if (E("CONTROL", 0)) await c.must([]);
  const late = await c.commit([{ put: ["Truck", 2] }], {
    writer: "w",
    seq: 2,
    stage: { name: "s", part: 1, last: true },
  });
  log({
    partAfter80Seconds: late.code ?? late.op,
    trucks: await c.read("MATCH (t:Truck) RETURN t.id"),
  });
  return late.code === "expired";
});
