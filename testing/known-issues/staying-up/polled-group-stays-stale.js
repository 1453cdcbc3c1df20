// A page watches a group and also reads something every 300 ms. The cluster stalls for 2 s, so the group is told that it lags, and turns stale. The client ends a lag only at
// the group's own push or at an `alive`. With no commits there is no push, and the reads' answers keep the node from ever sending `alive`. So the group stays stale,
// "1,000 ms behind the cluster", for as long as nobody writes. Good: it is live again within 20 s of the stall. CONTROL=1 makes no reads.
// Depends on timing.
const { E, log, ready, run } = require("../lib/harness");
const { node } = require("../lib/operator");
const { js, until } = require("../lib/clients");

run(async () => {
  const { connect } = await js();
  const voter = node(0, [0]);
  const replica = node(1, [0]);
  for (const n of [voter, replica]) if (!(await ready(n))) throw Error(n.tail());
  const client = connect(replica.url, { followHints: false });
  const members = { m: { query: "MATCH (t:Truck) RETURN t.id" } };
  await client.commit({ do: [{ put: ["Truck", 17] }] });
  const group = client.watch(members, (s) =>
    log("state:", { revision: s.revision, live: s.live, why: s.staleReason }),
  );
  await group.sync();
  if (!E("CONTROL")) setInterval(() => client.query(members, { min: 0 }).catch(() => {}), 300);
  voter.p.kill("SIGSTOP");
  const lagged = await until(() => !group.state.live, 10000);
  voter.p.kill("SIGCONT");
  if (!lagged) throw Error("the group never lagged");
  const live = await until(() => group.state.live, 20000);
  const fresh = await client.query(members);
  log(
    `20 s later the cluster is at revision ${fresh.revision}, and the group at ${group.state.revision}`,
  );
  log("still stale:", +!live);
  return live;
});
