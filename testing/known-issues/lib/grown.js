// A lone voter takes a commit, and a snapshot is made of its machine. The cluster then grows to three,
// which only release 0.7.0 or an earlier one does. It is upgraded to this build, and takes 20 more commits.
const { fs, sleep } = require("./harness");
const { start, mustBeReady, until, cli, commit } = require("./nodes");
module.exports = async () => {
  const growing = process.env.GROWING_LAUNCHER;
  if (!growing) throw Error("set GROWING_LAUNCHER");
  const net = await start(4);
  const [a, b, c] = net.nodes;
  const voters = [a, b, c];
  for (const n of voters) n.launcher = growing;
  a.start([0]);
  await mustBeReady([a]);
  await commit(a, [{ put: ["Payment", "alone"] }]);
  a.signal("SIGSTOP");
  fs.cpSync(a.data, `${net.dir}/snapshot`, { recursive: true });
  a.signal("SIGCONT");
  for (const n of [b, c]) n.start([0, 1, 2]);
  for (const n of [b, c])
    await until(
      async () =>
        (await n.status()) && (await cli("voters", "add", n.name, "--url", a.url)).rc === 0,
      60000,
      "a new voter",
    );
  await mustBeReady(voters);
  for (const n of voters) {
    await n.stop("SIGTERM");
    n.launcher = undefined;
    n.start();
    await mustBeReady(voters);
  }
  let last;
  for (let i = 0; i < 20; i++) {
    last = await commit(voters[i % 3], [{ put: ["Payment", i], set: { by: "three" } }]);
    if (last.code) throw Error(JSON.stringify(last));
  }
  await sleep(500);
  const putBack = () => {
    fs.rmSync(a.data, { recursive: true });
    fs.cpSync(`${net.dir}/snapshot`, a.data, { recursive: true });
  };
  return { net, a, b, c, voters, last, putBack };
};
