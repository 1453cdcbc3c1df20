// A console searches 3,000 rows with `r.s =~ $re`, and gives a malformed expression of 1,986 characters: a counted repeat, then many "[".
// It never compiles, so it is never cached, and for every row its price is worked out again by RegexShape's tokenizer, which is quadratic in unclosed "[" and is not charged.
// Good: the read ends within 30 s (L8, L9), and another client's small reads and pushes take under 2 s meanwhile. CONTROL=1 has {1} for {9}, so no shape is made.
// Depends on timing.
const A = require("../lib/tenants");
A.run(async () => {
  const [n] = await A.cluster();
  await A.define(n, { find: { query: "MATCH (r:R) WHERE r.s =~ $re RETURN r.id" } });
  const w = await A.connect(n, A.token("write"));
  await A.sleep(1000);
  await w.must([...Array(3000).keys()].map((i) => ({ put: ["R", i], set: { s: "abc" } })));
  await w.must([{ put: ["K", 1], set: { n: 0 } }]);
  const small = { m: { query: "MATCH (k:K {id: 1}) RETURN k.n" } };
  const g = await A.connect(n, A.token("read"));
  await g.ask({ op: "subscribe", members: small });
  const c = await A.connect(n, A.token("console", "ann"));
  const t0 = A.now();
  const wait = A.E("SECS", 30) * 1000;
  const cpu = n.cpu();
  let answer;
  let took;
  let read = 0;
  let push = 0;
  c.read("find", { re: (A.CONTROL ? "a,b{1}" : "a,b{9}") + "[".repeat(1980) }).then((r) => {
    answer = r.code ?? r;
    took = Math.round(A.now() - t0);
  });
  for (let i = 1; !answer && A.now() - t0 < wait; i++) {
    let t = A.now();
    await Promise.race([A.sleep(10000), w.ask({ op: "query", members: small })]);
    read = Math.max(read, A.now() - t);
    const pushed = new Promise((r) => (g.on = (m) => m.members?.m && r()));
    t = A.now();
    await w.must([{ put: ["K", 1], set: { n: i } }]);
    await Promise.race([A.sleep(10000), pushed]);
    push = Math.max(push, A.now() - t);
    await A.sleep(100);
  }
  A.log({
    answer: answer ?? "none",
    took,
    cpuSeconds: Math.round(n.cpu() - cpu),
    slowestOtherRead: Math.round(read),
    slowestPush: Math.round(push),
  });
  return !!answer && read < 2000 && push < 2000;
});
