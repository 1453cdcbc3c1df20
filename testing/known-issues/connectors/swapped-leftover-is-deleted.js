// A copy in steps is interrupted. A client deletes one of its vertices, and adds one of its own under that label.
// The count is as the copy left it, so the next attempt deletes the client's vertex with the rest.
// Good: the vertex stays, or the follower stops. CONTROL=1 deletes none.
// Its scene depends on timing.
const { CONTROL, follow, log, nodeAndPostgres, run } = require("../lib");

run(async () => {
  // The last row stops the copy, after some steps.
  const { pg, c } = await nodeAndPostgres(`CREATE TABLE scans (id int PRIMARY KEY, note text);
    INSERT INTO scans SELECT g, repeat('x', 1000) FROM generate_series(1, 5000) g;
    INSERT INTO scans VALUES (0, repeat('x', 17000000))`);
  const first = await follow(pg.url, ["--in-steps"]).settled();
  const has = async (id) => (await c.read(`MATCH (s:scans {id: ${id}}) RETURN s.id`)).length > 0;
  if (first.up || !(await has(1))) throw Error(`the copy did not stop partway: ${first.out}`);
  await c.must([{ put: ["scans", -1] }, ...(CONTROL ? [] : [{ delete: ["scans", 1] }])]);
  await pg.sql("DELETE FROM scans WHERE id = 0");
  const second = await follow(pg.url, ["--in-steps"]).settled();
  log(`the follower is ${second.state()}`);
  return has(-1);
});
