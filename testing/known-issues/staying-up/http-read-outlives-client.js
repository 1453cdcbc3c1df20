// HTTP reads of over 64 KiB wait for a revision that doesn't come ("min" from another cluster, and a long "wait_ms"),
// and their clients hang up. The node never cancels them, so their memory stays taken until wait_ms (up to 24 days),
// and other clients' large reads and groups get overloaded on an idle node.
// Good: nothing is held for clients that left. CONTROL=1 keeps each request under 64 KiB.
// Depends on timing.
const S = require("../lib/stress");
S.run(async () => {
  const [n] = await S.start("512m");
  const c = await S.connect();
  const query = "RETURN size($text)";
  const text = "x".repeat(S.E("CONTROL", 0) ? 60000 : 1000000);
  const body = JSON.stringify({
    members: { m: { query, params: { text } } },
    min: 1e9,
    wait_ms: 3600000,
  });
  for (let i = 0; i < 30; i++)
    await fetch(`${n.url}/v1/query`, {
      method: "POST",
      body,
      signal: AbortSignal.timeout(500),
    }).catch(() => {});
  await S.sleep(15000);
  const m = await n.metrics();
  const other = await c.read(query, { text: "y".repeat(1000000) });
  S.log({ readsHeld: m.reads, heldMiB: m.view_bytes >> 20, anotherLargeRead: S.codeOf(other) });
  return m.reads === 0;
});
