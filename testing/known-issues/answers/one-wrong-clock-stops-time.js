// Of three voters one is down, and only one of the two that run has a wrong clock. Revision time then stands still, so a commit
// applies long after its deadline, and a guard on `timestamp()` passes for a hold that has run out.
//   MODE=unheard (default)  the leader has restarted since the third died. Of two clocks it takes the earlier, a follower's slow one
//   MODE=dead-clock         the third was a day ahead when it was stopped, and still counts. A follower restarts a day ahead, and
//                           is corrected after one commit. Time has jumped by a day, and stands still for as long
// Good: `expired`, and `guard_failed`. CONTROL=1: the third voter is stopped last (unheard), or its clock was right. Needs libfaketime.
// Depends on timing.
const { run, log, E, sleep } = require("../lib/harness");
const { start, mustBeReady, leader, commit } = require("../lib/nodes");
run(async () => {
  const { nodes } = await start(3, { clocks: true });
  const restart = async (n) => {
    await n.stop("SIGTERM");
    n.start();
    await mustBeReady(nodes.filter((x) => x.up));
  };
  for (const n of nodes) n.start([0, 1, 2]);
  await mustBeReady(nodes);
  let first = await leader(nodes);
  const [other, third] = nodes.filter((n) => n !== first);
  if (E("MODE", "unheard") === "unheard") {
    const two = [first, other];
    if (!E("CONTROL", 0)) await third.stop();
    await restart(other);
    await restart(first);
    await sleep(2000);
    await third.stop();
    await sleep(2000);
    await mustBeReady(two);
    first = await leader(two);
    two.find((n) => n !== first).clock(-600);
  } else {
    third.clock(E("CONTROL", 0) ? 0 : 86400);
    await restart(third);
    await sleep(2000);
    await third.stop();
    other.clock(86400);
    await restart(other);
    await sleep(1000);
    await commit(first, []);
    other.clock(0);
  }
  await sleep(3000);
  const { time } = await commit(first, []);
  const secondsAhead = Math.round((time - Date.now()) / 1000);
  const until = time + 2000;
  await commit(first, [{ put: ["Hold", 1], set: { until } }]);
  await sleep(15000);
  const late = await commit(first, [{ put: ["Order", 1] }], { deadline: until });
  const guarded = await commit(first, [{ put: ["Order", 2] }], {
    if: [{ some: "MATCH (h:Hold {id: 1}) WHERE timestamp() < h.until RETURN h" }],
  });
  const figure = {
    secondsThatTimeMovedIn15: Math.round(((await commit(first, [])).time - time) / 1000),
    secondsAhead,
    pastDeadline: late.code ?? late.op,
    pastHold: guarded.code ?? guarded.op,
  };
  log(figure);
  return figure.pastDeadline === "expired" && figure.pastHold === "guard_failed";
});
