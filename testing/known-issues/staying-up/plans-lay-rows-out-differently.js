// A group is ended with `internal` when its view stops sharing, if the query returns a property of a vertex that came out of a list.
// The plan that shares and the plan that doesn't then lay their rows out differently, and comparing the two results throws.
// Here a user watches the dearest items of the teams that they administer, and is made the admin of a second team.
// Good: the group goes on, and equals a read. CONTROL=1 passes the teams on without collecting and unwinding them.
const { E, log, cluster, connect, exact, run, sleep, now } = require("../lib/harness");
run(async () => {
  const [node] = await cluster({ java: "-Xmx512m -XX:ActiveProcessorCount=4" });
  const c = await connect();
  const join = (user, team) =>
    ["MEMBER", "ADMIN"].map((type) => ({ link: [["User", user], type, ["Team", team]] }));
  await c.load(3, (i) => ({ put: ["Team", i], set: { name: `team ${i}` } }));
  await c.load(60, (i) => [{ put: ["User", i] }, ...join(i, i % 3)]);
  await c.load(900, (i) => [
    { put: ["Item", i], set: { price: i } },
    { link: [["Item", i], "OF", ["Team", i % 3]] },
  ]);
  const g = await c.watch(
    `MATCH (u:User {id: $me})-[:MEMBER]->(team) ${E("CONTROL") ? "WITH u, team AS t" : "WITH u, collect(team) AS teams UNWIND teams AS t"}
    MATCH (u)-[:ADMIN]->(t)<-[:OF]-(i:Item) RETURN t.name, i.price ORDER BY i.price DESC LIMIT 3`,
    { me: 0 },
  ).ready;
  if (g.error) throw Error(g.error.message);
  const { revision } = await c.must(join(0, 1));
  for (const end = now() + 20000; now() < end && g.revision < revision && !g.error; )
    await sleep(10);
  log(
    "the group",
    g.error ? `was ended: ${g.error.code}, ${/java\.lang\..*/.exec(node.tail(30))?.[0]}` : g.rows.m,
  );
  log(`${g.error ? 1 : 0} of 1 groups was ended`);
  return !g.error && g.revision >= revision && (await exact(c, g)) === true;
});
