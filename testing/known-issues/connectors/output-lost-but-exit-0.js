// `query`, `token` and `export` fail if their output can't be written. But `abreast define --json > names.json`, the way to save
// the definitions, exits 0 on a full disk, and so do `status`, `status --json` and `views`.
// Good: each exits 1, as `query` and `export` do. CONTROL=1 tries only those two.
const { E, log, ready, run, fs, cp, LAUNCHER } = require("../lib/harness");
const { node } = require("../lib/operator");
run(async () => {
  const a = node(0, [0]);
  if (!(await ready(a))) throw Error(a.tail());
  await fetch(`${a.url}/v1/definitions`, { method: "POST", body: '{"one":{"query":"RETURN 1"}}' });
  await fetch(`${a.url}/v1/commit`, { method: "POST", body: '{"do":[{"put":["A",1]}]}' });
  const commands = [
    ["query", "RETURN 1"],
    ["export"],
    ...(E("CONTROL", 0) ? [] : [["define", "--json"], ["status"], ["status", "--json"], ["views"]]),
  ];
  const silent = commands.filter((c) => {
    const { status } = cp.spawnSync(LAUNCHER, [...c, "--url", a.url], {
      stdio: ["ignore", fs.openSync("/dev/full", "w"), "ignore"],
    });
    log(`abreast ${c.join(" ")} > /dev/full: exit ${status}`);
    return status === 0;
  });
  log(`${silent.length} of ${commands.length} commands lost their output and exited 0`);
  return silent.length === 0;
});
