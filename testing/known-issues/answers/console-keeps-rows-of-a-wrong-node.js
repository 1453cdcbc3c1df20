// A node whose history is not the cluster's pushes a wrong revision before it is found out, which the manual admits. It is set
// aside, and the client resumes on another node. That takes the revision's number for its own, and sends a delta. So the console
// keeps wrong rows, marked live, at revisions of the right history, and a change feed goes on past a revision that never was.
//   MODE=old-voter (default)  the node is a voter that was put back to when it was alone
//   MODE=label                it is a follower that decides one guard otherwise, which takes the launcher of release 0.3.0
// Good: the resume gets a snapshot, and the feed is right or ends. CONTROL=1: the node has no revision of its own.
// Depends on timing.
const { run, log, E, sleep, path, cleanups, PORT } = require("../lib/harness");
const net = require("node:net");
const { until, mustBeReady, commit, read } = require("../lib/nodes");
async function hiddenLabel() {
  const { a, c, book } = await require("../lib/differ")({ differs: !E("CONTROL", 0) });
  return {
    a,
    c,
    diverge: async () => {
      await book(a);
      await commit(a, [{ put: ["Load", 2] }]);
    },
  };
}
async function oldVoter() {
  const { net, a: old, b, c, putBack } = await require("../lib/grown")();
  const links = [...net.into(old.i), ...net.out(old.i)];
  await old.stop();
  putBack();
  await sleep(2000);
  await mustBeReady([b, c]);
  net.set(links, { hold: true });
  old.start([0]);
  await mustBeReady([old]);
  return {
    a: b,
    c: old,
    diverge: async () => {
      if (!E("CONTROL", 0)) await commit(old, [{ put: ["Load", 2] }]);
      await sleep(500);
      net.reset(links);
      net.heal();
    },
  };
}
run(async () => {
  const { connect: open } = await import(
    require("node:url").pathToFileURL(path.resolve(process.argv[4], "src/node.js"))
  );
  const { a, c, diverge } = await (E("MODE", "old-voter") === "label" ? hiddenLabel() : oldVoter());
  let target = c;
  const sockets = []; // a load balancer
  const front = net
    .createServer((near) => {
      const far = net.connect(target.port, "127.0.0.1");
      sockets.push(near);
      for (const [x, y] of [
        [near, far],
        [far, near],
      ])
        x.on("error", () => {})
          .on("close", () => y.destroy())
          .pipe(y);
    })
    .listen(PORT + 30, "127.0.0.1");
  const client = open(`http://127.0.0.1:${PORT + 30}`, { followHints: false });
  const fed = [];
  let state;
  let feedError;
  const queries = ["MATCH (l:Load) RETURN l.id", "MATCH (l:Load {id: 2}) RETURN l.id"];
  cleanups.push(() => front.close());
  const group = client.watch(
    { all: { query: queries[0] }, second: { query: queries[1] } },
    (s) => (state = s),
  );
  await until(() => state?.live, 20000, "a first state");
  client.changes(
    state.revision,
    (r) => fed.push(...r.do.filter((d) => d.put?.[0] === "Load").map((d) => d.put[1])),
    (e) => (feedError = e.code),
  );
  await sleep(1000);
  target = a;
  await diverge();
  await sleep(3000);
  for (const s of sockets) s.destroy();
  await sleep(2000);
  const last = await commit(a, [{ put: ["Note", 3] }]);
  group.sync(last.revision).catch(() => {});
  await until(
    () => state.live && state.revision >= last.revision,
    30000,
    "the console to catch up",
  );
  await sleep(6000);
  const { revision, live, members } = state;
  const shown = [members.all.rows.flat(), members.second.rows.flat()];
  client.close();
  const right = await Promise.all(
    queries.map(async (q) => (await read(a, q, { at: revision })).rows.flat()),
  );
  log({
    setAside: c.said(/data is not the cluster's/).length > 0,
    revision,
    live,
    shown,
    right,
    fed,
    feedError,
  });
  return (
    JSON.stringify(shown) === JSON.stringify(right) && (!!feedError || `${fed}` === `${right[0]}`)
  );
});
