// Of three voters of release 0.2.0, one is dead for good. That release leaves no token when it stops, so the first voter to be upgraded waits for
// the dead one, and the cluster takes no commits.
// Good: commits go on. CONTROL=1 removes the dead voter first, as the manual says.
// Depends on timing.
const {
  cluster,
  connect,
  CONTROL,
  leader,
  log,
  ready,
  release,
  run,
  sleep,
  upgrade,
} = require("../lib");

run(async () => {
  const ns = await cluster({ voters: 3, launcher: release("0.2.0") });
  await ns[2].stop();
  await sleep(3000);
  await leader(ns);
  await sleep(2000);
  await (await connect()).must([{ put: ["A", 1] }]);
  if (CONTROL) {
    const removal = await fetch(`${ns[1].url}/v1/voters/remove`, {
      method: "POST",
      body: JSON.stringify({ address: ns[2].at }),
    });
    if (!removal.ok) throw Error(await removal.text());
  }
  const upgraded = await upgrade(ns[0], CONTROL ? [0, 1] : [0, 1, 2]);
  if (!(await ready(upgraded, 40000))) log(upgraded.tail(1));
  if (!upgraded.up) throw Error("this build did not start");
  const r = await fetch(`${ns[1].url}/v1/commit`, {
    method: "POST",
    body: '{"do":[{"put":["A",2]}]}',
  });
  log(`after the first voter's upgrade, a commit gets HTTP ${r.status}`);
  return r.ok;
});
