// A node that has yet to join answers a WebSocket handshake that has no token with what it waits for: the voters' addresses, and why each fails.
// That is the text of /v1/status, which needs a token, and which a console may not have.
// Good: with no token the answer names no other node. CONTROL=1 asks /v1/status.
const A = require("../lib/tenants");
A.run(async () => {
  const at = [0, 3, 6].map((i) => `127.0.0.1:${A.PORT + i}`);
  const node = { url: `http://${at[0]}` };
  const p = A.cp.spawn(
    A.LAUNCHER,
    [
      "node",
      "--data",
      `${A.home}/data`,
      "--listen",
      at[0],
      "--voters",
      at.join(),
      "--secret-file",
      A.secretFile,
    ],
    { stdio: "ignore", env: { ...process.env, ABREAST_JAVA_OPTS: "-Xmx512m" } },
  );
  const gone = new Promise((r) => p.on("exit", r));
  A.nodes.push({
    stop: () => {
      p.kill("SIGKILL");
      return gone;
    },
  });
  for (let i = 0; i < 300 && !(await A.http(node, null, "/readyz").catch(() => null)); i++)
    await A.sleep(100);
  await A.sleep(3000);
  const answer = A.CONTROL
    ? JSON.stringify(await A.http(node, null, "/v1/status"))
    : await new Promise((r) => {
        new A.WebSocket(`ws://${at[0]}/v1/ws`)
          .on("unexpected-response", (_, response) => response.once("data", (d) => r(`${d}`)))
          .on("open", () => r("opened"))
          .on("error", (e) => r(e.message));
      });
  A.log(answer);
  return !answer.includes(at[1]);
});
