// Ten users of one team watch the number of jobs, whose policy follows edges from the user.
// Good: they share one view of the jobs. CONTROL=1 writes the policy as a list of keys.
const { CONTROL, define, http, list, log, run, securedCluster, signIn } = require("../lib");

const USERS = list(10, (i) => `user-${i}`);
const JOBS = 20_000;

run(async () => {
  const [node] = await securedCluster();
  const backEnd = await signIn(node, "write");
  const team = ["Team", 1];
  await backEnd.must([
    { put: team },
    ...USERS.flatMap((id) => [{ put: ["User", id] }, { link: [["User", id], "IN", team] }]),
  ]);
  await backEnd.load(JOBS, (id) => [
    { put: ["Job", id], set: { team: 1, hours: 1 } },
    { link: [["Job", id], "OF", team] },
  ]);
  const teams = "(:User {id: $auth.sub})-[:IN]->(t:Team)";
  await define(node, {
    jobs: {
      label: "Job",
      visible: CONTROL ? `this.team IN [${teams} | t.id]` : `EXISTS { ${teams}<-[:OF]-(this) }`,
    },
    total: { query: "MATCH (j:Job) RETURN sum(j.hours)" },
  });
  for (const id of USERS) {
    const group = await (await signIn(node, "console", id)).watchNamed("total").ready;
    if (group.rows?.m[0][0] !== JOBS) throw Error(JSON.stringify(group));
  }
  const large = (await http(node, "/v1/views")).views.filter(({ work }) => work >= JOBS).length;
  log(`${large} views went through the jobs`);
  return large <= 1;
});
