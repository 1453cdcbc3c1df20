// A commit has returned 1.5 MB, and 10,000 resends of it are open at a node with a heap of 256 MiB. Nothing counts the results that wait to be sent.
// Good: the node runs. CONTROL=1 returns a short text.
// Depends on timing.
const {
  CONTROL,
  connect,
  fate,
  list,
  log,
  loneVoter,
  mustCommit,
  now,
  run,
  sleep,
} = require("../lib");

run(async () => {
  const n = await loneVoter("256m", { cores: 4 });
  await mustCommit(n, [{ put: ["Doc", 1], set: { text: "z".repeat(CONTROL ? 1 : 1500000) } }]);
  const changes = [{ cypher: "MATCH (d:Doc) RETURN d.text" }];
  const key = { writer: "w", seq: 1 };
  await mustCommit(n, changes, key);
  const end = now() + 40000;
  const goesOn = () => n.up && now() < end;
  const resend = async (c) => {
    while (goesOn() && !c.closed) if ((await c.commit(changes, key)).code) await sleep(100);
  };
  const client = async () => {
    while (goesOn()) {
      const c = await connect(n.port).catch(() => sleep(100));
      if (!c) continue;
      await Promise.race([sleep(25000), Promise.all(list(100, () => resend(c)))]);
      c.ws.terminate();
    }
  };
  await Promise.all(list(100, client));
  await sleep(500);
  log(`the node ${fate(n)}`);
  return n.up;
});
