// After a restore, one replica of the old cluster is still running. It has found the new cluster, says so, and refuses every request. But it still greets with the old
// cluster's id, and a client keeps for good to the first id that it hears. So a new client, which holds nothing of the old history and names both nodes, is caught half the time:
// it turns the healthy voter away as `wrong_cluster`, and does so even after the replica has been wiped. Good: every new client commits. CONTROL=1 wipes the replica first.
const { E, sleep, log, ready, connect, run, fs } = require("../lib/harness");
const { node, cli, dir } = require("../lib/operator");
const { js } = require("../lib/clients");

run(async () => {
  const abreast = await js();
  const old = node(0, [0]);
  const replica = node(1, [0]);
  const must = async (...args) => {
    const r = await cli(...args);
    if (r.rc) throw Error(r.text);
  };
  for (const n of [old, replica]) if (!(await ready(n))) throw Error(n.tail());
  await (await connect(old.port)).must([{ put: ["Truck", 17] }]);
  await must("backup", "--url", old.url, `${dir()}/backup`);
  await old.stop();
  await must("restore", "--data", `${dir()}/restored`, `${dir()}/backup`);
  const voter = node(0, [0], `${dir()}/restored`);
  if (!(await ready(voter))) throw Error(voter.tail());
  const wipe = async () => {
    await replica.stop();
    fs.rmSync(replica.data, { recursive: true });
    if (!(await ready(replica.start()))) throw Error(replica.tail());
  };
  await sleep(5000);
  log("the replica says:", (await replica.status())?.waiting_for ?? replica.tail(1));
  if (E("CONTROL")) await wipe();
  const clients = [...Array(20)].map(() =>
    abreast.connect([voter.url, replica.url], { timeoutMs: 15000 }),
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
  const first = await commit();
  log("20 new clients commit:", first);
  await wipe();
  const second = await commit();
  log("the replica is wiped and has joined the new cluster; the same clients commit:", second);
  const caught = 20 - Math.min(first.committed ?? 0, second.committed ?? 0);
  log("new clients that could not commit, of 20:", caught);
  return !caught;
});
