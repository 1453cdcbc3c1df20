// An archive's token is renewed in its file, but the old one expires while a backup is arriving. The command exits.
// Right: it goes on with the new token. CONTROL=1 has no backup under way.
// Depends on timing.
const fs = require("node:fs");
const {
  CONTROL,
  connect,
  dir,
  expiresIn,
  log,
  proxy,
  run,
  securedCluster,
  sleep,
  startArchive,
  token,
  within,
  writeFile,
} = require("../lib");

run(async () => {
  const [n] = await securedCluster();
  const c = await connect(n.port, n.token);
  await c.load(10000, (i) => ({ put: ["Scan", i], set: { data: "x".repeat(5000) } }), 500);
  const link = proxy(n.port);
  const renew = (text) => fs.renameSync(writeFile("next", text), `${dir()}/token`);
  renew(n.token);
  const archive = await startArchive(
    "--url",
    link.url,
    "--token-file",
    "token",
    ...(CONTROL ? [] : ["--keep", "2s"]),
  );
  link.afterAnswering = (bytes) => sleep(bytes.length / 600);
  const expiry = expiresIn(20);
  renew(token("admin", "archive", expiry));
  await sleep(1500);
  await c.must([{ put: ["Order", 1] }]);
  await sleep(1000 * expiry.exp - 5000 - Date.now());
  if (!CONTROL && !fs.existsSync(`${dir()}/past/backup.partial`))
    throw Error("no backup is under way");
  renew(n.token);
  await sleep(7000);
  link.afterAnswering = undefined;
  await within(10, archive.gone);
  log(archive.said());
  return archive.up;
});
