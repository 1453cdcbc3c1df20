// A replica that feeds ten others, as the tree's inner nodes do, runs out of heap on one legal staged commit. All nodes have the same heap,
// as docs/staged-commits.md advises. It makes a copy of the block on its heap for each child, and all ten wait there until its thread writes them.
// Good: every node lives, and all reach the stage's revision.
// To get a full inner node from 14 replicas and not 44, three of the voter's four children advertise a port where nothing listens.
// CONTROL=1 sends the same changes as separate commits. HEAP and MIB set the nodes' heap and the stage's size. Takes 57 ports.
// Depends on timing.
const { E, sleep, now, log, ready, run, connect, nodes } = require("../lib/harness");
const { at, node } = require("../lib/operator");
const HEAP = E("HEAP", 512);
const MIB = E("MIB", Math.floor(HEAP / 12) - 2);
const CHILDREN = E("CHILDREN", 10);
run(async () => {
  process.env.ABREAST_JAVA_OPTS = `-Xmx${HEAP}m -Xms64m -XX:ActiveProcessorCount=${E("CORES", 1)} -XX:TieredStopAtLevel=1`;
  const up = async (is, more = () => []) => {
    const ns = is.map((i) => node(i, [0], undefined, ["--graph-mib", "2048", ...more(i)]));
    for (const n of ns) if (!(await ready(n))) throw Error(n.tail());
    return ns;
  };
  const [voter] = await up([0]);
  const [inner] = await up([1, 2, 3, 4], (i) => (i > 1 ? ["--advertise", at(14 + i)] : []));
  await up([...Array(CHILDREN).keys()].map((k) => 5 + k));
  const following = () =>
    nodes.filter(
      (n) =>
        n
          .said()
          .match(/Following \S+/g)
          ?.at(-1) === `Following ${inner.at}`,
    ).length;
  log(`the inner replica feeds ${following()} others`);
  const c = await connect(voter.port);
  const name = `stage${Math.random()}`;
  const text = "x".repeat(1000);
  let last;
  for (let part = 0; part < MIB; part++) {
    last = await c.commit(
      [...Array(1020).keys()].map((k) => ({ put: ["T", part * 1020 + k], set: { text } })),
      E("CONTROL") ? {} : { stage: { name, part, last: part === MIB - 1 } },
    );
    if (last.op !== "committed") throw Error(JSON.stringify(last));
  }
  const behind = async () =>
    (
      await Promise.all(
        nodes.map(async (n) => n.up && (await n.status())?.revision !== last.revision),
      )
    ).filter(Boolean).length;
  for (const end = now() + 40000; now() < end && (await behind()); ) await sleep(300);
  const dead = nodes.filter((n) => !n.up);
  for (const n of dead) log(`node ${n.i} ended with ${n.exit}\n${n.tail(2)}`);
  log(
    `${MIB} MiB of changes, heaps of ${HEAP} MiB: ${dead.length} nodes died, and ${await behind()} others are behind`,
  );
  return !dead.length && !(await behind());
});
