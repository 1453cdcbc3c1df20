// In a cluster that release 0.7.0 grew from one voter to three, the first is put back to when it was alone. It pushes a revision of its own to a
// console and a change feed, which then resume on another node.
// Good: the console gets the right rows, and the feed is right or ends.
const { createServer, connect } = require("node:net");
const { run, log, sleep, cleanups, PORT } = require("../../known-issues/lib/harness");
const { until, mustBeReady, commit, read } = require("../../known-issues/lib/nodes");
const { js } = require("../../known-issues/lib/clients");
const grown = require("../../known-issues/lib/grown");
const QUERIES = ["MATCH (l:Load) RETURN l.id", "MATCH (l:Load {id: 2}) RETURN l.id"];
run(async () => {
  const { net, a, b, c, putBack } = await grown();
  const links = [...net.into(a.i), ...net.out(a.i)];
  await a.stop();
  putBack();
  await sleep(2000);
  await mustBeReady([b, c]);
  net.set(links, { hold: true });
  await mustBeReady([a.start([0])]);

  let target = a;
  const sockets = [];
  const balancer = createServer((near) => {
    const far = connect(target.port, "127.0.0.1");
    sockets.push(near);
    for (const [from, to] of [
      [near, far],
      [far, near],
    ])
      from
        .on("error", () => {})
        .on("close", () => to.destroy())
        .pipe(to);
  }).listen(PORT + 30, "127.0.0.1");
  cleanups.push(() => balancer.close());
  const client = (await js()).connect(`http://127.0.0.1:${PORT + 30}`, { followHints: false });
  const seen = { fed: [] };
  const group = client.watch(
    { all: { query: QUERIES[0] }, second: { query: QUERIES[1] } },
    (state) => Object.assign(seen, { state }),
  );
  await until(() => seen.state?.live, 20000, "a first state");
  client.changes(
    seen.state.revision,
    (r) => seen.fed.push(...r.do.filter((d) => d.put?.[0] === "Load").map((d) => d.put[1])),
    (e) => Object.assign(seen, { feedError: e.code }),
  );
  await sleep(1000);

  target = b;
  await commit(a, [{ put: ["Load", 2] }]);
  await until(() => seen.state.members.second.rows.length, 20000, "the wrong row");
  net.reset(links);
  net.heal();
  await sleep(3000);
  for (const socket of sockets) socket.destroy();
  await sleep(2000);
  const last = await commit(b, [{ put: ["Note", 3] }]);
  group.sync(last.revision).catch(() => {});
  await until(() => seen.state.live && seen.state.revision >= last.revision, 30000, "the console");
  await sleep(6000);
  const { revision, members } = seen.state;
  client.close();
  const shown = [members.all.rows.flat(), members.second.rows.flat()];
  const right = await Promise.all(
    QUERIES.map(async (q) => (await read(b, q, { at: revision })).rows.flat()),
  );
  log({ shown, right, fed: seen.fed, feedError: seen.feedError });
  return (
    JSON.stringify(shown) === JSON.stringify(right) &&
    (!!seen.feedError || `${seen.fed}` === `${right[0]}`)
  );
});
