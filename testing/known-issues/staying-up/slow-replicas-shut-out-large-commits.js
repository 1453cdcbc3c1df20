// One voter with 512 MiB of heap, and two replicas whose way to it slows to 1 Mbit/s. Each replica is given a single commit of 11 MB, which is not sent again.
// The voter keeps room for both while they trickle in. It is idle, yet it refuses every commit of over 1 MiB from its own clients as `overloaded`, for 90 s.
// Good: a commit of 2 MB that is sent straight to the voter, again and again, commits within 40 s. CONTROL=1 leaves the links fast.
// Depends on timing.
const { connect, CONTROL, log, now, run, sleep, SLOW_FEED, smallNetwork } = require("../lib");

run(async () => {
  const net = await smallNetwork("512m", [0]);
  const [voter, ...replicas] = net.nodes;
  if (!CONTROL) net.set(["1>0", "2>0"], SLOW_FEED);
  const answers = [];
  for (const n of replicas)
    (await connect(n.port))
      .commit([{ put: ["Document", n.i], set: { text: "x".repeat(11e6) } }])
      .then((r) => answers.push(r.code ?? r.op));
  await sleep(3000);
  const c = await connect(voter.port);
  const start = now();
  let last;
  let tries = 0;
  do {
    last = await c.commit([{ put: ["Document", 0], set: { text: "y".repeat(2e6) } }]);
    tries++;
    await sleep(250);
  } while (last.op !== "committed" && now() - start < 40000);
  log(
    "The replicas answered",
    answers,
    `and the voter's answer to try ${tries}, after ${Math.round((now() - start) / 1000)} s, was`,
    last,
  );
  return last.op === "committed";
});
