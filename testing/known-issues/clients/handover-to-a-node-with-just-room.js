// A node with 50 consoles gets SIGTERM. The only other node has room for their groups, but not for each one twice, so it refuses some at first.
// Good: no console is stale for a second. CONTROL=1 gives that node twice the room.
// Depends on timing.
const {
  consoleOn,
  CONTROL,
  loneVoter,
  mustBeReady,
  run,
  staleMsAtStop,
  startNode,
} = require("../lib");

run(async () => {
  const voter = await loneVoter("1g", { args: ["--max-groups", CONTROL ? "100" : "50"] });
  const nodes = [startNode(1, [0]), voter];
  await mustBeReady(nodes);
  const consoles = [];
  for (let i = 0; i < 50; i++)
    consoles.push(await consoleOn(nodes, { query: "RETURN $i", params: { i } }));
  return (await staleMsAtStop(nodes, consoles)) < 1000;
});
