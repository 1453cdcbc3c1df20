// A hub has 900,000 edges of 900 types to a thousand vertices, each of which has two more such hubs. It is deleted, and another commit follows.
// Good: that commit waits for under 2 s. With CONTROL=1 the edges have one type, and differ by their keys.
// Depends on timing.
// Not in CI: it measures a pause.
const { CONTROL, connect, log, loneVoter, now, run } = require("../lib");

const [HUBS, TAGS, EDGES] = [3, 1000, 900_000];

run(async () => {
  const c = await connect((await loneVoter("2g")).port);
  await c.load(TAGS, (i) => [{ put: ["Tag", i] }, { put: ["Hub", i % HUBS] }]);
  await c.load(HUBS * EDGES, (i) => {
    const name = `T${Math.floor(i / HUBS / TAGS)}`;
    const [hub, tag] = [
      ["Hub", i % HUBS],
      ["Tag", Math.floor(i / HUBS) % TAGS],
    ];
    return { link: CONTROL ? [hub, "T", tag, name] : [hub, name, tag] };
  });
  const start = now();
  await Promise.all([c.must([{ delete: ["Hub", 0] }]), c.must([{ put: ["Probe", 1] }])]);
  const ms = Math.round(now() - start);
  log(`the next commit waited for ${ms} ms`);
  return ms < 2000;
});
