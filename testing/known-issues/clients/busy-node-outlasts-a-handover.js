// A node gets SIGTERM while commits go on. The only other node has one core, and needs about 9 s to evaluate its consoles' groups, while a handover lasts 4 s.
// So the consoles are stale for seconds. Good: none is stale for a second. CONTROL=1 has groups that take about 1.5 s together.
// Depends on timing.
// Not in CI: it takes over 30 s, and needs a core of its own.
const {
  commit,
  consoleOn,
  CONTROL,
  list,
  loneVoter,
  mustBeReady,
  mustCommit,
  onLastCore,
  run,
  staleMsAtStop,
  startNode,
} = require("../lib");

const QUERY =
  "MATCH (t:Truck) RETURN sum(reduce(s = $salt, i IN range(1, 1000) | s + sin(i * t.x)))";

run(async () => {
  const voter = await loneVoter("1g", onLastCore("1g"));
  const nodes = [startNode(1, [0], onLastCore("1g")), voter];
  await mustBeReady(nodes);
  await mustCommit(
    voter,
    list(2000, (x) => ({ put: ["Truck", x], set: { x } })),
  );
  const consoles = [];
  const workMs = () => consoles.length * Math.min(...consoles.map((one) => one.openingMs));
  do
    consoles.push(
      await consoleOn(nodes, { query: QUERY, params: { salt: consoles.length + 0.5 } }),
    );
  while (workMs() < (CONTROL ? 1500 : 9000));
  setInterval(() => commit(voter, [{ put: ["Truck", 0], set: { x: Math.random() } }]), 100);
  return (await staleMsAtStop(nodes, consoles)) < 1000;
});
