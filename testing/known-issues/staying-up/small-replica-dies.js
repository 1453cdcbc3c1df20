// A replica has 1,200 MiB of memory (ulimit -d), and the voter room for more. Ordinary writes grow the graph past the
// replica's memory. It says that it is ready and takes consoles to the end, and then dies.
// Good: it stays up, though it may refuse to serve. CONTROL=1 stops writing at 100 MB.
// Depends on timing.
const S = require("../lib/stress");
S.run(async () => {
  await S.start("1g");
  const small = await S.replica(1, {
    java: "-Xmx256m -XX:ActiveProcessorCount=2",
    shell: "ulimit -d 1228800",
    args: ["--history-mib", "64"],
  });
  const c = await S.connect();
  const group = await (await S.connect(small.port)).watch("MATCH (d:Doc) RETURN count(d)").ready;
  const body = "x".repeat(100000);
  let mb = 0;
  let readyAtMb = 0;
  for (; mb < (S.E("CONTROL", 0) ? 100 : 1400) && small.up; mb += 5) {
    const { revision } = await c.must(
      S.list(50, (i) => ({ put: ["Doc", mb * 10 + i], set: { body } })),
    );
    for (let i = 0; i < 200 && group.revision < revision && !group.error; i++) await S.sleep(10);
    if (
      await fetch(`${small.url}/readyz`).then(
        (r) => r.ok,
        () => false,
      )
    )
      readyAtMb = mb;
  }
  await S.sleep(3000);
  S.log(
    S.fs
      .readFileSync(small.log, "utf8")
      .split("\n")
      .filter((l) => /WARN|ERROR|Error|insufficient/.test(l))
      .slice(0, 4)
      .map((l) => l.slice(0, 200))
      .join("\n"),
  );
  S.log({
    writtenMb: mb,
    readyAtMb,
    group: S.codeOf(group),
    replica: small.up ? "runs" : `exited with ${small.exit}`,
  });
  return small.up;
});
