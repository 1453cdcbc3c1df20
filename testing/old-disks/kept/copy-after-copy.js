// It needs root, for a disk of 300 MiB. Three sound voters hold a graph of 40 MB under heavy writes. A replica stalls as each copy arrives, so
// that it has to copy again before the leader has confirmed it.
// Good: it deletes the old copies, and gets ready. CONTROL=1 lets it catch up after each.
// Depends on timing.
// Not in CI: it takes a minute or more.
const fs = require("node:fs");
const {
  CONTROL,
  jvm,
  log,
  mustBeReady,
  mustCommit,
  poll,
  ready,
  run,
  sleep,
  smallDisk,
  startNode,
} = require("../../known-issues/lib");

run(async () => {
  const settings = { java: jvm("512m", 2), args: ["--graph-mib", "512"] };
  const voters = [0, 1, 2].map((i) => startNode(i, [0, 1, 2], settings));
  await mustBeReady(voters);
  const write = async () => {
    for (let i = 0; i < 80; i++)
      await mustCommit(voters[0], [
        { put: ["Note", i % 40], set: { text: `${Math.random()}`.padEnd(1e6, "a") } },
      ]);
  };
  await write();
  const replica = startNode(3, [0, 1, 2], { ...settings, data: smallDisk(300) });
  const loads = () => replica.said().split("Loaded the graph").length;
  const kept = () =>
    fs
      .readdirSync(replica.data)
      .filter((name) => /^before-copy-\d/.test(name))
      .join(", ");
  await mustBeReady(replica);
  for (let round = 0; round < 12 && replica.up; round++) {
    replica.signal("SIGSTOP");
    await Promise.all([write(), sleep(3500)]);
    const [before, loaded] = [kept(), loads()];
    replica.signal("SIGCONT");
    await poll(
      () => !replica.up || (CONTROL ? loads() > loaded : kept() && kept() !== before),
      6000,
      2,
    );
    if (CONTROL) {
      await mustBeReady(replica);
      await sleep(500);
    }
  }
  if (replica.up) replica.signal("SIGCONT");
  const good =
    (await ready(replica, 20000)) || (!replica.up && (await ready(replica.start(), 20000)));
  if (!good) log(replica.tail(2));
  log(
    `the replica ${good ? "is ready" : replica.up ? "is not ready" : "has exited twice"}, and keeps [${kept()}]`,
  );
  return good;
});
