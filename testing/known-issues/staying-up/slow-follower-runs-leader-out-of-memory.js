// Three voters with 256 MiB of heap. Clients of a follower send 500 short statements a second, each of which counts a visit and returns a text of 15 kB.
// The way from the leader to that follower's feed link then slows to 1 Mbit/s. The leader queues every outcome for it, until it can get no buffer and exits.
// Good: the leader stays up, whatever the follower's clients are told. CONTROL=1 leaves the link fast.
// Depends on timing.
// Not in CI: it takes a minute or more.
const {
  codeOf,
  connect,
  CONTROL,
  fate,
  leader,
  log,
  now,
  run,
  sleep,
  SLOW_FEED,
  smallNetwork,
  tally,
} = require("../lib");

run(async () => {
  const net = await smallNetwork("256m", [0, 1, 2]);
  const all = net.nodes;
  const first = await leader(all);
  const follower = all.find((n) => n !== first);
  const clients = [];
  const answers = [];
  for (let k = 0; k < 50; k++) clients.push(await connect(follower.port));
  await clients[0].must([{ put: ["Page", 1], set: { text: "x".repeat(15000) } }]);
  if (!CONTROL) net.set([`${first.i}>${follower.i}`], SLOW_FEED);
  const cypher =
    "MATCH (p:Page {id: 1}) MERGE (v:Visitor {id: $id}) SET v.visits = coalesce(v.visits, 0) + 1 RETURN p.text";
  const start = now();
  for (let sent = 0; all.every((n) => n.up) && now() - start < 75000; await sleep(20))
    for (; sent < ((now() - start) * 500) / 1000; sent++)
      clients[sent % 50]
        .commit([{ cypher, params: { id: sent % 1000 } }])
        .then((answer) => answers.push(codeOf(answer)));
  log({ answers: tally(answers), leader: fate(first), follower: fate(follower) });
  return all.every((n) => n.up);
});
