// The JavaScript client with a group for each of many panels, behind a link whose rate can be lowered.
const net = require("node:net");
const { jsClient } = require("./clients");
const { PORT, list, now, sleep, until } = require("./harness");
const { cluster, jvm } = require("./nodes");
const { connect } = require("./requests");

/** Passes on what the node sends at `kbPerSecond`, and reads no faster from its socket. */
function thinLink(n) {
  const port = PORT + 41;
  const link = { url: `http://127.0.0.1:${port}`, kbPerSecond: 1e6 };
  function pass(near) {
    const far = net.connect(n.port, "127.0.0.1");
    let last = now();
    const timer = setInterval(() => {
      const allowed = Math.ceil(link.kbPerSecond * (now() - last));
      const bytes = far.read(Math.min(allowed, far.readableLength));
      last = now();
      if (bytes) near.write(bytes);
    }, 20);
    near.pipe(far);
    for (const end of [near, far]) {
      end.on("error", () => {});
      end.on("close", () => {
        clearInterval(timer);
        near.destroy();
        far.destroy();
      });
    }
  }
  net.createServer(pass).listen(port, "127.0.0.1");
  return link;
}

/** Starts a node, and waits until every panel's group is live. `write` changes some panels, or all, and gives the revision. */
async function panelsOnThinLink(count, bytes) {
  const [node] = await cluster({ java: jvm("512m", 2) });
  const writer = await connect();
  const all = list(count, (i) => i);
  let version = 0;
  const change = (i) => ({ put: ["Panel", i], set: { text: `${++version}`.padEnd(bytes, ".") } });
  const write = async (ids = all) => (await writer.must(ids.map(change))).revision;
  await write();
  const link = thinLink(node);
  const client = (await jsClient()).connect(link.url);
  const query = "MATCH (p:Panel {id: $i}) RETURN p.text";
  const watch = (i, onState) => client.watch({ m: { query, params: { i } } }, onState);
  const states = [];
  for (const i of all)
    watch(i, (state) => {
      states[i] = state;
    });
  await until(() => all.every((i) => states[i]?.live), 60000, "the groups to start");
  await sleep(3000);
  return { write, link, states, watch };
}

module.exports = { panelsOnThinLink };
