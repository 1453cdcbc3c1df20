// Release 0.7.0 grows a cluster from one voter to three, which take 20 commits. The first is put back, and takes 30 alone.
// Good: `recover` shows the fork, from folders and from a summary. It obeys --choose, and chooses by itself between the other two.
// Its scene depends on timing.
const fs = require("node:fs");
const {
  addVoter,
  cli,
  dir,
  log,
  network,
  recorded,
  release,
  run,
  snapshot,
  startNode,
} = require("../../known-issues/lib");
const { payments, write } = require("../lib/steps");

async function recover(...args) {
  const r = await cli("recover", ...args);
  log(`exit ${r.rc}: ${r.text}`);
  return r;
}

run(async () => {
  const { nodes } = await network(3);
  const [first, ...rest] = nodes;
  await recorded("led-alone", [0, 1, 2], async () => {
    for (const n of nodes) n.launcher = release("0.7.0");
    await write(first.start([0]), "Early", 1);
    await first.stop("SIGTERM");
    const putBack = snapshot(first);
    first.start();

    for (const n of rest) await addVoter(n.start([0, 1, 2]), first);
    await write(first, "Payment", 20);
    for (const n of rest) await payments(n);
    await Promise.all([first, ...rest].map((n) => n.stop()));
    putBack();
    await write(first.start(), "Alone", 30);
  });

  const all = ["--data", first.data, ...rest.map((n) => n.data)];
  const summary = `${dir()}/summary.json`;
  const [printed] = (await cli("recover", "--data", rest[0].data, "--summary")).text.split("\n");
  fs.writeFileSync(summary, printed);
  const refusals = [await recover(...all), await recover("--data", first.data, "--with", summary)];
  const picked = await recover(...all, "--choose", rest[1].data);
  const unaided = await recover("--data", rest[0].data, rest[1].data);
  return (
    refusals.every((r) => r.rc === 3 && /fork after revision 1:/.test(r.text)) &&
    !picked.rc &&
    !unaided.rc &&
    (await payments(startNode(1, [1]))) === 20
  );
});
