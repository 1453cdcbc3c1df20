// Twelve nodes are behind a load balancer that takes them in turn, and a console's node gets SIGTERM. The client prepares its group at another node,
// but the balancer doesn't bring it to that node again. So the console is stale until a third has evaluated the group.
// Good: the client goes to the node that has its group ready. CONTROL=1 has three nodes.
// Depends on timing.
// Not in CI: it runs twelve nodes.
const {
  connect,
  CONTROL,
  jsClient,
  jvm,
  list,
  log,
  mustBeReady,
  proxy,
  run,
  sleep,
  startNode,
  until,
} = require("../lib");

const NODES = CONTROL ? 3 : 12;

async function hasPushed(n) {
  const { pushed_bytes_total: bytes } = await n.metrics();
  if (bytes === undefined) throw Error("the metric is missing");
  return bytes > 0;
}

run(async () => {
  const balancer = proxy();
  const settings = { java: jvm("256m", 2), args: ["--client-url", balancer.url] };
  const nodes = list(NODES, (i) => startNode(i, [0], settings));
  await mustBeReady(nodes);
  const stopping = nodes.pop();
  const writer = await connect();
  setInterval(() => writer.commit([{ put: ["Tick", 1], add: { n: 1 } }]), 50);

  balancer.to = stopping.port;
  const client = (await jsClient()).connect(balancer.url);
  await until(() => client.node, 60000, "the connection");
  const group = client.watch({ m: { query: "MATCH (t:Tick) RETURN t.n" } }, () => {});
  await until(() => group.state?.live, 60000, "the group to be live");
  await sleep(3000);

  let turn = 0;
  balancer.onDial = () => {
    balancer.to = nodes[turn++ % nodes.length].port;
  };
  balancer.onDial();
  await stopping.stop("SIGTERM");
  await until(() => client.node && group.state.live, 120000, "the group to come back");
  await sleep(3000);
  const evaluations = (await Promise.all(nodes.map(hasPushed))).filter(Boolean).length;
  log(`in ${turn - 1} dials, ${evaluations} further nodes evaluated the group`);
  if (evaluations === 0) throw Error("the group did not move");
  return evaluations === 1;
});
