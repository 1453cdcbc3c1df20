// A database that needs --in-steps: 1,100,000 orders, each with a foreign key to one of 1,000 customers. The first copy
// works. But a new copy begins by deleting the old vertices, tens of thousands in a step, and the step with the customers
// removes over 1,000,000 edges. So `--recopy --in-steps`, the remedy for every stop, fails with the advice to run
// `--recopy --in-steps`. It has dropped the slot by then, so every later start fails too, as after an interrupted first copy.
// Good: the new copy ends. In the control the foreign keys are NULL.
// Depends on timing.
const { run, setUp, follow, log, CONTROL } = require("../lib/postgres");
run(async () => {
  const { pg } = await setUp(
    `CREATE TABLE customers (id int PRIMARY KEY); INSERT INTO customers SELECT generate_series(0, 999);
    CREATE TABLE orders (id int PRIMARY KEY, customer_id int, note text);
    INSERT INTO orders SELECT i, ${CONTROL ? "NULL" : "i % 1000"}, repeat('x', 120) FROM generate_series(1, 1100000) i;
    ALTER TABLE orders ADD FOREIGN KEY (customer_id) REFERENCES customers`,
    { node: { java: "-Xmx2g -XX:ActiveProcessorCount=4", args: ["--graph-mib", "2048"] } },
  );
  let f = await follow(pg.url, ["--in-steps"]).ready(120000);
  for (const args of [["--recopy", "--in-steps"], ["--in-steps"], ["--recopy"]]) {
    await f.stop("SIGTERM");
    f = await follow(pg.url, args).settled(120000);
    log(`${args.join(" ")}: the follower is ${f.state()}`);
    if (f.up) break;
  }
  log(`a new copy could be made: ${f.up}`);
  return f.up;
});
