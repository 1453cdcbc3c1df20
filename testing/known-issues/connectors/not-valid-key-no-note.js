// A foreign key that was added NOT VALID, or that is declared on the partitions, gives no edge, and no note says so.
// Good: there is an edge, or a line that names the table. The control has a valid key on the table itself.
const { run, setUp, follow, log, CONTROL } = require("../lib/postgres");
run(async () => {
  const { pg, c } =
    await setUp(`CREATE TABLE depots (id int PRIMARY KEY); INSERT INTO depots VALUES (1);
    CREATE TABLE trucks (id int PRIMARY KEY, depot_id int); ALTER TABLE trucks ADD FOREIGN KEY (depot_id) REFERENCES depots ${CONTROL ? "" : "NOT VALID"};
    CREATE TABLE trips (id int PRIMARY KEY, depot_id int) PARTITION BY RANGE (id); CREATE TABLE rest PARTITION OF trips DEFAULT;
    ALTER TABLE ${CONTROL ? "trips" : "rest"} ADD FOREIGN KEY (depot_id) REFERENCES depots; INSERT INTO trucks VALUES (1, 1); INSERT INTO trips VALUES (1, 1)`);
  const f = await follow(pg.url).ready();
  const silent = [];
  for (const t of ["trucks", "trips"])
    if (!(await c.read(`MATCH (:${t})-[e]->() RETURN e`)).length && !f.out.includes(t))
      silent.push(t);
  log(f.out.trim());
  log("tables whose foreign key has neither an edge nor a note:", silent);
  return !silent.length;
});
