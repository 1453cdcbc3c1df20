// A reader asks for the jobs at a revision that has not come, and then replaces its token with a console's. It still gets the list.
// Right: the read is refused, as any other is. CONTROL=1 sends another query.
const { CONTROL, log, mustCommit, run, securedCluster, signIn, token, until } = require("../lib");

run(async () => {
  const [n] = await securedCluster();
  const { revision } = await mustCommit(n, [{ put: ["Note", 0] }]);
  const c = await signIn(n, "read", "ann");
  const answer = c.read(
    CONTROL ? "MATCH (v) RETURN v" : "SHOW JOBS",
    {},
    { min: revision + 20, wait_ms: 60000 },
  );
  await c.read("RETURN 1");
  c.ws.send(JSON.stringify({ op: "auth", token: token("console", "ann") }));
  await until(async () => (await c.read("RETURN 1")).code === "forbidden", 30000, "the new token");
  for (let id = 1; id <= 20; id++)
    await mustCommit(n, [{ put: ["Note", id] }], { jobs: [{ put: "later", token: "a7" }] });
  log(await answer);
  return !Array.isArray(await answer);
});
