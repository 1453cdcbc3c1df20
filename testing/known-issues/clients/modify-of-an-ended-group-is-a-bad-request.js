// A full node refuses a group, and a modify that was already on its way gets bad_request, as if its sender were at fault.
// Right: it gets a passing refusal, or no answer. CONTROL=1 gives the node room.
// Depends on timing.
const { CONTROL, cluster, connect, run, until } = require("../lib");

run(async () => {
  await cluster({ args: ["--max-groups", CONTROL ? "10" : "1"] });
  const c = await connect();
  await c.watch("RETURN 1").ready;
  const codes = [];
  c.ws.on("message", (bytes) => codes.push(JSON.parse(bytes).code));
  c.ws.send(JSON.stringify({ op: "subscribe", id: 77, members: { m: { query: "RETURN 2" } } }));
  c.ws.send(JSON.stringify({ op: "modify", id: 77, set: { m: { query: "RETURN 3" } } }));
  return !(await until(() => codes.includes("bad_request"), 5000));
});
