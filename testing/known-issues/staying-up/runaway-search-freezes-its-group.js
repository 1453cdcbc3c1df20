// One bulk write makes a watched search far too expensive. Since the node left the view to test that write, its second try may take
// 4,000 steps for each vertex of the label, so the group stands still for minutes and burns a core. 0.4.0 ends it in two seconds.
// Good: within WAIT seconds the group is ended or has caught up. CONTROL=1 sends the same changes in small commits.
// Depends on timing.
const S = require("../lib/stress");
S.run(async () => {
  const [node] = await S.start("1g");
  const c = await S.connect();
  const text = "the quick brown fox jumps over the lazy dog ".repeat(4);
  await c.load(1000000, (i) => ({ put: ["Load", i] }));
  const query = `MATCH (l:Load) WHERE l.note =~ $words
    RETURN sum(reduce(s = 0, x IN range(1, l.n) | s + x % 7))`;
  const g = await c.watch(query, { words: "(?i).*(urgent|late|order 1x).*" }).ready;
  await S.bystander();
  const [start, cpu] = [S.now(), node.cpu()];
  const load = (i) => ({ put: ["Load", i], set: { note: text + (i % 3 ? i : "late"), n: 100000 } });
  const step = S.E("CONTROL") ? 500 : 15000;
  for (let i = 0; i < 15000 && !g.error; i += step) {
    const { revision } = await c.must(S.list(step, (j) => load(i + j)));
    while (!g.error && g.revision < revision && S.now() - start < S.E("WAIT", 60) * 1000)
      await S.sleep(20);
  }
  S.log(
    `after ${Math.round((S.now() - start) / 1000)} s, and ${Math.round(node.cpu() - cpu)} s of CPU:`,
    g.error ?? { rows: g.rows.m, toldOfLagMs: g.lag },
  );
  return Boolean(g.error) || g.rows.m[0][0] > 0;
});
