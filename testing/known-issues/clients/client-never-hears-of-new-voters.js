// A client stays connected to one of three voters while an operator replaces the other two at new addresses, as the manual says. Its own node then gets SIGTERM.
// The cluster goes on, but the client was never told of the new nodes, not even by `stopping`. It dials the three old addresses for as long as its node is away.
// Good: its group is live again within 20 s. CONTROL=1 leaves the voters as they are.
// Depends on timing.
// Not in CI: it takes a minute or more.
const {
  addVoter,
  connect,
  CONTROL,
  jsClient,
  log,
  mustBeReady,
  removeVoter,
  run,
  sleep,
  startNode,
  until,
} = require("../lib");

run(async () => {
  const abreast = await jsClient();
  const first = [0, 1, 2].map((i) => startNode(i, [0, 1, 2]));
  await mustBeReady(first);
  await sleep(2000);
  const client = abreast.connect(first.map((n) => n.url));
  const group = client.watch({ m: { query: "MATCH (t:Truck) RETURN count(t)" } }, () => {});
  await group.sync();
  const home = first.find((n) => n.url === client.node);
  let voters = first;
  let moves = 0;
  client.onConnection(() => moves++);
  for (const old of CONTROL ? [] : first.filter((n) => n !== home)) {
    const kept = voters.filter((n) => n !== old);
    const next = startNode(old.i + 3, [...kept.map((n) => n.i), old.i + 3]);

    await addVoter(next, home);
    await mustBeReady(next);
    await removeVoter(old, home);
    await old.stop("SIGTERM");
    voters = [...kept, next];
  }
  await sleep(15000);
  if (moves > 0)
    throw Error("the client reconnected during the replacement, and so heard of other nodes");
  await home.stop("SIGTERM");
  const other = await connect(voters.find((n) => n !== home).port);
  if (
    !(await until(
      async () => (await other.commit([{ put: ["Truck", 1] }])).op === "committed",
      15000,
    ))
  )
    throw Error("the cluster is down");
  const isBack = await until(
    () => group.state.live && group.state.members.m.rows[0][0] === 1,
    20000,
  );
  const { status, cause } = client.connection;
  client.close();
  log(
    isBack
      ? "the client found another node"
      : `the cluster commits, but 20 s later the client is still ${status}: ${cause}`,
  );
  return isBack;
});
