// An import of lines that each add 1 hangs halfway, on a machine whose clock is five minutes slow. It is run again elsewhere, and the first
// run ends before the second has connected. The second applies every line again. Right: the counter is 300. CONTROL=1 gives both one clock.
// Its scene depends on timing.
const {
  CONTROL,
  PORT,
  cluster,
  log,
  proxy,
  read,
  run,
  shiftedClock,
  sleep,
  startCommand,
  until,
  writeFile,
} = require("../lib");

run(async () => {
  const [n] = await cluster();
  const count = async () => (await read(n, "MATCH (c:Counter) RETURN c.n")).rows[0]?.[0];
  const line = '{"if":[{"absent":["Stop",1]}],"do":[{"put":["Counter",1],"add":{"n":1}}]}\n';
  const file = writeFile("adds.jsonl", line.repeat(300));
  async function heldImport(afterBytes, port, env) {
    const gate = { bytes: 0, isOpen: false };
    const beforeSending = (bytes) => {
      gate.bytes += bytes.length;
      return until(() => gate.bytes <= afterBytes || gate.isOpen, 300000);
    };
    const { url } = proxy(n.port, { beforeSending }, port);
    const command = startCommand(["import", "--url", url, "--timeout", "120", file], env);
    await until(() => gate.bytes > afterBytes, 120000, "the import to be held");
    return async () => {
      gate.isOpen = true;
      log((await command.gone).said());
    };
  }
  const finishFirst = await heldImport(40000, PORT + 40, CONTROL ? {} : shiftedClock("-300s"));
  await sleep(2500);
  if ((await count()) === 300) throw Error("the first run was not held halfway");
  const finishSecond = await heldImport(0, PORT + 41);
  await finishFirst();
  await finishSecond();
  log(`the counter is ${await count()}`);
  return (await count()) === 300;
});
