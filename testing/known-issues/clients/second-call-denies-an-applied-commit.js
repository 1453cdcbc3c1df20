// A program commits with a `writer` and `seq` of its own. The commit applies, its answer is lost, and the link stays down, so the call gets `unknown_outcome`.
// The program sends it again on the same client, and gets `unavailable`, which by the manual means that it never applies.
// Good: `unknown_outcome` again, or its first outcome. CONTROL=1 brings the link back for the second call.
// Its scene depends on timing.
const { CONTROL, jsClient, log, loneVoter, proxy, read, run, until } = require("../lib");

run(async () => {
  const node = await loneVoter("512m");
  const front = proxy(node.port);
  const client = (await jsClient()).connect(front.url, { followHints: false, timeoutMs: 5000 });
  await until(() => client.node, 60000, "the client to connect");
  const payment = { writer: "till", seq: 1, do: [{ put: ["Account", 1], add: { paid: 10 } }] };
  const pay = () =>
    client.commit(payment).then(
      () => "committed",
      (error) => error.code,
    );
  front.mute = true;
  const first = pay();
  await until(
    async () => (await read(node, "MATCH (a:Account) RETURN a")).rows?.length,
    60000,
    "the commit to apply",
  );
  front.to = undefined;
  front.cut();
  if ((await first) !== "unknown_outcome") throw Error(`the first call got ${await first}`);
  if (CONTROL) Object.assign(front, { to: node.port, mute: false });
  const second = await pay();
  log({ second });
  return ["committed", "unknown_outcome"].includes(second);
});
