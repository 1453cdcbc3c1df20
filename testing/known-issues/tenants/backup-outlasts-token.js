// A backup goes on streaming after its token has expired, for as long as its reader keeps reading. It holds only data from before the expiry.
// Good: the connection ends when its token expires, as docs/security.md says. CONTROL=1 gives the token an hour.
// Depends on timing.
const A = require("../lib/tenants");
const http = require("node:http");
// More than the sockets' buffers can hold.
const BUFFERED_BYTES = 20 << 20;
A.run(async () => {
  const [node] = await A.cluster();
  const backEnd = await A.connect(node, A.token("write"));
  for (let batch = 0; batch < 50; batch++)
    await backEnd.must(
      Array.from({ length: 1000 }, (_, i) => ({
        put: ["Note", batch * 1000 + i],
        set: { text: A.crypto.randomBytes(750).toString("base64") },
      })),
    );
  A.keyOf("admin");
  const exp = Math.floor(Date.now() / 1000) + (A.CONTROL ? 3600 : 2);
  const headers = { authorization: `Bearer ${A.token("admin", "admin", { exp })}` };
  const answer = await new Promise((ok, no) =>
    http.get(`${node.url}/v1/backup`, { headers }, ok).on("error", no),
  );
  if (answer.statusCode !== 200) throw Error(`the backup got ${answer.statusCode}`);
  let lateBytes = 0;
  answer.on("data", (bytes) => {
    if (Date.now() > exp * 1000) lateBytes += bytes.length;
    answer.pause();
    setTimeout(() => answer.resume(), 15);
  });
  answer.on("error", () => {});
  await new Promise((ok) => answer.on("close", ok));
  A.log({ lateBytes, complete: answer.complete });
  return lateBytes < BUFFERED_BYTES;
});
