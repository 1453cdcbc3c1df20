// A mistaken query fails on every row with a message that quotes the row's value: datetime() of '2027-01-15 08:00:00',
// with a space for the T. Each distinct error is kept, at about 300 bytes, and none is counted as memory.
// A few such watched queries run the node out of heap, while view_bytes stays near 0.
// Good: each member shows query_failed (or the group ends with too_expensive), and the node goes on.
// CONTROL=1 stores the same bad text in every vertex, so that there is one error.
// Depends on timing.
const S = require("../lib/stress");
S.run(async () => {
  const [n] = await S.start("512m");
  const c = await S.connect();
  const loads = S.E("LOADS", 500000);
  const most = S.E("GROUPS", 12);
  const due = (i) =>
    new Date(1.8e12 + (S.E("CONTROL", 0) ? 0 : i * 1000))
      .toISOString()
      .replace("T", " ")
      .slice(0, 19);
  await c.load(loads, (i) => ({ put: ["Load", i], set: { due: due(i) } }), 50000);
  let opened = 0;
  const groups = [];
  const ended = () => groups.some((g) => /closed|unavailable/.test(S.codeOf(g)));
  for (; opened < most && n.up; opened++) {
    const g = await S.within(
      60,
      c.watch("MATCH (l:Load) WHERE datetime(l.due).hour = $hour RETURN l.id", { hour: opened })
        .ready,
    );
    const counted = await n.metrics().then(
      (m) => `${Math.round(m.view_bytes / 1024)} KiB of views`,
      () => "no metrics",
    );
    S.log("group", opened + 1, g.rows?.m.error?.code ?? S.codeOf(g), counted);
    groups.push(g);
    if (ended()) break;
  }
  // A node whose heap is full may instead stall for so long that it ends all its groups.
  const ok = (await S.alive(n)) && !ended();
  S.log({ loads, groupsOpened: opened, groups: S.tally(groups), node: S.fate(n) });
  return ok;
});
