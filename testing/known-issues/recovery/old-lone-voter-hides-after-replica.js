// A cluster grew from one voter to three, and the first was removed. Its machine is put back to a snapshot of when it was alone, and runs as a
// replica, which stores the cluster's epoch beside the old log. Started with its old --voters, it then leads alone at a higher epoch than the
// cluster's. A client that has seen the larger cluster has a commit acknowledged there, reads an older revision, and then refuses the real voters.
// Good: the client notices the old voter by its epoch, or that voter doesn't lead. CONTROL=1 leaves out the time as a replica.
const { run, log, E, sleep } = require("../lib/harness");
const { until, mustBeReady, leader, cli } = require("../lib/nodes");
const { js, proxy } = require("../lib/clients");
run(async () => {
  const { connect } = await js();
  const { a, b, c, putBack } = await require("../lib/grown")();
  const change = async (verb) => cli("voters", verb, a.name, "--url", (await leader([b, c])).url);
  await a.stop();
  await until(async () => (await change("remove")).rc === 0, 60000, "the removal");
  putBack();
  if (!E("CONTROL", 0)) {
    a.start([1, 2]);
    await mustBeReady([a]);
    await sleep(1500);
    await a.stop();
  }
  await mustBeReady([b, c]);

  const balancer = proxy(a.port + 90, b.port);
  const client = connect(balancer.url, { followHints: false, timeoutMs: 8000 });
  const moveTo = async (n) => {
    balancer.to = n.port;
    balancer.cut();
    await sleep(500);
  };
  const outcome = (call) =>
    call.then(
      (r) => r.revision,
      (e) => e.code,
    );
  const read = () => outcome(client.query({ m: { query: "MATCH (p:Payment) RETURN count(p)" } }));
  const seen = await read();
  if (typeof seen !== "number") throw Error(seen);
  a.start([0]);
  await until(() => a.ready(), 20000);
  await moveTo(a);
  const wrote = await outcome(client.commit({ do: [{ put: ["Payment", "after"] }] }));
  const stale = await read();
  await a.stop();
  await moveTo(b);
  const back = await read();
  client.close();
  log(`the client has read revision ${seen}. At the old voter, its commit gets:`, wrote);
  log("a fresh read there gets:", stale, "and one at a real voter afterwards:", back);
  return !(wrote <= seen) && !(stale < seen) && back >= seen;
});
