// That build acknowledges three commits, the second under an `unchanged` guard, and is stopped with SIGTERM. This build
// opens its folder without a warning, decides the guard anew, drops the commit, and gives out revision 3 again.
// Good: all three are there, or the node refuses the folder. CONTROL=1 guards the commit with `some`.
// Not in CI: EARLIER_LAUNCHER must be the launcher of commit 0f39b6a, which also calls itself 0.3.0.
const { E, log, ready, connect, run, cp, nodes, PORT } = require("../lib/harness");
const { dir, at, node } = require("../lib/operator");
run(async () => {
  if (!process.env.EARLIER_LAUNCHER) throw Error("set EARLIER_LAUNCHER");
  const old = {
    url: `http://${at(0)}`,
    up: true,
    p: cp.spawn(
      process.env.EARLIER_LAUNCHER,
      ["node", "--data", `${dir()}/0`, "--listen", at(0), "--voters", at(0)],
      { stdio: "ignore" },
    ),
  };
  const gone = new Promise((r) =>
    old.p.on("exit", () => {
      old.up = false;
      r();
    }),
  );
  old.stop = (signal = "SIGKILL") => {
    if (old.up) old.p.kill(signal);
    return gone;
  };
  nodes.push(old);
  if (!(await ready(old))) throw Error("the earlier build did not start");
  const one = Buffer.alloc(8);
  one.writeDoubleBE(1);
  const digest = [...Buffer.from("[[d"), ...one, ...Buffer.from("]]")].reduce(
    (h, b) => BigInt.asUintN(64, (h ^ BigInt(b)) * 0x100000001b3n),
    0xcbf29ce484222325n,
  );
  const query = "MATCH (t:T {id: 1}) RETURN t.n";
  const c = await connect(PORT);
  await c.must([{ put: ["T", 1], set: { n: 1 } }]);
  const guarded = await c.commit([{ put: ["T", 2] }], {
    if: [
      E("CONTROL", 0)
        ? { some: query }
        : { unchanged: query, member: "m", digest: digest.toString(16).padStart(16, "0") },
    ],
  });
  if (guarded.op !== "committed") throw Error(JSON.stringify(guarded));
  await c.must([{ put: ["T", 3] }]);
  await old.stop("SIGTERM");
  const n = node(0, [0]);
  if (!(await ready(n, 20000))) {
    log(n.tail(1));
    return true;
  }
  const fresh = await connect(PORT);
  const rows = await fresh.read("MATCH (t:T) RETURN t.id");
  log("vertices:", rows, "next revision:", (await fresh.must([])).revision);
  log(`lost ${3 - rows.length} of 3 acknowledged commits`);
  return rows.length === 3;
});
