// A legal request of 10 MB ends the node that takes it with OutOfMemoryError. Each of add_labels and remove_labels is
// encoded as a name that repeats the vertex's first label, so a long first label makes the commit 40 times its request,
// and nothing charges for that or limits it.
// Good: it is applied or refused, and the node goes on. CONTROL=1 has a short first label and a tenth of the labels.
const { run, cluster, connect, log, E, sleep } = require("../lib/harness");
run(async () => {
  const [node] = await cluster({
    java: "-Xmx1g -XX:ActiveProcessorCount=4",
    args: ["--graph-mib", "256"],
  });
  const c = await connect();
  const labels = [...Array(E("CONTROL", 0) ? 150000 : 1500000).keys()].map((i) => i.toString(36));
  const answer = await c.commit([
    { put: ["L".repeat(E("CONTROL", 0) ? 1 : 250), 1], remove_labels: labels },
  ]);
  await sleep(3000);
  log({
    answer: answer.code ?? answer.op,
    nodeIsUp: node.up,
    said: node.up ? undefined : node.tail(1),
  });
  return node.up;
});
