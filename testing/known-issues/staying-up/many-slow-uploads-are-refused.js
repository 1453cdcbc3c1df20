// 800 clients on poor links each upload a commit of 100 KB over 25 s, to a node with 256 MiB of heap. Once what has been read of them fills a sixth
// of that, they must wait for the node's two shares. They then end together, and some get "overloaded" because too many commits wait.
// Good: every upload is committed. CONTROL=1 has 300 uploads.
// Depends on timing.
const net = require("node:net");
const { CONTROL, fate, list, log, loneVoter, run, sleep, tally, within } = require("../lib");

const BYTES_A_SECOND = 4000;
async function upload(port, body) {
  const socket = net.connect(port, "127.0.0.1").on("error", () => {});
  const status = new Promise((r) =>
    socket.on("close", () => r("closed")).on("data", (d) => r(`${d}`.slice(9, 12))),
  );
  socket.write(
    `POST /v1/commit HTTP/1.1\r\nHost: 127.0.0.1:${port}\r\nContent-Length: ${body.length}\r\n\r\n`,
  );
  for (let i = 0; i < body.length; i += BYTES_A_SECOND) {
    socket.write(body.slice(i, i + BYTES_A_SECOND));
    await sleep(1000);
  }
  return within(60, status);
}

run(async () => {
  const n = await loneVoter("256m");
  const body = JSON.stringify({ do: [{ put: ["Report", 1], set: { text: "y".repeat(100000) } }] });
  const count = CONTROL ? 300 : 800;
  const uploads = tally(await Promise.all(list(count, () => upload(n.port, body))));
  log({ uploads, node: fate(n) });
  if (!uploads[200]) throw Error("no upload was committed");
  return uploads[200] === count;
});
