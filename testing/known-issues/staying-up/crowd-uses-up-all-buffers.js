// A crowd fills all of a small node's limits on buffers at once: two large uploads, many medium and short ones, and large answers, all stalled.
// Each limit holds, but together they pass the node's direct memory, and allocations fail.
// Good: no allocation fails, and another client is answered. CONTROL=1 sends the same kinds one after the other.
// Depends on timing.
const {
  connect,
  CONTROL,
  fate,
  list,
  log,
  loneVoter,
  run,
  serves,
  sleep,
  within,
} = require("../lib");

/** Sends only the start of one text frame, with a mask of zeros. */
const upload = (whole, sent) => (client) => {
  const bytes = Buffer.alloc(14 + sent, " ").fill(0, 0, 14);
  bytes.writeUInt16BE(0x81ff);
  bytes.writeUInt32BE(whole, 6);
  setTimeout(() => client.ws._socket.write(bytes), 20);
};

run(async () => {
  const n = await loneVoter("256m");
  const c = await connect();
  const MiB = 1 << 20;
  await c.load(8, (i) => ({ put: ["Doc", i], set: { text: "x".repeat(550000) } }), 1);
  const failures = () => n.linesWith(/OutOf\w*MemoryError/).length;
  const crowd = [];
  async function join(count, atOnce, act) {
    const joinOne = async () => {
      const client = await connect();
      crowd.push(client);
      client.ws.pause();
      await act(client);
    };
    for (let i = 0; i < count && n.up && !failures(); i += atOnce)
      await within(5, Promise.allSettled(list(atOnce, joinOne)));
    await sleep(500);
    if (CONTROL) for (const client of crowd.splice(0)) client.ws.terminate();
  }
  await join(2, 1, upload(16 * MiB, 15 * MiB));
  await join(14, 1, (client) => within(0.15, client.read("MATCH (d:Doc) RETURN d.text")));
  await join(700, 20, upload(MiB, 70000));
  await join(2400, 20, upload(MiB, 9000));
  await join(1200, 20, upload(MiB, 18000));
  const ok = await serves(n);
  log(
    `the node ${fate(n)}, ${ok ? "answers" : "does not answer"} a new client, and has logged ${failures()} failed allocations`,
  );
  return ok && !failures();
});
