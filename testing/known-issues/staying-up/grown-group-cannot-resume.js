// A group grows by modifies, each of them small, until its members' parameters pass 16 MiB: here 200 panels with 3,000 ids each. The node accepts every one. But a resume sends
// all members in one request, which is then past the limit. In JavaScript the error is thrown in the socket's handler, so a lost connection ends a Node program, and `onError` hears nothing.
// Good: the modify that passes the limit is refused, or the group resumes, or it ends through `onError` while the client's other work goes on. CONTROL=1 has 100 panels.
// Depends on timing.
const { E, log, cluster, run, PORT } = require("../lib/harness");
const { js, proxy, until } = require("../lib/clients");

run(async () => {
  const { connect } = await js();
  const [n] = await cluster({ java: "-Xmx3g" });
  const front = proxy(PORT + 20, n.port);
  const client = connect(front.url, { followHints: false });
  const panel = (p) => ({
    query: "MATCH (l:Load) WHERE l.id IN $ids RETURN count(l)",
    params: { ids: [...Array(3000).keys()].map((i) => `load-${p}-${i}`.padEnd(30, "0")) },
  });
  let ended;
  let thrown;
  let panels = 1;
  const group = client.watch(
    { p0: panel(0) },
    () => {},
    (e) => (ended = e.code),
  );
  const small = client.watch({ m: { query: "RETURN 1" } }, () => {});
  for (; panels < (E("CONTROL") ? 100 : 200); panels++)
    if (
      await group.modify({ set: { [`p${panels}`]: panel(panels) } }).then(
        () => false,
        (e) => {
          log("a modify is refused:", e.message);
          return true;
        },
      )
    )
      break;
  log(
    "the group has",
    Object.keys(group.state.members).length,
    "members, and is live:",
    group.state.live,
  );
  process
    .removeAllListeners("uncaughtException")
    .on("uncaughtException", (e) => (thrown ??= e.message));
  front.cut();
  await until(() => !small.state.live, 5000);
  await until(() => thrown || (small.state.live && (ended || group.state.live)), 30000);
  log("after a lost connection:", {
    live: group.state.live,
    onError: ended,
    uncaught: thrown,
    otherGroupLive: small.state.live,
  });
  log("uncaught exceptions:", +!!thrown);
  return !thrown && small.state.live;
});
