// A long list compares both its ends with one key, which has a COUNT { }.
// Good: it is defined. CONTROL=1 names that key in a WITH.
const { CONTROL, define, log, loneVoter, run } = require("../lib");

run(async () => {
  const friends = "COUNT { (p)-[:KNOWS]->() }";
  const key = `[${CONTROL ? "friends" : friends}, p.id]`;
  const query = `MATCH (p:Person) WITH p, ${friends} AS friends
    WHERE ($after IS NULL OR sortsAfter(${key}, $after)) AND ($until IS NULL OR NOT sortsAfter(${key}, $until))
    RETURN friends, p.id AS id ORDER BY friends, id LIMIT $limit`;
  try {
    await define(await loneVoter("512m"), { people: { query, sees: "all" } });
    return true;
  } catch (refusal) {
    if (!refusal.message.includes("the same key")) throw refusal;
    log(refusal.message);
    return false;
  }
});
