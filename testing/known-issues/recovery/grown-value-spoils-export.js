// A list of times grows by Cypher appends to 378,000 elements: within the 16 MiB that a vertex may have as stored, but over
// 16 MiB as JSON. Every write is acknowledged. Then the export can't be imported, `restore --url` stops for good, and the feed's
// revision is no commit that a mirror would take. MODE=text appends control characters to a string instead.
// Good: all three work, or the append is refused. CONTROL=1 stops at half the size.
const { run, log, E, connect, WebSocket } = require("../lib/harness");
const { start, mustBeReady, until, cli, commit, read } = require("../lib/nodes");
run(async () => {
  const { nodes, dir } = await start(4, { java: "-Xmx1500m -XX:ActiveProcessorCount=2" });
  const [source, imported, restored, mirror] = nodes;
  const isText = E("MODE", "list") === "text";
  for (const n of nodes) n.start([n.i]);
  await mustBeReady(nodes);
  const c = await connect(source.port);
  const at = (i) => ({
    $datetime: new Date(1.8e12 + 1001 * i).toISOString().replace("Z", "+01:00"),
  });
  await c.load(5000, (i) => ({ put: ["Sensor", i], set: { readings: isText ? "" : [at(0)] } }));
  const more = () =>
    isText ? "\x01\x02\x03\x1b".repeat(90000) : Array.from({ length: 42000 }, (_, i) => at(i));
  let last;
  for (let i = 0; i < (E("CONTROL", 0) ? 5 : 9); i++) {
    last = await until(async () => {
      const r = await c.commit([
        {
          cypher: "MATCH (s:Sensor {id: 2500}) SET s.readings = s.readings + $more",
          params: { more: more() },
        },
      ]);
      return r.code !== "overloaded" && r;
    });
    if (last.code) {
      log(`append ${i} was refused:`, last.code, last.message);
      return true;
    }
  }
  const size = "MATCH (s:Sensor) RETURN count(s), max(size(s.readings))";
  const show = (r) =>
    r.text
      .split("\n")
      .find((l) => /^abreast:/.test(l))
      ?.replaceAll(dir, "")
      .slice(0, 220) ?? "";
  log("the source has", (await read(source, size)).rows);
  const made = [
    await cli("export", `${dir}/all.jsonl`, "--url", source.url),
    await cli("backup", `${dir}/all.abreast`, "--url", source.url),
  ];
  log(
    "export and backup exit",
    made.map((r) => r.rc),
  );
  const a = await cli("import", `${dir}/all.jsonl`, "--url", imported.url);
  log(`import exits ${a.rc}:`, show(a), (await read(imported, size)).rows);
  const b = await cli("restore", `${dir}/all.abreast`, "--url", restored.url);
  log(`restore --url exits ${b.rc}:`, show(b), (await read(restored, size)).rows);
  const ws = new WebSocket(`ws://127.0.0.1:${source.port}/v1/ws`, { maxPayload: 1 << 27 });
  const fed = await new Promise((done) =>
    ws.on("message", (text) => {
      const m = JSON.parse(text);
      if (m.op === "hello")
        ws.send(JSON.stringify({ op: "changes", id: 1, after: last.revision - 1 }));
      else if (m.op === "changed" || m.op === "error") done(m);
    }),
  );
  const mirrored = fed.code ? fed : await commit(mirror, fed.revisions[0].do);
  log("the feed's last revision, sent to a mirror:", mirrored.code ?? "committed");
  const figure = { importWorks: a.rc === 0, restoreWorks: b.rc === 0, mirrorWorks: !mirrored.code };
  log(figure);
  return Object.values(figure).every(Boolean);
});
