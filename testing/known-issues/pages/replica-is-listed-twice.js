// While the leader changes, /v1/status can list one replica twice. An open node's page then keeps a second card for it, which stays "ready" when the replica dies.
// Good: no voter ever lists two replicas. CONTROL=1 stops no leader.
// Depends on timing.
const {
  cluster,
  CONTROL,
  jvm,
  leader,
  log,
  mustBeReady,
  run,
  sleep,
  startNode,
  until,
} = require("../lib");

run(async () => {
  const voters = await cluster({ voters: 3, java: jvm("512m", 2) });
  await mustBeReady(startNode(3, [0, 1, 2], { java: jvm("512m", 2) }));
  const listsTwo = async (n) => (await n.status())?.summary?.worst_replicas?.length > 1;
  const anyListsTwo = async () => (await Promise.all(voters.map(listsTwo))).includes(true);
  for (let round = 1; round <= 6; round++) {
    const first = await leader(voters);
    await sleep(2000);
    if (!CONTROL) await first.stop();
    if (await until(anyListsTwo, 4000)) {
      log(`the replica was listed twice in round ${round}`);
      return false;
    }
    if (!CONTROL) await mustBeReady(first.start());
  }
  return true;
});
