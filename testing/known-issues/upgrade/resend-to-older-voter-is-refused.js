// During an upgrade from 0.8.0, the leader runs this release. It applies a statement with search(), though the level has not risen.
// The same commit, resent with its writer and seq to the voter that still runs 0.8.0, gets `bad_query`, which tells its sender that it never applied.
// Good: the resend gets the first outcome, or the first attempt is refused too. CONTROL=1 uses CONTAINS in place of search().
// Depends on timing.
const {
  commit,
  CONTROL,
  leader,
  log,
  mustBeReady,
  mustCommit,
  read,
  release,
  run,
  startNode,
  upgradeInTurn,
} = require("../lib");

run(async () => {
  const voters = [0, 1, 2].map((i) => startNode(i, [0, 1, 2], { launcher: release("0.8.0") }));
  const [a, b, old] = voters;
  await mustBeReady(voters);
  await mustCommit(a, [{ put: ["Account", 1], set: { name: "Zora Ulm", cents: 0 } }]);
  await upgradeInTurn(voters, 2);
  if ((await leader(voters)) === old) {
    await old.stop("SIGTERM");
    await leader([a, b]);
    old.start();
    await mustBeReady(voters);
  }
  const key = { writer: "payments", seq: 1 };
  const payment = [
    {
      cypher: `MATCH (a:Account) WHERE ${CONTROL ? "a.name CONTAINS 'Ulm'" : "search(a.name, 'ulm')"} SET a.cents = a.cents + 500`,
    },
  ];
  const first = await commit(a, payment, key);
  const again = await commit(old, payment, key);
  const [[cents]] = (await read(old, "MATCH (a:Account) RETURN a.cents")).rows;
  log(
    "the first attempt got",
    first,
    "and the resend",
    again,
    `and the account has ${cents} cents`,
  );
  return first.code ? cents === 0 : again.revision === first.revision;
});
