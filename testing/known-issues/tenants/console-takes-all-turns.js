// Two things that all clients share go to whoever asks at the right moment, and no subject has a share of them.
// PART=log (the default): one console keeps calling a named write that reads its 20,000 loads, within its 8 commits in flight. It takes the log's time
//   for Cypher, and another tenant's write of 800 loads waits for seconds, or gets "overloaded".
// PART=upload: 100 connections of one console each begin a request of 200 KB and stall, and come back when they are closed. They take every
//   turn to be read, and another tenant's write of 200 KB gets no answer.
// Good: that subject counts as one client, and the other tenant's writes all commit, in under 2 s on average (15 s for an upload).
// CONTROL=1: the first console calls twice a second, or its requests are whole.
// Depends on timing.
const A = require("../lib/tenants");
A.run(async () => {
  const [node] = await A.cluster();
  const isLog = A.E("PART", "log") === "log";
  const list = (n, f) => Array.from({ length: n }, (_, i) => f(i));
  await A.define(node, {
    flag: {
      console: true,
      do: [
        { cypher: "MATCH (l:Load {carrier: $auth.carrier}) WHERE l.due < $now SET l.late = true" },
      ],
    },
    note: {
      console: true,
      do: [{ cypher: "MERGE (n:Note {id: $auth.sub}) SET n.size = size($text)" }],
    },
  });
  await (await A.connect(node, A.token("write"))).must(
    list(20800, (i) => ({
      put: ["Load", i],
      set: { carrier: i < 800 ? "acme" : "bolt", due: 100 + i },
    })),
  );
  const bob = await A.connect(node, A.token("console", "bob", { carrier: "acme" }));
  const annToken = A.token("console", "ann", { carrier: "bolt" });
  const text = "x".repeat(200000);
  await bob.call("flag", { now: 1 });
  const end = A.now() + 45000;
  const outcomes = [];
  const ms = [];
  let seq = 0;
  if (isLog) {
    const ann = await A.connect(node, annToken);
    list(A.CONTROL ? 1 : 50, async () => {
      for (; A.now() < end; await A.sleep(A.CONTROL ? 500 : 0))
        await ann.call("flag", { now: 1 }, { writer: "page", seq: ++seq });
    });
  } else
    list(100, async () => {
      while (A.now() < end) {
        const ann = await A.connect(node, annToken);
        A.CONTROL ? ann.call("note", { text }) : ann.ws.send(text, { fin: false });
        await new Promise((r) => ann.ws.on("close", r));
      }
    });
  for (await A.sleep(2000); A.now() < end; await A.sleep(100)) {
    const t = A.now();
    const r = await Promise.race([
      isLog ? bob.call("flag", { now: 1 }) : bob.call("note", { text }),
      A.sleep(40000).then(() => ({ code: "no answer in 40 s" })),
    ]);
    outcomes.push(r.code ?? r.op);
    ms.push(A.now() - t);
  }
  const mean = Math.round(ms.reduce((a, b) => a + b) / ms.length);
  A.log({ otherTenant: A.count(outcomes), meanMs: mean });
  return outcomes.every((o) => o === "committed") && mean < (isLog ? 2000 : 15000);
});
