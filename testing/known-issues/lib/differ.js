// Three voters, of which c decides one guard otherwise than the leader a and the follower b. A refused commit makes all three
// forget a second label, and c learns it again by restarting from a checkpoint. book() commits on a and b, and fails on c.
const { sleep, connect } = require("./harness");
const { start, mustBeReady, leader, commit } = require("./nodes");
module.exports = async ({ differs = true } = {}) => {
  const net = await start(3);
  const all = net.nodes;
  for (const n of all) n.start([0, 1, 2]);
  await mustBeReady(all);
  const a = await leader(all);
  const [b, c] = all.filter((n) => n !== a);
  const w = await connect(a.port);
  const label = { put: ["Truck", 17], add_labels: ["Booked"] };
  await w.must([label]);
  await w.must([{ put: ["Truck", 17], remove_labels: ["Booked"] }]);
  if (differs)
    await w.commit([
      label,
      { put: ["\0\uffff5:TruckBooked", 1] },
      { link: [["Load", "misspelt"], "ON", ["Truck", 17]] },
    ]);
  await w.must([label]);
  // Two checkpoints, so that the log no longer reaches back to the start.
  const done = () => all.every((v) => v.said(/Wrote a/).length >= 2);
  for (let i = 0; i < 600 && !done(); i++, await sleep(100))
    await w.must([{ put: ["Note", 1], set: { text: String(i % 10).repeat(2 << 20) } }]);
  if (!done()) throw Error("no checkpoints were written");
  await sleep(2000);
  await c.stop("SIGTERM");
  c.start();
  await mustBeReady(all);
  if ((await leader(all)) !== a) throw Error("the leader changed");
  const book = (n, more = []) =>
    commit(
      n,
      [{ put: ["Load", 1] }, ...more],
      differs && { if: [{ none: "MATCH (t:Booked {id: 17}) RETURN t" }] },
    );
  return { net, all, a, b, c, book };
};
