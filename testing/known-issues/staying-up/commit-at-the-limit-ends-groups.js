// A JavaScript commit of just 16 MiB passes the client's check, and `follows` then takes it past the limit. The node's refusal has no id, so the client takes itself for refused.
// Every group ends for good, and the commit is called unknown_outcome. Good: too_large for the commit alone. CONTROL=1 makes it 100 bytes shorter.
const h = require("../lib/harness");
const { js } = require("../lib/clients");
h.run(async () => {
  const [node] = await h.cluster({ java: "-Xmx1g" });
  const { connect } = await js();
  const client = connect(node.url);
  const group = client.watch(
    { m: { query: "MATCH (d:Doc) RETURN count(d)" } },
    () => {},
    () => {},
  );
  await group.sync();
  const save = (length) =>
    client.commit({ do: [{ put: ["Doc", 1], set: { text: "x".repeat(length) } }] }).then(
      () => ({ code: "committed" }),
      (e) => e,
    );
  const over = +/has (\d+) bytes/.exec((await save(1 << 24)).message)[1] - (1 << 24);
  const { code } = await save((1 << 24) - over - (h.E("CONTROL", 0) ? 100 : 0));
  await h.sleep(3000);
  h.log(
    `the commit: ${code}; the group is ${group.error ? `over: ${group.error.code}` : "going on"}`,
  );
  return !group.error;
});
