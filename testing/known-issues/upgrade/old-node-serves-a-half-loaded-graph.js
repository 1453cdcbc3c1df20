// A named query hides a document from the users whom an edge bars from it. The import of an export into a node of release 0.8.0 stalls
// before the edges. That node ignores the mark of an unfinished load, so it shows the document to a barred user.
// Good: her read is refused, or lacks the document. CONTROL=1 imports into this release.
// Its scene depends on timing.
const {
  cli,
  CONTROL,
  define,
  list,
  log,
  mustBeReady,
  mustCommit,
  mustRun,
  proxy,
  read,
  release,
  run,
  secured,
  signIn,
  startNode,
  until,
} = require("../lib");

run(async () => {
  const launcher = CONTROL ? undefined : release("0.8.0");
  const [source, target] = [startNode(0, [0]), startNode(1, [1], { launcher, ...secured() })];
  await mustBeReady(source, target);
  await mustCommit(source, [
    { put: ["Doc", 1], set: { title: "complaint" } },
    { put: ["User", "ann"] },
    ...list(20000, (i) => ({ put: ["Visit", i] })),
    { link: [["User", "ann"], "BARRED_FROM", ["Doc", 1]] },
  ]);
  await mustRun("export", "graph.jsonl", "--url", source.url);
  const query =
    "MATCH (d:Doc) WHERE NOT (d)<-[:BARRED_FROM]-(:User {id: $auth.sub}) RETURN d.title";
  await define(target, { docs: { query } });

  // The link carries nothing more once the document has arrived.
  const hasDoc = async () => (await read(target, "MATCH (d:Doc) RETURN d.id")).rows?.length > 0;
  const link = proxy(target.port, {
    async beforeSending() {
      if (await hasDoc()) await new Promise(() => {});
    },
  });
  cli("import", "graph.jsonl", "--url", link.url, "--token", target.token).then(({ text }) =>
    log(text),
  );
  await until(hasDoc, 60000, "the document");

  const answer = await (await signIn(target, "console", "ann")).readNamed("docs");
  const [[edges]] = (await read(target, "MATCH ()-[e:BARRED_FROM]->() RETURN count(e)")).rows;
  if (edges > 0) throw Error("the import did not stall");
  log("the barred user reads", answer);
  return !(answer.length > 0);
});
