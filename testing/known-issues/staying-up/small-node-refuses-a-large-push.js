// A group of nine members of 4 MB each is the only work of a node with a heap of 256 MiB. It gets overloaded, though no later try will do better.
// Good: a snapshot, or too_large. CONTROL=1 has five members.
const { CONTROL, connect, list, log, loneVoter, run } = require("../lib");

run(async () => {
  const n = await loneVoter("256m");
  const c = await connect(n.port);
  await c.load(4000, (i) => ({ put: ["Doc", i], set: { text: i + "x".repeat(1000) } }), 1000);
  const member = (k) => [`m${k}`, { query: "MATCH (d:Doc) RETURN d.text, $k", params: { k } }];
  const members = Object.fromEntries(list(CONTROL ? 5 : 9, member));
  const answer = await new Promise((resolve) => {
    c.ws.on("message", (bytes) => {
      const message = JSON.parse(bytes);
      if (message.op === "snapshot" || message.op === "error") resolve(message);
    });
    c.ask({ op: "subscribe", members });
  });
  log(answer.op, answer.code ?? "", answer.message ?? "");
  return answer.op === "snapshot" || answer.code === "too_large";
});
