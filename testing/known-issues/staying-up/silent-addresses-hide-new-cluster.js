// A cluster's machines are lost, so that their addresses are silent (SIGSTOP here), and a new cluster takes its place. The client must end its group with wrong_cluster a little
// after its timeout. But `next()` prefers any address of one class (hints, or the caller's) that has not failed for 10 s, and silent ones take up to 10 s each, so one always
// qualifies, and the other class is never dialled again. The verdict needs both. Good: wrong_cluster within 60 s of its start. CONTROL=1 kills the nodes, so their ports refuse at once.
// The new cluster starts LATER=60 s after the loss. With LATER=0, 0.3.0's client is told after 28 s, and this one after 44 s or never.
// MODE=name (default): the client names a load balancer, which now leads to the new cluster. MODE=recover: it names three voters, has hints of three replicas, and one voter is recovered.
// Not in CI: it takes minutes.
const { E, sleep, log, ready, run, now, PORT, WebSocket } = require("../lib/harness");
const { node, cli } = require("../lib/operator");
const { js, until, proxy } = require("../lib/clients");
run(async () => {
  const { connect } = await js();
  const byName = E("MODE", "name") === "name";
  const all = [...Array(byName ? 3 : 3 + E("REPLICAS", 3)).keys()].map((i) => node(i, [0, 1, 2]));
  const [a] = all;
  for (const n of all) if (!(await ready(n))) throw Error(n.tail());
  await sleep(3000);
  const balancer = proxy(PORT + 27, a.port);
  let client;
  let ended;
  let t0;
  const dials = [];
  const openSocket = (url) => {
    if (t0) dials.push(`${Math.round((now() - t0) / 1000)}s:${(new URL(url).port - PORT) / 3}`);
    return new WebSocket(url);
  };
  const seeds = byName ? [balancer.url] : all.slice(0, 3).map((n) => n.url);
  for (let i = 0; i < 40 && (!client || seeds.includes(client.node)); i++) {
    client?.close();
    client = connect(seeds, { openSocket });
    await client.commit({ do: [{ put: ["Truck", 1] }] });
  }
  const group = client.watch(
    { m: { query: "MATCH (t:Truck) RETURN count(t)" } },
    () => {},
    (e) => (ended = e.code),
  );
  await group.sync();
  await sleep(1500);
  t0 = now();
  const lose = (n) => (E("CONTROL") ? n.stop() : n.p.kill("SIGSTOP"));
  let fresh = a;
  if (byName) {
    all.forEach(lose);
    await sleep(E("LATER", 60) * 1000);
    fresh = node(8, [8]);
    balancer.to = fresh.port;
  } else {
    all.slice(1).forEach(lose);
    await a.stop();
    const recovered = await cli("recover", "--data", a.data);
    if (recovered.rc) throw Error(recovered.text);
    a.start([0]);
  }
  if (!(await ready(fresh))) throw Error(fresh.tail());
  log(`the new cluster is ready after ${Math.round((now() - t0) / 1000)} s`);
  await until(() => ended, E("SECONDS", 60) * 1000);
  log("dials (time:node; 9 is the balancer):", dials.join(" "));
  log(`after ${Math.round((now() - t0) / 1000)} s:`, { ended: ended ?? null }, client.connection);
  return ended === "wrong_cluster";
});
