// A shared console shows Ann's loads through a named query that reads $auth.sub. While its connection is down, Bob signs in: the token source now gives his
// token. On the resume the node knows that the fingerprint differs and that a snapshot is owed, but with no newer revision its `subscribed` says nothing of that.
// So the client turns Ann's stale rows live on Bob's connection, until his snapshot comes. Good: the state stays stale until that push.
// CONTROL=1 has one unrelated commit land during the outage.
const { E, now, log, cluster, run, cleanups, PORT, fs, os, path } = require("../lib/harness");
const { cli } = require("../lib/operator");
const { js, proxy, until } = require("../lib/clients");

run(async () => {
  const dir = fs.mkdtempSync(path.join(os.tmpdir(), "abreast-"));
  const secret = `${dir}/secret`;
  cleanups.push(() => fs.rmSync(dir, { recursive: true }));
  fs.writeFileSync(secret, require("node:crypto").randomBytes(32).toString("hex"), { mode: 0o600 });
  const token = async (role, subject, seconds = "3600") =>
    (
      await cli(
        "token",
        "--secret-file",
        secret,
        "--role",
        role,
        "--subject",
        subject,
        "--seconds",
        seconds,
      )
    ).text;
  const { connect } = await js();
  const [n] = await cluster({ java: "-Xmx1g", args: ["--secret-file", secret] });
  const admin = await token("admin", "root");
  const front = proxy(PORT + 20, n.port);
  fs.writeFileSync(
    `${dir}/names.json`,
    JSON.stringify({
      mine: { query: "MATCH (:User {id: $auth.sub})-[:OWNS]->(l:Load) RETURN l.id" },
    }),
  );
  const defined = await cli("define", "--url", n.url, "--token", admin, `${dir}/names.json`);
  if (defined.rc) throw Error(defined.text);
  const writer = connect(n.url, { token: admin });
  await writer.commit({
    do: ["ann", "bob"].flatMap((u) => [
      { put: ["User", u] },
      { put: ["Load", `${u}'s load`] },
      { link: [["User", u], "OWNS", ["Load", `${u}'s load`]] },
    ]),
  });
  const bob = await token("console", "bob");
  let current = await token("console", "ann", "8");
  let given;
  let states = [];
  const client = connect(front.url, { followHints: false, token: () => (given = current) });
  const group = client.watch({ mine: { name: "mine" } }, (s) =>
    states.push({
      at: Math.round(now()),
      live: s.live,
      revision: s.revision,
      load: s.members.mine.rows[0][0],
    }),
  );
  await group.sync();
  front.to = undefined;
  front.cut();
  current = bob;
  if (!(await until(() => given === bob, 20000))) throw Error("the token was not renewed");
  if (E("CONTROL")) await writer.commit({ do: [{ put: ["Other", 1] }] });
  states = [];
  front.to = n.port;
  await until(() => states.some((s) => s.load.startsWith("bob")), 20000);
  log("the states on Bob's connection:", states);
  const wrong = states.filter((s) => s.live && s.load.startsWith("ann")).length;
  log("live states with Ann's rows:", wrong);
  return !wrong;
});
