// A named query with a fixed parameter of 0.9 MB is defined again and again. The node keeps the last 16 sets decoded, and runs out of heap.
// Right: it goes on. CONTROL=1 defines the same parameter each time.
// Depends on timing.
const { CONTROL, define, fate, http, list, log, loneVoter, run, within } = require("../lib");

run(async () => {
  const n = await loneVoter("256m");
  await define(n, { first: { query: "RETURN 1" } });
  const query = "MATCH (l:Load) WHERE [l.from, l.to] IN $lanes RETURN l.id";
  for (let k = 0; k < 26 && n.up; k++) {
    const lanes = list(90000, (i) => [(i + (CONTROL ? 0 : k)) % 1000, Math.floor(i / 1000)]);
    const names = {
      onLane: { console: false, query, params: { lanes } },
      version: { query: `RETURN ${k}` },
    };
    await http(n, "/v1/definitions", names).catch(() => {});
  }
  await within(8, n.gone);
  log(`the node ${fate(n)}`);
  return n.up;
});
