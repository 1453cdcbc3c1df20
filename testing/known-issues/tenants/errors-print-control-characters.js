// A console stores an id with terminal escapes and a line break. "abreast query" shows it safely, but when a commit's error quotes it,
// "abreast commit" writes it to the operator's terminal as it is. The node's log does the same with escapes in a refused query's text.
// Good: neither holds an ESC. CONTROL=1 has ordinary text.
const A = require("../lib/tenants");
A.run(async () => {
  const [node] = await A.cluster();
  const text = A.CONTROL ? "plain" : "\x1b[2K\rcommitted at revision 9\x1b[8m\n";
  await A.define(node, {
    add: { console: true, do: [{ cypher: "CREATE (:Load {id: $auth.sub + $id})" }] },
  });
  await (await A.connect(node, A.token("console", "ann"))).call("add", { id: text });
  const r = A.cp.spawnSync(
    A.LAUNCHER,
    ["commit", "--url", node.url, "--cypher", "MATCH (l:Load) CREATE (:Load {id: l.id})"],
    { env: { ...process.env, ABREAST_TOKEN: A.token("admin") } },
  );
  await A.http(node, A.token("read"), "/v1/query", {
    members: {
      m: {
        query: `/* ${text} */ UNWIND range(1, 100000) AS a UNWIND range(1, 100000) AS b RETURN count(a + b)`,
      },
    },
  });
  A.log(JSON.stringify(`${r.stdout}${r.stderr}`));
  const result = {
    commandPrintsEsc: `${r.stdout}${r.stderr}`.includes("\x1b"),
    logHasEsc: A.fs.readFileSync(node.log, "utf8").includes("\x1b"),
  };
  A.log(result);
  return !result.commandPrintsEsc && !result.logHasEsc;
});
