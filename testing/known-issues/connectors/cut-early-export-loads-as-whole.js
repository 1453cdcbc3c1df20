// An export of release 0.3.0 is cut between two lines. It has no mark at its end, so the import loads what is left and exits with 0.
// Good: the import fails, or loads all. CONTROL=1 cuts an export of this release.
// Its scene depends on timing.
const cp = require("node:child_process");
const fs = require("node:fs");
const {
  CONTROL,
  dir,
  LAUNCHER,
  list,
  log,
  mustBeReady,
  mustCommit,
  read,
  recorded,
  release,
  run,
  runAgainst,
  startNode,
  writeFile,
} = require("../lib");

const DOCS = 5000;

async function exportDocs() {
  const launcher = CONTROL ? LAUNCHER : release("0.3.0");
  const source = startNode(0, [0], { launcher });
  await mustBeReady(source);
  await mustCommit(
    source,
    list(DOCS, (i) => ({ put: ["Doc", i], set: { text: "x".repeat(500) } })),
  );
  cp.execFileSync(launcher, ["export", `${dir()}/whole.jsonl`, "--url", source.url]);
}

run(async () => {
  await (CONTROL ? exportDocs() : recorded("export-of-0.3.0", ["whole.jsonl"], exportDocs));
  const target = startNode(1, [1]);
  await mustBeReady(target);
  const lines = fs.readFileSync(`${dir()}/whole.jsonl`, "utf8").trim().split("\n");
  const cut = writeFile("cut.jsonl", `${lines.slice(0, lines.length >> 1).join("\n")}\n`);

  const { rc } = await runAgainst(target, "import", cut);
  const [[loaded]] = (await read(target, "MATCH (d:Doc) RETURN count(d)")).rows;
  log(`the graph has ${loaded} of ${DOCS} documents`);
  return rc !== 0 || loaded === DOCS;
});
