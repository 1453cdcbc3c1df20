// With standard output on a full disk, `watch` stops watching and exits 0 with no word, and `commit` loses the id that it returned and exits 0.
// Good: both fail, as `query` does. CONTROL=1 writes to a file that has room.
const { run, setUp, log, fs, path, CONTROL } = require("../lib/import");
run(async () => {
  const t = await setUp();
  let silent = 0;
  for (const [command, ...args] of [
    ["watch", "--json", ...(CONTROL ? ["--count", "1"] : []), "MATCH (t:Truck) RETURN count(t)"],
    ["commit", "--json", "--cypher", "CREATE (t:Truck) RETURN t.id"],
  ]) {
    const file = CONTROL ? path.join(t.dir, `${command}.json`) : "/dev/full";
    const r = await t.start(command, args, { stdout: fs.openSync(file, "w") }).done;
    const written = fs.statSync(file).size;
    log(
      `${command}: exit ${r.code}, ${written} bytes written, standard error: ${JSON.stringify(r.err.replace(/^abreast: notice.*\n/gm, ""))}`,
    );
    if (r.code === 0 && !written) silent++;
  }
  log(`commands that lost their output and exited 0: ${silent} of 2`);
  return silent === 0;
});
