// A newcomer is paused for 1.5 s while it catches up. `abreast voters add` is refused, and says that it must be running on an empty folder.
// Right: the add succeeds, or says to try again. CONTROL=1 has no pause.
// Depends on timing.
const crypto = require("node:crypto");
const {
  CONTROL,
  abreast,
  cluster,
  connect,
  jvm,
  leader,
  poll,
  run,
  sleep,
  startNode,
  until,
} = require("../lib");

run(async () => {
  const first = await leader(await cluster({ voters: 3, java: jvm("512m", 2) }));
  const blob = (i) => ({
    put: ["Blob", i % 10],
    set: { text: crypto.randomBytes(50000).toString("hex") },
  });
  await (await connect(first.port)).load(500, blob, 10);
  const newcomer = startNode(3, [0, 1, 2, 3], { java: jvm("512m", 2) });
  await until(
    async () => /not one of the voters/.test((await newcomer.status())?.waiting_for),
    60000,
    "the newcomer",
  );
  const adding = abreast(first, "voters", "add", newcomer.at);
  if (!(await poll(() => newcomer.said().includes(" leads, in term"), 60000, 5)))
    throw Error("it heard no leader");
  if (!CONTROL) newcomer.signal("SIGSTOP");
  await sleep(1500);
  newcomer.signal("SIGCONT");
  const { rc, text } = await adding;
  return rc === 0 || text.includes("again");
});
