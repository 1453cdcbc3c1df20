// One console's subject stays within its 10,000 writer names an hour on each of three nodes. The quota knows neither the graph's limit nor the number
// of nodes, and a name may have 256 bytes. Its names take the quarter of a small graph's limit that all names share, though every one of its writes is refused.
// For 24 hours, every new client then gets graph_full for any commit: other tenants' pages, and the backend too.
// Good: that subject is refused first, and other clients commit. CONTROL=1 makes the same calls under one name.
// Depends on timing.
const A = require("../lib/tenants");
A.run(async () => {
  const nodes = await A.cluster({ voters: 3, heap: "512m", args: ["--graph-mib", "32"] });
  await A.define(nodes[0], {
    book: {
      console: true,
      if: [{ some: "MATCH (t:Truck {id: $auth.carrier}) RETURN t" }],
      do: [{ cypher: "MATCH (t:Truck {id: $auth.carrier}) SET t.booked = true" }],
    },
  });
  await (await A.connect(nodes[0], A.token("write"))).must([{ put: ["Truck", "acme"] }]);
  const draw = (bytes) => `w-${A.crypto.randomBytes(bytes).toString("hex")}`;
  const one = draw(127);
  const answers = [];
  const start = A.now();
  let seq = 0;
  await Promise.all(
    nodes.map(async (node) => {
      const ann = await A.connect(node, A.token("console", "ann", { carrier: "bolt" }));
      for (let i = 0; i < 10000 && A.now() - start < 120000; i += 100)
        answers.push(
          ...(
            await Promise.all(
              Array.from({ length: 100 }, () =>
                ann.call("book", {}, { writer: A.CONTROL ? one : draw(127), seq: ++seq }),
              ),
            )
          ).map((r) => r.code),
        );
    }),
  );
  A.log("ann, in", Math.round((A.now() - start) / 1000), "s:", A.count(answers));
  const bob = await (
    await A.connect(nodes[1], A.token("console", "bob", { carrier: "acme" }))
  ).call("book", {}, { writer: draw(12), seq: 1 });
  const backend = A.cp.spawnSync(
    A.LAUNCHER,
    ["commit", "--url", nodes[2].url, "--cypher", "CREATE (:Truck {id: 2})"],
    { env: { ...process.env, ABREAST_TOKEN: A.token("admin") } },
  );
  A.log({ bob: bob.code ?? bob.op, "abreast commit": `${backend.stdout}${backend.stderr}`.trim() });
  return bob.op === "committed" && backend.status === 0;
});
