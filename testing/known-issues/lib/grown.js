// A lone voter takes a commit, and a snapshot is made of its machine. The cluster then grows to three, and takes 20 more.
const { fs, sleep } = require("./harness");
const { start, mustBeReady, until, cli, commit } = require("./nodes");
module.exports = async () => {
  const net = await start(4);
  const [a, b, c] = net.nodes;
  const voters = [a, b, c];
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
