// A site with one voter and one replica is cut off while commits go on. The operator removes that voter, and the network is then mended.
// The replica is too far behind for the other voters' recent blocks, and must copy the graph. But it asks for a copy only when it has no parent,
// and its parent, the removed voter, still answers. So it stays unready for as long as that process runs.
// Good: the replica is ready soon after the network is mended. CONTROL=1 stops the removed voter before that. Takes 45 ports.
const net = require("node:net");
const { E, sleep, now, log, ready, run, connect, cleanups, PORT } = require("../lib/harness");
const { at, node, cli, leader } = require("../lib/operator");
const ns = [];
const WAIT = E("WAIT", 60);
let site = [];
function dialler(bytes, offset) {
  // After the two frames of the handshake, a peer's first message names it. A request for a copy does not.
  let p = 0;
  for (let k = 0; k < 2; k++) {
    if (bytes.length < p + 4) return;
    p += 4 + bytes.readInt32BE(p);
  }
  if (bytes.length < p + 4 || bytes.length < p + 4 + bytes.readInt32BE(p)) return;
  const m = bytes.subarray(p + 4);
  const port =
    offset === 1
      ? +m.toString("latin1", 19, 19 + m.readUInt16BE(17)).split(":")[1]
      : m[0] === 67
        ? NaN
        : Number(m.readBigInt64BE(5 + m.readInt32BE(1)));
  return (port - PORT) / 3;
}
function proxied(i) {
  // Node i is known as at(i), and really listens at at(i + 7).
  for (const offset of [0, 1, 2]) {
    const server = net
      .createServer((a) => {
        let from = offset ? undefined : i;
        let first = Buffer.alloc(0);
        a.on("data", (d) => {
          if (from !== undefined && from !== null) return;
          first = Buffer.concat([first, d]);
          from = dialler(first, offset);
        });
        const b = net.connect(PORT + 3 * (i + 7) + offset, "127.0.0.1");
        const cut = () => from !== undefined && site.includes(from) !== site.includes(i);
        for (const [x, y] of [
          [a, b],
          [b, a],
        ]) {
          x.setNoDelay(true);
          x.on("error", () => {});
          x.on("data", (d) => (cut() ? x.destroy() : y.write(d)));
          x.on("close", () => y.destroy());
        }
      })
      .listen(PORT + 3 * i + offset, "127.0.0.1");
    cleanups.push(() => server.close());
  }
  ns[i] = Object.assign(
    node(i + 7, [0, 1, 2], undefined, ["--advertise", at(i), "--graph-mib", "512"]),
    { id: i },
  );
  return ns[i];
}
run(async () => {
  process.env.ABREAST_JAVA_OPTS = "-Xmx512m -XX:ActiveProcessorCount=2";
  for (const is of [
    [0, 1, 2],
    [3, 4, 5, 6],
  ])
    for (const n of is.map(proxied)) if (!(await ready(n))) throw Error(n.tail());
  // The leader feeds up to four replicas, so cut off the leader and one of those.
  const voter = await leader(ns);
  const replica = ns.slice(3).find(
    (n) =>
      n
        .said()
        .match(/Following \S+/g)
        .at(-1) === `Following ${at(voter.id)}`,
  );
  if (!replica) throw Error("no replica follows the leader");
  await (await connect(replica.port)).must([{ put: ["T", 0] }]);
  await sleep(500);
  site = [voter.id, replica.id];
  const rest = ns.slice(0, 3).filter((n) => n !== voter);
  const next = await leader(rest);
  await sleep(2000);
  const c = await connect(next.port);
  const text = "x".repeat(1000);
  await c.load(80000, (i) => ({ put: ["T", i % 5000], set: { text, i } }), 1000); // More than the 64 MiB of blocks that a node with this heap keeps.
  log((await cli("voters", "remove", at(voter.id), "--url", next.url)).text);
  if (E("CONTROL")) await voter.stop("SIGTERM");
  site = [];
  const t0 = now();
  const ok = await ready(replica, WAIT * 1000);
  const s = await replica.status();
  log(
    `the leader is at revision ${(await next.status()).revision}, and the replica at ${s.revision}`,
    s.waiting_for ?? "",
  );
  log(
    ok
      ? `the replica was ready after ${Math.round(now() - t0)} ms`
      : `the replica was not ready ${WAIT} s after the network was mended`,
  );
  return ok;
});
