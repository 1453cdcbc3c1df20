// A commit that uses a name applies, its answer is lost, and new definitions are stored before it is sent again with the same writer and seq.
// The retry is then refused for good (bad_request, bad_query or seq_reused), so its writer is told that a commit which applied has failed.
// Good: every retry gets its first outcome. CONTROL=1 stores new definitions that leave the names in use alone.
// Given JS_CLIENT_FOLDER, it also shows the JavaScript client giving such a commit up at once, as unknown_outcome, after a dropped connection.
const { cluster, connect, run, sleep, log, E, PORT, cleanups, path } = require("../lib/harness");
const net = require("node:net");
const add = (amount) => ({
  do: [{ cypher: `MERGE (a:Account {id: $id}) SET a.paid = coalesce(a.paid, 0) + ${amount}` }],
});
const OLD = {
  pay: add("$amount"),
  open: { query: "MATCH (a:Account {id: $id}) WHERE a.closed RETURN a.id" },
};
const CASES = [
  [
    "the write gains a parameter",
    (id) => ({ name: "pay", params: { id, amount: 10 } }),
    { pay: add("$amount * $rate") },
  ],
  [
    "the write is renamed",
    (id) => ({ name: "pay", params: { id, amount: 10 } }),
    { pay: null, pay2: add("$amount") },
  ],
  [
    "a guard's named query is reworded",
    (id) => ({
      if: [{ none: { name: "open" }, params: { id } }],
      do: [{ put: ["Account", id], add: { paid: 10 } }],
    }),
    { open: { query: "MATCH (a:Account {id: $id}) WHERE a.closed OR a.frozen RETURN a.id" } },
  ],
];
run(async () => {
  const ns = await cluster({ voters: 3, java: "-Xmx512m" });
  const [a, b] = [await connect(ns[0].port), await connect(ns[1].port)];
  let wrong = 0;
  let tried = 0;
  const define = async (d) => {
    const r = await fetch(`${ns[2].url}/v1/definitions`, {
      method: "POST",
      body: JSON.stringify(d),
    });
    if (!r.ok) throw Error(await r.text());
    await a.read("RETURN 1");
  };
  const change = (d) => define(E("CONTROL", 0) ? { other: { query: `RETURN ${tried}` } } : d);
  const paid = (id) => a.read("MATCH (a:Account {id: $id}) RETURN a.paid", { id });
  for (const [what, body, next] of CASES) {
    await define(OLD);
    const m = { op: "commit", writer: "w", seq: ++tried, ...body(`raw${tried}`) };
    const first = await a.ask(m);
    if (first.code) throw Error(first.message);
    await change(next);
    let again;
    do again = await b.ask(m);
    while (again.code === "behind");
    if (again.revision !== first.revision || again.code) wrong++;
    log(`${what}: first committed at ${first.revision}, the retry got`, again);
  }
  if (process.argv[4]) {
    const { connect: open } = await import(
      require("node:url").pathToFileURL(path.resolve(process.argv[4], "src/node.js"))
    );
    const sockets = new Set();
    let mute = false;
    const proxy = net
      .createServer((x) => {
        const y = net.connect(ns[0].port, "127.0.0.1");
        for (const s of [x, y]) {
          sockets.add(s);
          s.on("error", () => {});
          s.on("close", () => {
            x.destroy();
            y.destroy();
          });
        }
        x.pipe(y);
        y.on("data", (d) => mute || x.write(d));
      })
      .listen(PORT + 9, "127.0.0.1");
    const client = open(`http://127.0.0.1:${PORT + 9}`, { followHints: false });
    cleanups.push(() => {
      client.close();
      proxy.close();
    });
    for (const [what, body, next] of CASES) {
      await define(OLD);
      await client.commit({ do: [] });
      const id = `js${++tried}`;
      mute = true;
      const told = client.commit(body(id)).then(
        () => "committed",
        (e) => e.code,
      );
      while (!(await paid(id)).length) await sleep(20);
      await change(next);
      for (const s of sockets) s.destroy();
      mute = false;
      if ((await told) !== "committed") wrong++;
      log(`${what}: the client says ${await told}, and the account has`, await paid(id));
    }
  }
  log(`${wrong} of ${tried} retries of commits that applied did not get the first outcome`);
  return !wrong;
});
