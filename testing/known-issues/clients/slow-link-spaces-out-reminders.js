// A link of 100 KB/s carries 600 groups, whose data change five times a second. So they all lag, and their notices of that are rationed.
// Good: no group's notices are over 3 s apart. CONTROL=1 has the same bytes in 30 groups.
// Depends on timing.
// Not in CI: it takes over 30 s.
const net = require("node:net");
const {
  connect,
  CONTROL,
  list,
  log,
  loneVoter,
  mustCommit,
  now,
  percentile,
  PORT,
  run,
  sleep,
} = require("../lib");

const GROUPS = CONTROL ? 30 : 600;
const BYTES_A_MS = 100;
const LINK_PORT = PORT + 40;

function carrySlowly(near) {
  const far = net.connect(PORT, "127.0.0.1");
  near.pipe(far);
  for (const end of [near, far]) end.on("error", () => {});
  let last = now();
  setInterval(() => {
    const bytes = Math.round((now() - last) * BYTES_A_MS);
    last = now();
    near.write(far.read(Math.min(bytes, far.readableLength)) ?? "");
  }, 20);
}

run(async () => {
  const node = await loneVoter("512m");
  const write = (k) =>
    mustCommit(
      node,
      list(GROUPS, (i) => ({
        put: ["Panel", i],
        set: { text: `${k}`.padEnd(300000 / GROUPS, ".") },
      })),
    );
  await write(0);
  net.createServer(carrySlowly).listen(LINK_PORT, "127.0.0.1");
  const c = await connect(LINK_PORT);
  const groups = list(GROUPS, (i) => c.watch("MATCH (p:Panel {id: $i}) RETURN p.text", { i }));
  await Promise.all(groups.map((group) => group.ready));

  const toldAt = new Map();
  const gaps = [];
  c.ws.on("message", (bytes) => {
    const { op, id } = JSON.parse(bytes);
    if (op !== "lagging") return;
    if (toldAt.has(id)) gaps.push(now() - toldAt.get(id));
    toldAt.set(id, now());
  });
  for (let k = 1; k <= 125; k++, await sleep(200)) await write(k);
  if (gaps.length === 0 || groups.some((group) => group.error))
    throw Error("the groups did not go on lagging");
  log(
    `notices were ${percentile(gaps, 0.5)} ms apart in the median, and ${percentile(gaps, 1)} ms at most`,
  );
  return percentile(gaps, 1) <= 3000;
});
