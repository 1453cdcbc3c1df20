// A commit with a writer and a seq is refused by its guard, which a later commit makes true. The voter is lost, and a replica's folder is recovered.
// No replica hears of a refusal, so a resend that doesn't name the cluster of its first attempt is decided again.
// Good: it does not apply. CONTROL=1 names that cluster.
// Its scene depends on timing.
const {
  commit,
  CONTROL,
  log,
  mustBeReady,
  mustCommit,
  mustRun,
  read,
  run,
  settle,
  startNode,
  until,
} = require("../lib");

run(async () => {
  const [voter, replica] = [0, 1].map((i) => startNode(i, [0]));
  await mustBeReady(voter, replica);
  const named = CONTROL ? { cluster: (await voter.status()).cluster } : {};
  const fields = { writer: "till", seq: 1, if: [{ exists: ["Account", 1] }], ...named };
  const pay = (n) => settle(() => commit(n, [{ put: ["Account", 1], add: { paid: 1 } }], fields));
  const first = await pay(voter);
  if (first.code !== "guard_failed") throw Error(JSON.stringify(first));
  await mustCommit(voter, [{ put: ["Account", 1] }]);
  const hasAccount = async () => (await read(replica, "MATCH (a:Account) RETURN 1")).rows?.length;
  await until(hasAccount, 60000, "the replica");
  await replica.stop("SIGTERM");
  await voter.stop();

  await mustRun("recover", "--data", replica.data);
  await mustBeReady(replica.start([1]));
  const second = await pay(replica);
  log("the resend got", second);
  return second.code === "outcome_forgotten";
});
