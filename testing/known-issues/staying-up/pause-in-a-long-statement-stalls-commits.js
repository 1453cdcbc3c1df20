// A lone voter is paused for 8 s (SIGSTOP, as by `docker pause` or a frozen machine) while it runs a long statement that reads the clock.
// The statement normally takes a fraction of a second. After the pause the node is ready and idle, but that statement, and the long statement
// of another connection, have no outcome for one and a half times as long as the pause, or for a multiple of that.
// Good: after the pause, both are answered within 5 s. PAUSE_S sets the length of the pause. With CONTROL=1 the statement does not read the clock.
// Depends on timing.
const fs = require("node:fs");
const { cluster, connect, CONTROL, log, now, run, setting, sleep } = require("../lib");

run(async () => {
  const [node] = await cluster({ java: "-Xmx1g -XX:ActiveProcessorCount=3" });
  const a = await connect();
  const b = await connect();
  const pause = setting("PAUSE_S", 8) * 1000;
  await a.load(18000, (i) => ({ put: ["Job", i], set: { note: `job number ${i}`, n: 0 } }));
  const statement = (value) => [
    {
      cypher: `MATCH (j:Job) WHERE toUpper(j.note) ENDS WITH '777' AND j.n >= 0 SET j.checked = ${value} RETURN count(j)`,
    },
  ];
  let seq = 0;
  const outcome = async (c, changes, codes = []) => {
    // It sends the commit again, as the clients do, until that has an outcome.
    for (
      const key = { writer: "w", seq: ++seq }, end = now() + 8 * pause + 20000;
      now() < end;
      await sleep(50)
    ) {
      const r = await c.commit(changes, key);
      if (r.op === "committed") break;
      if (!/unknown_outcome|unavailable|overloaded/.test(r.code)) throw Error(JSON.stringify(r));
      codes.push(r.code);
    }
    return now();
  };
  // The pause is aimed by the processor time that the threads which run statements have used.
  const tasks = `/proc/${node.p.pid}/task/`;
  const threads = fs.readdirSync(tasks).filter((t) => {
    try {
      return /^decider/.test(fs.readFileSync(`${tasks + t}/comm`, "utf8"));
    } catch {
      return false;
    }
  });
  const worked = () =>
    threads.reduce(
      (sum, t) => sum + parseInt(fs.readFileSync(`${tasks + t}/schedstat`, "utf8"), 10),
      0,
    );
  if (!threads.length) throw Error("the threads that run statements were not found");
  for (let round = 0; round < (CONTROL ? 3 : 7); round++) {
    let usual = Infinity;
    for (let i = 0; i < 2; i++) {
      const before = worked();
      await outcome(a, statement(1));
      await sleep(400);
      usual = Math.min(usual, worked() - before);
    }
    const codes = [];
    const before = worked();
    const own = outcome(a, statement(CONTROL ? 1 : "timestamp()"), codes);
    for (
      const end = now() + 1000;
      worked() - before < usual * [0.5, 0.35, 0.65][round % 3] && now() < end;
    );
    node.signal("SIGSTOP");
    await sleep(pause);
    node.signal("SIGCONT");
    const t = now();
    const took = (await Promise.all([own, outcome(b, statement(2), codes)])).map(
      (end) => (end - t) / 1000,
    );
    log(
      `after a pause of ${pause / 1000} s, the statement took ${took[0].toFixed(1)} s more, and another connection's took ${took[1].toFixed(1)} s; refusals on the way:`,
      codes,
    );
    if (Math.max(...took) > 5) return false;
    await sleep(400);
  }
  log("every commit was answered soon after each pause");
  return true;
});
