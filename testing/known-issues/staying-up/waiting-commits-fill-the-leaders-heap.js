// Four connections keep 150 commits of 60 KB each in flight. Each has a guard by query, and stores a list of 15,000 letters.
// Meanwhile another client deletes three vertices with 900,000 edges each, so the log stalls for a second or two. The leader keeps every waiting
// commit decoded, at many times the bytes that it counts, and runs out of heap.
// Good: the node stays up. CONTROL=1 gives the commits the same guard in its plain form.
// Depends on timing.
const {
  connect,
  CONTROL,
  fate,
  list,
  log,
  loneVoter,
  run,
  serves,
  sleep,
  tally,
  within,
} = require("../lib");

run(async () => {
  const n = await loneVoter("256m");
  const c = await connect();
  const HUBS = 3;
  await c.load(1000, (i) => [{ put: ["Tag", i] }, { put: ["Hub", i % HUBS] }]);
  await c.load(
    HUBS * 900000,
    (i) => ({
      link: [
        ["Hub", i % HUBS],
        `T${Math.floor(i / HUBS / 1000)}`,
        ["Tag", Math.floor(i / HUBS) % 1000],
      ],
    }),
    30000,
  );
  const guard = CONTROL ? { absent: ["Lock", 1] } : { none: "MATCH (l:Lock {id: 1}) RETURN l" };
  const rest = JSON.stringify({
    op: "commit",
    if: [guard],
    do: [{ put: ["Read", 1], set: { bases: list(15000, (i) => "ACGT"[i % 4]) } }],
  }).slice(1);
  const answers = [];
  let isOver = false;
  let id = 0;
  for (const { ws } of await Promise.all(list(4, () => connect()))) {
    const send = () => isOver || ws.send(`{"id":${++id},${rest}`);
    ws.on("message", (bytes) => {
      const m = JSON.parse(bytes);
      if (m.id) {
        answers.push(m);
        send();
      }
    });
    list(150, send);
  }
  await sleep(3000);
  for (let i = 0; i < HUBS && n.up; i++) await within(20, c.commit([{ delete: ["Hub", i] }]));
  await sleep(2000);
  isOver = true;
  await sleep(3000);
  const ok = await serves(n);
  log(`the node ${fate(n)}; the commits got`, tally(answers));
  return ok;
});
