// A console has one live group on a replica, which other consoles then fill (`--max-groups`: "Groups past this many are sent elsewhere"). It opens a second group. A client leaves
// a node that refuses a group only if that node serves none of its others, and tells nobody of a refusal that may pass. So the new group asks the full replica again for ever:
// no state, no error, the status `connected` and no cause, while the voter that the client also names has room. Good: within 40 s it has a state, or `onError` or the connection's
// cause says why not. CONTROL=1 closes the first group before.
const { E, log, ready, connect, run } = require("../lib/harness");
const { node } = require("../lib/operator");
const { js, until } = require("../lib/clients");

run(async () => {
  const abreast = await js();
  const voter = node(0, [0]);
  const replica = node(1, [0], undefined, ["--max-groups", "10"]);
  const members = { m: { query: "MATCH (t:Truck) RETURN count(t)" } };
  for (const n of [voter, replica]) if (!(await ready(n))) throw Error(n.tail());
  let client;
  for (let i = 0; i < 40 && client?.node !== replica.url; i++) {
    client?.close();
    client = abreast.connect([voter.url, replica.url]);
    await client.query(members);
  }
  const first = client.watch(members, () => {});
  await first.sync();
  if (E("CONTROL")) first.close();
  const others = await connect(replica.port);
  for (let i = 0; i < 20 && !(await others.watch("RETURN 1").ready).error; i++);
  const second = client.watch(
    members,
    () => {},
    () => {},
  );
  const told = await until(
    () => second.state || second.error || /overloaded/.test(client.connection.cause),
    40000,
  );
  await until(() => second.state, told ? 5000 : 0);
  log(
    "the second group:",
    { state: second.state?.revision ?? null, error: second.error?.code ?? null },
    "; the connection:",
    client.connection,
  );
  log("groups that wait in silence:", +!told);
  return told;
});
