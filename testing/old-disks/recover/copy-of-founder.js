// An only voter's folder is recovered, and its machine is copied before the first start, while its --voters still names only itself. The folder
// then founds a cluster of three. Put back to that copy, and cut off, it starts alone. `restore --data` leaves the same kind of folder.
// Good: it acknowledges nothing under the id of the three. CONTROL=1: the copy has the list of three.
// Its scene depends on timing.
const fs = require("node:fs");
const {
  cli,
  connect,
  CONTROL,
  dir,
  log,
  mustBeReady,
  ready,
  run,
  startNode,
} = require("../../known-issues/lib");

async function pay(n, id) {
  await mustBeReady(n);
  return (await (await connect(n.port)).must([{ put: ["Payment", id] }])).revision;
}

run(async () => {
  const three = [0, 1, 2];
  const first = startNode(0, [0]);
  await pay(first, "alone");
  await first.stop();
  const recovered = await cli("recover", "--data", first.data);
  if (recovered.rc) throw Error(recovered.text);
  fs.cpSync(first.data, `${dir()}/snapshot`, { recursive: true });
  const others = [startNode(1, three), startNode(2, three)];
  const taken = await pay(first.start(three), "three");
  const { cluster } = await first.status();

  await first.stop();
  for (const n of others) n.signal("SIGSTOP");
  first.data = `${dir()}/snapshot`;
  if (!(await ready(first.start(CONTROL ? three : [0]), CONTROL ? 15000 : 60000))) return true;
  const figure = {
    taken,
    givenAgain: await pay(first, "lost"),
    isSameCluster: (await first.status()).cluster === cluster,
  };
  log(figure);
  return !figure.isSameCluster;
});
