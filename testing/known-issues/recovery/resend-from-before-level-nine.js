// A voter and a replica of release 0.9.0 take a commit with a writer and a seq. The voter is lost, and this release recovers the replica's folder.
// Those files name no writer, so the commit applies a second time when it is sent again.
// Good: it applies once. CONTROL=1 runs this release from the start.
// Its scene depends on timing.
const {
  commit,
  CONTROL,
  log,
  mustBeReady,
  mustRun,
  read,
  recorded,
  release,
  run,
  startNode,
  unstartedNode,
  until,
} = require("../lib");

const pay = (n) =>
  commit(n, [{ put: ["Account", 1], add: { paid: 1 } }], { writer: "till", seq: 1 });
const paid = async (n) => (await read(n, "MATCH (a:Account) RETURN a.paid")).rows?.[0]?.[0];

async function loseTheVoter() {
  const launcher = CONTROL ? undefined : release("0.9.0");
  const [voter, replica] = [0, 1].map((i) => startNode(i, [0], { launcher }));
  await mustBeReady(voter, replica);
  await until(async () => !(await pay(voter)).code, 60000, "the commit");
  await until(() => paid(replica), 60000, "the replica");
  await replica.stop("SIGTERM");
  await voter.stop();
}

run(async () => {
  await (CONTROL ? loseTheVoter() : recorded("replica-of-0.9.0", [1], loseTheVoter));
  const replica = unstartedNode(1);

  await mustRun("recover", "--data", replica.data);
  await mustBeReady(replica.start([1]));
  await until(async () => (await pay(replica)).code !== "unavailable", 60000, "an outcome");
  const times = await until(() => paid(replica), 60000, "the account");
  log(`the commit applied ${times} times`);
  return times === 1;
});
