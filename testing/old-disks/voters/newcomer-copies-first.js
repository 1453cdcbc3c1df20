// Three voters start from a large backup, and take only ten commits, so the log is short. One is down, and a fourth is added, which every
// commit then needs. It must not get its vote before it has copied the checkpoint.
// Good: no commit is refused meanwhile, and none waits for 750 ms. A busy machine can spoil that.
// Depends on timing.
// Not in CI: it takes minutes, and needs a quiet machine.
const {
  cli,
  dir,
  leader,
  log,
  now,
  run,
  setting,
  sleep,
  startNode,
  until,
} = require("../../known-issues/lib");
const { up, write } = require("../lib/steps");

run(async () => {
  const source = startNode(9, [9]);
  const truck = (i) => ({
    put: ["Truck", i],
    set: { name: `truck-number-${i}-with-a-long-name`, n: i % 977 },
  });
  await (await up(source)).load(setting("N", 6000000), truck);
  const backup = `${dir()}/backup`;
  await cli("backup", backup, "--url", source.url);
  await source.stop();
  const restored = await cli("restore", backup, "--data", `${dir()}/0`);
  if (restored.rc) throw Error(restored.text);
  const voters = [0, 1, 2].map((i) => startNode(i, [0, 1, 2]));
  for (const n of voters) await up(n);
  const first = await leader(voters);
  await write(first, "Early", 10);
  const newcomer = startNode(3, [0, 1, 2, 3]);
  await until(() => /not one of the voters/.test(newcomer.said()), 60000, "the newcomer");
  await voters.find((n) => n !== first).stop();

  const c = await up(first);
  const figure = { refused: 0, slowestMs: 0 };
  let end = Infinity;
  const added = cli("voters", "add", newcomer.at, "--url", first.url).finally(() => {
    end = now() + 3000;
  });
  for (; now() < end; await sleep(20)) {
    const began = now();
    if ((await c.commit([{ put: ["Counter", 1], add: { n: 1 } }])).code) figure.refused++;
    figure.slowestMs = Math.max(figure.slowestMs, Math.round(now() - began));
  }
  log(await added, figure);
  return !(await added).rc && !figure.refused && figure.slowestMs < 750;
});
