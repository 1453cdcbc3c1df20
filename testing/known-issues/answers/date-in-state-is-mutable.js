// States are promised to be immutable, and everything in one is frozen, but freezing doesn't protect a Date. A page works out "a day later" in the usual way, with setDate.
// That changes the client's own copy: later live states show a time that no revision had, and unchanged() refuses every commit.
// Good: the change throws, or later states are right. CONTROL=1 changes a copy.
const h = require("../lib/harness");
const { js } = require("../lib/clients");
h.run(async () => {
  const [node] = await h.cluster({ java: "-Xmx512m" });
  const { connect, unchanged } = await js();
  const client = connect(node.url);
  await client.commit({ do: [{ put: ["Load", 1], set: { due: new Date("2027-01-05T12:00Z") } }] });
  const group = client.watch(
    { m: { query: "MATCH (l:Load) RETURN l.due ORDER BY l.id" } },
    () => {},
  );
  const [[due]] = (await group.sync()).members.m.rows;
  const grace = h.E("CONTROL", 0) ? new Date(due) : due;
  try {
    grace.setDate(grace.getDate() + 1);
  } catch {}
  await client.commit({ do: [{ put: ["Load", 2] }] });
  const state = await group.sync();
  const shown = state.members.m.rows[0][0].toISOString();
  const guard = await client.commit({ if: unchanged(state), do: [] }).then(
    () => "holds",
    (e) => e.code,
  );
  h.log(
    `at revision ${state.revision}, live ${state.live}, load 1 is due ${shown}; the guard: ${guard}`,
  );
  return shown.startsWith("2027-01-05");
});
