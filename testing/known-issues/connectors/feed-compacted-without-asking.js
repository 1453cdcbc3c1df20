// As the manual advises, one replica keeps a long history for consumers that must survive outages. A consumer that names both nodes starts again from its saved place while that replica is
// paused for 6 s. The voter answers `compacted`, and the client counts the replica as asked when it dials it. So the feed ends with `compacted`, which tells the consumer to start
// from a new export, though the replica has every revision and was never asked. Good: the feed gives the revisions. CONTROL=1 leaves the pause out.
const { E, sleep, log, ready, connect, run } = require("../lib/harness");
const { node } = require("../lib/operator");
const { js, until } = require("../lib/clients");

run(async () => {
  const abreast = await js();
  const voter = node(0, [0], undefined, ["--history-seconds", "2"]);
  const replica = node(1, [0], undefined, ["--history-seconds", "3600"]);
  for (const n of [voter, replica]) if (!(await ready(n))) throw Error(n.tail());
  const c = await connect(voter.port);
  const put = (i) => c.must([{ put: ["Load", i] }]);
  const saved = (await put(0)).revision;
  let last;
  for (let i = 1; i <= 60; i++) {
    last = (await put(i)).revision;
    await sleep(100);
  }
  const follow = async () => {
    let reached = saved;
    let error;
    const client = abreast.connect([voter.url, replica.url]);
    client.changes(
      saved,
      (r) => {
        reached = r.revision;
      },
      (e) => (error = e),
    );
    await until(() => error || reached >= last, 30000);
    client.close();
    return error?.code ?? `reached ${reached} of ${last}`;
  };
  if (!E("CONTROL")) replica.p.kill("SIGSTOP");
  const outcomes = Promise.all([...Array(5)].map(follow));
  await sleep(6000);
  replica.p.kill("SIGCONT");
  log("5 consumers:", await outcomes);
  await ready(replica);
  log("the same place, once the replica runs:", await follow());
  const ended = (await outcomes).filter((one) => one === "compacted").length;
  log("feeds that ended with compacted, of 5:", ended);
  return !ended;
});
