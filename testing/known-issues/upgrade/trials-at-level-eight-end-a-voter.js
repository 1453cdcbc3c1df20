// One voter of three has been upgraded from 0.9.0, so the feature level is 8. Unique constraints on `Sold` are on trial, since each request for one
// got `overloaded`. A commit gives that label to vertices of 3,000 first labels, and each pair of a trial and a first label takes an index.
// Good: the upgraded voter, with a heap of 128 MiB, stays up. CONTROL=1 gives them another label.
// Depends on timing.
// Not in CI: it needs release 0.9.0.
const {
  codeOf,
  commit,
  connect,
  CONTROL,
  fate,
  halfUpgraded,
  jvm,
  list,
  log,
  mustCommit,
  run,
  serves,
  sleep,
  until,
  upgradeInTurn,
} = require("../lib");

const TRIALS = 60;
const FIRST_LABELS = 3000;

/** A commit that follows on the same connection makes the node give up a CREATE CONSTRAINT. Its trial stays for ten minutes. */
async function leaveOnTrial(c, k) {
  for (let tries = 0; tries < 300; tries++) {
    const [answer] = await Promise.all([
      c.commit([{ cypher: `CREATE CONSTRAINT c${k} FOR (x:Sold) REQUIRE x.p${k} IS UNIQUE` }]),
      sleep(0).then(() => c.commit([{ put: ["Truck", 1] }])),
    ]);
    if (answer.code === "overloaded") return;
    if (answer.code) throw Error(JSON.stringify(answer));
    await c.must([{ cypher: `DROP CONSTRAINT c${k}` }]);
  }
  throw Error("no CREATE CONSTRAINT got overloaded");
}

run(async () => {
  const voters = await halfUpgraded({
    version: "0.9.0",
    level: 8,
    upgraded: 0,
    java: jvm("2g"),
    args: ["--graph-mib", "4000"],
  });
  const [small] = voters;
  small.java = jvm("128m");
  await upgradeInTurn(voters, 1);
  const parts = (more) => list(FIRST_LABELS, (i) => ({ put: [`Kind${i}`, 0], ...more }));
  await mustCommit(small, parts());
  const c = await connect();
  for (let k = 0; k < TRIALS; k++) await leaveOnTrial(c, k);

  const answer = await commit(small, parts({ add_labels: [CONTROL ? "Kept" : "Sold"] }));
  await until(() => !small.up || serves(small), 120000, "the voter to exit or to serve");
  log(`the commit got ${codeOf(answer)}, and the voter ${fate(small)}`);
  return small.up;
});
