// The identity provider is down, and two of three voters are restarted in turn. They have no keys now, yet say that they are ready,
// and answer valid tokens with "unauthorized", which is final. A client that meets both ends its groups for good, though the third voter would serve it.
// Good: a node that has never had the keys is not ready, or answers "unavailable", and every group goes on. CONTROL=1 leaves the provider up.
const A = require("../lib/tenants");
const P = require("../lib/provider");
const { pathToFileURL } = require("node:url");
A.run(async () => {
  const { connect } = await import(pathToFileURL(A.path.resolve(process.argv[4], "src/node.js")));
  const key = P.key("one");
  const provider = P.serve([key.jwk]);
  const nodes = await A.cluster({ voters: 3, heap: "512m", args: provider.args });
  await A.define(nodes[0], { me: { query: "RETURN $auth.sub" } });
  await A.sleep(1000);
  const states = [];
  const open = () => {
    for (let i = 0; i < 30; i++) {
      const s = { status: "none" };
      const client = connect(
        nodes.map((n) => n.url),
        { token: key.token(`user${states.push(s)}`) },
      );
      client.watch(
        { m: { name: "me" } },
        (state) => (s.status = state.live ? "live" : "stale"),
        (error) => (s.status = `ended: ${error.code}`),
      );
    }
  };
  open();
  await A.sleep(2000);
  A.log("before:", A.count(states.map((s) => s.status)));
  if (!A.CONTROL) provider.trouble = (answer) => answer.writeHead(503).end();
  const restarted = [];
  for (const node of nodes.slice(0, 2)) {
    await node.stop("SIGTERM");
    node.start();
    const ready = await A.ready(node, 20000);
    await A.sleep(1000);
    restarted.push({
      ready,
      validTokenGets: (
        await A.http(node, key.token(), "/v1/query", { members: { m: { name: "me" } } })
      ).status,
    });
  }
  open();
  await A.sleep(6000);
  provider.trouble = null;
  await A.sleep(8000);
  A.log({ restarted, groupsAfterTheProviderIsBack: A.count(states.map((s) => s.status)) });
  return (
    states.every((s) => s.status === "live") &&
    !restarted.some((r) => r.ready && r.validTokenGets === 401)
  );
});
