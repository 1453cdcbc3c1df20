// Two tabs of one user each save 1.5 MB over a slow link, so one waits for the other. Whenever another client's prompt request of 1 MB holds the
// node's second share for a moment, the waiting tab's retry finds the memory full and closes the first tab, which is still sending. The waiting tab
// could not have had that share anyway. So an upload is closed, though security.md says that this takes 10 s of silence.
// Good: both commit, one after the other. CONTROL=1 has one tab.
// Depends on timing.
const A = require("../lib/tenants");
const BYTES_A_TICK = 10000;
A.run(async () => {
  const [node] = await A.cluster({ heap: A.E("HEAP", "512m") });
  await A.define(node, {
    save: { console: true, do: [{ cypher: "MERGE (n:Note {id: $id}) SET n.text = $text" }] },
  });
  const writer = await A.connect(node, A.token("write"));
  const report = [{ put: ["Report", 1], set: { text: "y".repeat(1000000) } }];
  if (A.E("OTHER", 1)) setInterval(() => writer.ask({ op: "commit", do: report }), 250);
  const end = A.now() + 25000;
  const text = "x".repeat(1500000);
  const upload = async (tab, request) => {
    const answer = new Promise((r) => {
      tab.on = (m) => m.id === 1 && r(m.code ?? m.op);
      tab.ws.on("close", () => r("closed"));
    });
    for (let at = 0; at < request.length && !tab.closed; at += BYTES_A_TICK, await A.sleep(100))
      tab.ws.send(request.slice(at, at + BYTES_A_TICK), {
        fin: at + BYTES_A_TICK >= request.length,
      });
    return answer;
  };
  const save = async (id) => {
    const token = A.token("console", "ann");
    const request = JSON.stringify({ op: "commit", id: 1, name: "save", params: { id, text } });
    const attempts = [];
    while (A.now() < end && attempts.at(-1) !== "committed")
      attempts.push(await upload(await A.connect(node, token), request));
    return attempts;
  };
  const tabs = await Promise.all(Array.from({ length: A.CONTROL ? 1 : 2 }, (_, i) => save(i)));
  A.log({ tabs });
  return tabs.every((attempts) => attempts[0] === "committed");
});
