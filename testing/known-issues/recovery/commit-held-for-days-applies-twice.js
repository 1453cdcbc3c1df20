// A caller of the raw protocol gives a commit no deadline. It is held up on its way, and sent again with the same writer and seq.
// Two days later the first copy arrives.
// The cluster has forgotten the writer by then, so it applies that copy too. The script stands in for the proxy that held it.
// Good: it applies once. CONTROL=1 gives it the deadline that the clients would. Needs gcc.
// Its scene depends on timing.
const { agingVoter, commit, CONTROL, log, read, run, settle } = require("../lib");

const key = { writer: "till", seq: 1, ...(CONTROL && { deadline: Date.now() + 20 * 3600_000 }) };
const pay = (n) => settle(() => commit(n, [{ put: ["Account", 1], add: { paid: 1 } }], key));

run(async () => {
  const { voter, passHours } = await agingVoter();
  const resent = await pay(voter);
  if (resent.code) throw Error(JSON.stringify(resent));
  await passHours(48);

  log("the first copy got", await pay(voter));
  const [[times]] = (await read(voter, "MATCH (a:Account) RETURN a.paid")).rows;
  log(`the commit applied ${times} times`);
  return times === 1;
});
