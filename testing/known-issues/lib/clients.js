// The JavaScript client.
const { pathToFileURL } = require("node:url");
const { ROOT, sleep, now, until, log, percentile } = require("./harness");

const jsClient = () => import(pathToFileURL(`${ROOT}/clients/js/src/node.js`));

/** A console that has settled on the first of these nodes. It has a group of one member, and adds up how long that is stale. */
async function consoleOn(nodes, member) {
  const { connect } = await jsClient();
  const urls = nodes.map((n) => n.url);
  for (let tries = 0; tries < 100; tries++) {
    const client = connect(urls, { near: `${Math.random()}` });
    const probe = client.watch({ m: { query: "RETURN 1" } }, () => {});
    await probe.sync();
    probe.close();
    if (client.node !== urls[0]) {
      client.close();
      continue;
    }
    const one = { client, staleMs: 0 };
    const start = now();
    let staleAt;
    one.group = client.watch({ m: member }, ({ live }) => {
      if (live && staleAt) one.staleMs += now() - staleAt;
      staleAt = live ? undefined : (staleAt ?? now());
    });
    await one.group.sync();
    one.openingMs = now() - start;
    return one;
  }
  throw Error("no client settles on that node");
}

/** Stops a node with SIGTERM, and gives the longest that one of its consoles was stale on its way to the other. */
async function staleMsAtStop([stopping, other], consoles) {
  await sleep(2000);
  for (const one of consoles) one.staleMs = 0;
  await stopping.stop("SIGTERM");
  const hasMoved = ({ client, group }) => client.node === other.url && group.state.live;
  await until(() => consoles.every(hasMoved), 60000, "the consoles to move");
  const times = consoles.map((one) => one.staleMs);
  log(
    `${times.length} consoles were stale for ${percentile(times, 0.5)} ms in the median, and ${percentile(times, 1)} ms at most`,
  );
  return percentile(times, 1);
}

module.exports = { jsClient, consoleOn, staleMsAtStop };
