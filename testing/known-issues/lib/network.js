// Nodes behind TCP proxies, so that each direction of each link can be held, slowed or reset.
const { once } = require("node:events");
const os = require("node:os");
const { Worker } = require("node:worker_threads");
const { PORT, list, writeFile } = require("./harness");
const { jvm, unstartedNode, mustBeReady } = require("./nodes");

/** The proxies' ports are the same in every script, since a recorded folder holds its voters' addresses. */
const PROXY_PORT = 7400;

/**
 * Makes up to six nodes, and starts none. Node i is known as n<i>.test, at a proxy's port. Each node has a hosts file that sends it
 * to a loopback address that no other node or script has, so a proxy knows who dials. "0>1" names what node 0 sends to node 1,
 * and "0 dials 1" both directions of the Raft connections that node 0 makes to node 1.
 */
async function network(count, { java = jvm("768m", 2), args = ["--graph-mib", "256"] } = {}) {
  const hostOf = list(count, (i) => `127.${PORT >> 8}.${PORT & 255}.${101 + i}`);
  const proxies = new Worker(`${__dirname}/link-proxies.js`, {
    workerData: { port: PORT, proxyPort: PROXY_PORT, hostOf },
  });
  await once(proxies, "message");
  const addressOf = (i) => `n${i}.test:${PROXY_PORT + 3 * i}`;
  const nodes = list(count, (i) => {
    const peers = list(count, (peer) => `${hostOf[i]} n${peer}.test\n`).join("");
    const hosts = writeFile(`hosts-${i}`, `127.0.0.1 localhost ${os.hostname()}\n${peers}`);
    const n = unstartedNode(i, { addressOf, java: `${java} -Djdk.net.hosts.file=${hosts}` });
    n.args = ["--advertise", addressOf(i), "--client-url", n.url, ...args];
    return n;
  });
  const peersOf = (n) => nodes.filter((peer) => peer !== n);
  return {
    nodes,
    /** Both directions of all links of these nodes. */
    linksOf: (...some) =>
      some.flatMap((n) => peersOf(n).flatMap((peer) => [`${peer.i}>${n.i}`, `${n.i}>${peer.i}`])),
    /** A rule has `hold`, or a `rate` in bytes a second, which `pieceBytes` makes smoother. With `onlyFeed`, Raft's connections are spared. No rule frees the links. */
    set: (keys, rule) => proxies.postMessage({ keys, rule }),
    reset: (keys) => proxies.postMessage({ reset: keys }),
    heal: () => proxies.postMessage({ heal: true }),
  };
}

/** The rule that slows the feed's connections to 1 Mbit/s. */
const SLOW_FEED = { rate: 125000, onlyFeed: true };

/** Three nodes with this heap and these voters, once they are ready. */
async function smallNetwork(heap, voters) {
  const net = await network(3, {
    java: jvm(heap, 2),
    args: ["--graph-mib", "1024", "--history-mib", "64"],
  });
  await mustBeReady(net.nodes.map((n) => n.start(voters)));
  return net;
}

module.exports = { network, SLOW_FEED, smallNetwork };
