// In a cluster that release 0.7.0 grew from one voter to three, the first is put back to when it was alone. It pushes a revision of its own to a
// console and a change feed, which then resume on another node.
// Good: the console gets the right rows, and the feed is right or ends.
// Its scene depends on timing.
const {
  callCurrent,
  commit,
  grownFromOne,
  jsClient,
  log,
  mustBeReady,
  proxy,
  read,
  run,
  sleep,
  until,
} = require("../../known-issues/lib");

const QUERIES = ["MATCH (l:Load) RETURN l.id", "MATCH (l:Load {id: 2}) RETURN l.id"];

run(async () => {
  const { net, a, b, c, putBack } = await grownFromOne();
  const links = net.linksOf(a);
  await a.stop();
  putBack();
  callCurrent(a);
  await sleep(2000);
  await mustBeReady([b, c]);
  net.set(links, { hold: true });
  await mustBeReady([a.start([0])]);

  const balancer = proxy(a.port);
  const client = (await jsClient()).connect(balancer.url, { followHints: false });
  const seen = { fed: [] };
  const group = client.watch(
    { all: { query: QUERIES[0] }, second: { query: QUERIES[1] } },
    (state) => Object.assign(seen, { state }),
  );
  await until(() => seen.state?.live, 20000, "a first state");
  client.changes(
    seen.state.revision,
    (r) => {
      seen.fedUpTo = r.revision;
      seen.fed.push(...r.do.filter((d) => d.put?.[0] === "Load").map((d) => d.put[1]));
    },
    (e) => Object.assign(seen, { feedError: e.code }),
  );
  await sleep(1000);

  balancer.to = b.port;
  await commit(a, [{ put: ["Load", 2] }]);
  await until(() => seen.state.members.second.rows.length, 20000, "the wrong row");
  net.reset(links);
  net.heal();
  await sleep(3000);
  balancer.cut();
  await sleep(2000);
  const last = await commit(b, [{ put: ["Note", 3] }]);
  group.sync(last.revision).catch(() => {});
  await until(() => seen.state.live && seen.state.revision >= last.revision, 30000, "the console");
  await sleep(6000);
  await until(() => seen.feedError || seen.fedUpTo >= last.revision, 30000, "the feed");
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
