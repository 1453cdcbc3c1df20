// Nodes run with `--subject-connections 1`, and one of them gets SIGTERM. Each of its consoles opens a second connection to another node, to get its group ready there.
// That takes the subject's one place, so the console itself is then refused as `overloaded`, and is stale for over a second.
// Good: the median console is stale for under 800 ms. CONTROL=1 allows two connections.
// GROUPS_ONLY=1 limits groups instead: the only other node has room for all of the consoles' groups, but not for each one twice.
// Depends on timing.
const {
  clientAt,
  CONTROL,
  define,
  jsClient,
  log,
  mustBeReady,
  percentile,
  run,
  secured,
  setting,
  sleep,
  staleClock,
  startNode,
  token,
  until,
} = require("../lib");

run(async () => {
  const { connect } = await jsClient();
  const COUNT = 5;
  const room = CONTROL ? 2 : 1;
  const limit = setting("GROUPS_ONLY")
    ? ["--max-groups", `${COUNT * room}`]
    : ["--subject-connections", `${room}`];
  const voter = startNode(0, [0], secured(...limit));
  const replica = startNode(1, [0], secured(...limit));
  const consoles = [];
  await mustBeReady([voter, replica]);
  await define(voter, { me: { query: "RETURN $auth.sub" } });
  for (let i = 0; i < COUNT; i++) {
    const client = await clientAt(replica.url, (near) =>
      connect([voter.url, replica.url], {
        token: token("console", `user-${i}-${near}`),
        near: `${i}-${near}`,
      }),
    );
    const stale = staleClock();
    const group = client.watch({ me: { name: "me" } }, stale.onState);
    await group.sync();
    consoles.push({ client, group, stale });
  }
  await sleep(1000);
  await replica.stop("SIGTERM");
  if (
    !(await until(
      () => consoles.every(({ client, group }) => client.node === voter.url && group.state.live),
      30000,
    ))
  )
    throw Error("a console did not come back");
  const times = consoles.map((one) => Math.round(one.stale.ms));
  log(`the consoles were stale for ${times.join(", ")} ms`);
  return percentile(times, 0.5) < 800;
});
