// A program saves the writer, the seq and the cluster of a commit, but no deadline, and crashes before it has noted the answer.
// Two days later it repeats the commit from a new client. The cluster has forgotten the writer by then.
// Good: it applies once. CONTROL=1 saves a deadline too. Needs gcc.
// Its scene depends on timing.
const { agingVoter, CONTROL, jsClient, log, read, run } = require("../lib");

run(async () => {
  const { voter, passHours } = await agingVoter();
  const { connect } = await jsClient();
  const first = connect(voter.url);
  await first.query({ reached: { query: "RETURN true" } });
  const saved = {
    writer: "till",
    seq: 1,
    cluster: first.cluster,
    deadline: CONTROL ? Date.now() + 20 * 3600_000 : undefined,
    do: [{ put: ["Account", 1], add: { paid: 1n } }],
  };
  await first.commit(saved);
  first.close();
  await passHours(48);

  const second = connect(voter.url);
  const outcome = await second.commit(saved).then(
    () => "committed",
    ({ code }) => code,
  );
  second.close();
  const [[times]] = (await read(voter, "MATCH (a:Account) RETURN a.paid")).rows;
  log({ outcome, times });
  return times === 1 && ["committed", "outcome_forgotten"].includes(outcome);
});
