// Two nodes are behind one load balancer, with `--client-url`, and take 50 commits a second. A console watches a group whose first evaluation takes about a second and a half, and its node gets SIGTERM.
// The client knows no other address, so it opens no second connection and leaves at once. It is stale until the other node has evaluated its group.
// Good: it is stale for less than a third of that time. CONTROL=1 gives the other node an address of its own.
// Depends on timing.
const {
  clientAt,
  CONTROL,
  jsClient,
  log,
  mustBeReady,
  proxy,
  run,
  sleep,
  slowMembers,
  staleClock,
  startNode,
  until,
} = require("../lib");

run(async () => {
  const { connect } = await jsClient();
  const front = proxy();
  const args = ["--client-url", front.url];
  const stale = staleClock();
  const voter = startNode(0, [0], { args: CONTROL ? [] : args });
  const replica = startNode(1, [0], { args });
  await mustBeReady([voter, replica]);
  const admin = connect(voter.url, { followHints: false });
  const { members, ms } = await slowMembers(admin, 1200);
  front.to = replica.port;
  const client = await clientAt(front.url, (near) => connect(front.url, { near }));
  const group = client.watch(members, stale.onState);
  const writes = setInterval(
    () => admin.commit({ do: [{ put: ["Tick", 1], add: { n: 1 } }] }).catch(() => {}),
    20,
  );
  await group.sync();
  await sleep(5000);
  if (!group.state.live) throw Error("the group is stale before the test");
  // The balancer's health check takes a stopping node out.
  stale.ms = 0;
  front.to = voter.port;
  await replica.stop("SIGTERM");
  if (!(await until(() => client.node && group.state.live, 30000)))
    throw Error("the group did not come back");
  log(
    `the group's first evaluation takes ${Math.round(ms)} ms, and the console was stale for ${Math.round(stale.ms)} ms`,
  );
  clearInterval(writes);
  client.close();
  admin.close();
  return stale.ms < ms / 3;
});
