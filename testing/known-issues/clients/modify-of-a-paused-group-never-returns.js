// A program pauses a group, and waits for a modify of it, which never ends. Right: it ends within the timeout. CONTROL=1 resumes first.
const { CONTROL, cluster, jsClient, run, until, within } = require("../lib");

run(async () => {
  const [n] = await cluster();
  const client = (await jsClient()).connect(n.url, { timeoutMs: 3000 });
  const group = client.watch({ m: { query: "RETURN 1" } }, () => {});
  await until(() => group.state?.live, 60000, "the group");
  group.pause();
  if (CONTROL) group.resume();
  const modified = group.modify({ set: { m: { query: "RETURN 2" } } }).catch((error) => error);
  return (await within(12, modified)) !== "no answer";
});
