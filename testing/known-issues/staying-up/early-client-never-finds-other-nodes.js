// After a power cut, one of three voters and a program that names it come back a few seconds before the other two. A client hears of other nodes only in a greeting
// or a refusal, and a node with no news from a leader names none. Nothing tells the client later. So when that voter is killed, long after all three are ready, the client
// tries its one address for ever: its commits fail and its groups stay stale, while the other two voters serve. Good: every client moves to another voter.
// CONTROL=1 starts the clients once all three are ready.
const { E, sleep, log, ready, run } = require("../lib/harness");
const { node } = require("../lib/operator");
const { js, until } = require("../lib/clients");

run(async () => {
  const { connect } = await js();
  const voters = [0, 1, 2].map((i) => node(i, [0, 1, 2]));
  const all = async () => {
    for (const n of voters) if (!(await ready(n))) throw Error(n.tail());
  };
  const start = () => [...Array(10)].map(() => connect(voters[0].url, { timeoutMs: 20000 }));
  await all();
  await Promise.all(voters.map((n) => n.stop()));
  voters[0].start();
  let clients = E("CONTROL") ? [] : start();
  await until(() => clients.every((c) => c.node), 20000);
  await sleep(2000);
  voters[1].start();
  voters[2].start();
  await all();
  await sleep(10000);
  if (E("CONTROL")) clients = start();
  const groups = clients.map((c) =>
    c.watch({ m: { query: "MATCH (l:Load) RETURN count(l)" } }, () => {}),
  );
  const commit = async () => {
    const outcomes = {};
    for (const o of await Promise.all(
      clients.map((c, i) =>
        c.commit({ do: [{ put: ["Load", i] }] }).then(
          () => "committed",
          (e) => e.code,
        ),
      ),
    ))
      outcomes[o] = (outcomes[o] ?? 0) + 1;
    return outcomes;
  };
  log("all voters have been ready for 10 s; 10 clients commit:", await commit());
  await Promise.all(groups.map((g) => g.sync()));
  await voters[0].stop();
  const after = await commit();
  await sleep(3000);
  log(
    "the named voter is killed; they commit:",
    after,
    "; live groups:",
    groups.filter((g) => g.state.live).length,
    "; the other voters are ready:",
    await ready(voters[1], 1000),
    await ready(voters[2], 1000),
    "; one client:",
    clients[0].connection,
  );
  const stuck = 10 - (after.committed ?? 0);
  log("clients that never moved, of 10:", stuck);
  return !stuck;
});
