// An import's line is held up on its way. The command is run again and ends, a client changes the vertex, and then that line arrives.
// It fills a request to the last byte, so it has no guard on its import's claim, and overwrites the client's change.
// Good: the change stays. CONTROL=1 makes the line 300 bytes shorter.
// Its scene depends on timing.
const cp = require("node:child_process");
const {
  CONTROL,
  LAUNCHER,
  log,
  loneVoter,
  mustCommit,
  proxy,
  read,
  run,
  writeFile,
} = require("../lib");

run(async () => {
  const node = await loneVoter("1g");
  const lineWith = (note) => JSON.stringify({ do: [{ put: ["A", 1], set: { n: 1, note } }] });
  const room = (16 << 20) - lineWith("").length - (CONTROL ? 300 : 0);
  const file = writeFile("full.jsonl", lineWith("x".repeat(room)));
  const load = (url) =>
    new Promise((resolve) =>
      cp.execFile(LAUNCHER, ["import", "--url", url, "--timeout=300", file], (error, _, stderr) =>
        resolve({ error, stderr }),
      ),
    );
  let between;
  const front = proxy(Number(new URL(node.url).port), {
    async beforeSending(bytes) {
      if (between || !bytes.includes("POST /v1/commit")) return;
      between = await load(node.url);
      await mustCommit(node, [{ put: ["A", 1], set: { n: 2 } }]);
    },
  });
  const late = await load(front.url);
  if (!between || between.error) throw Error(`no second run ended: ${between?.stderr}`);
  const [[n]] = (await read(node, "MATCH (a:A) RETURN a.n")).rows;
  log(`n is ${n}, and the first run said: ${late.stderr.slice(-200)}`);
  return n === 2;
});
