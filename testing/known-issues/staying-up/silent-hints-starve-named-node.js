// A console names the voter, and was sent on to one of three replicas. An outage takes all of them: the replicas' machines stay silent (SIGSTOP), and the voter is back after 75 s.
// The client dials the address that it was given only when every hint has failed within 10 s. But its wait for a greeting grows to 10 s, so some hint always qualifies, and it never
// dials the healthy voter again. Good: the group is live within 45 s of the voter's return. CONTROL=1 kills the replicas, so that their ports refuse at once.
// Not in CI: it takes minutes.
const { E, sleep, log, ready, run, now, PORT, WebSocket, connect: raw } = require("../lib/harness");
const { node } = require("../lib/operator");
const { js, until } = require("../lib/clients");
run(async () => {
  const { connect } = await js();
  const all = [0, 1, 2, 3].map((i) => node(i, [0], undefined, i ? [] : ["--max-groups", "2"]));
  const [voter, ...replicas] = all;
  for (const n of all) if (!(await ready(n))) throw Error(n.tail());
  const other = await raw(voter.port);
  for (const _i of [1, 2]) await other.watch("RETURN 1").ready; // So the voter is full, and no hint names it.
  await sleep(4000);
  let client;
  let t0;
  const dials = [];
  const openSocket = (url) => {
    if (t0) dials.push(`${Math.round((now() - t0) / 1000)}s:${(new URL(url).port - PORT) / 3}`);
    return new WebSocket(url);
  };
  for (let i = 0; i < 40 && (!client || client.node === voter.url); i++) {
    client?.close();
    client = connect(voter.url, { openSocket });
    await client.commit({ do: [{ put: ["Truck", 1] }] });
  }
  const group = client.watch(
    { m: { query: "MATCH (t:Truck) RETURN count(t)" } },
    () => {},
    () => {},
  );
  await group.sync();
  await sleep(1500);
  t0 = now();
  for (const n of replicas) E("CONTROL") ? n.stop() : n.p.kill("SIGSTOP");
  await voter.stop("SIGTERM");
  await sleep(E("DOWN", 75) * 1000);
  voter.start();
  if (!(await ready(voter))) throw Error(voter.tail());
  const live = await until(() => group.state.live, 45000);
  log("dials (time:node; 0 is the voter):", dials.join(" "));
  log(`after ${Math.round((now() - t0) / 1000)} s:`, { live }, client.connection);
  log(
    "a new client:",
    (await connect(voter.url).commit({ do: [{ put: ["Truck", 2] }] })).revision
      ? "commits"
      : "fails",
  );
  return live;
});
