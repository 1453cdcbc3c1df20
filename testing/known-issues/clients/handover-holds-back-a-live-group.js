// A console with a live group has just opened panels that take about two seconds, when its node gets SIGTERM. The handover works: the group is ready on the other node,
// and the client itself asks the old node to close. But it then takes that close for a node that its modify may have killed, and keeps the whole group from the
// new node for 10 s, stale, though the old members have just run there. A stopping node should keep each console live until another has its groups.
// Good: the group is stale for under 5 s. CONTROL=1 sends SIGTERM once the panels have their rows.
// Depends on timing.
const {
  clientAt,
  CONTROL,
  jsClient,
  log,
  mustBeReady,
  run,
  sleep,
  slowMembers,
  staleClock,
  startNode,
  until,
} = require("../lib");

run(async () => {
  const { connect } = await jsClient();
  const voter = startNode(0, [0]);
  const replica = startNode(1, [0]);
  const stale = staleClock();
  await mustBeReady([voter, replica]);
  const client = await clientAt(replica.url, (near) => connect([voter.url, replica.url], { near }));
  const { members } = await slowMembers(client, 2000);
  const group = client.watch(
    { fleet: { query: "MATCH (t:Truck) RETURN count(t)" } },
    stale.onState,
  );
  await group.sync();
  const opened = group.modify({ set: members });
  await (CONTROL ? opened : sleep(550));
  await replica.stop("SIGTERM");
  if (!(await until(() => client.node === voter.url && group.state.live, 30000)))
    throw Error("the group did not come back");
  await opened;
  log(`the group was stale for ${Math.round(stale.ms)} ms`);
  client.close();
  return stale.ms < 5000;
});
