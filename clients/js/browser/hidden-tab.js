// Usage: node hidden-tab.js NODE_URL PAGE_PORT   Succeeds if a page's state turns stale
// when its node falls silent, while Chromium wakes that page's chained timers only once a minute.
// The node must allow the page's origin. Test drivers turn the throttling off, so this uses none.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { createServer } from "node:http";
import { connect, createServer as createRelay } from "node:net";
import { tmpdir } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";

const [node, port] = process.argv.slice(2);
const profile = await mkdtemp(`${tmpdir()}/tab-`);

/** A chain of timers with no tick for this long is throttled. */
const THROTTLED_MS = 5000;

let isSilent = false;
const relay = createRelay((near) => {
  const far = connect(Number(node.split(":")[1]), node.split(":")[0]);
  near.on("data", (data) => isSilent || far.write(data)).on("error", () => {});
  far.on("data", (data) => isSilent || near.write(data)).on("error", () => {});
}).listen(0, "127.0.0.1");
await once(relay, "listening");

// The page has a chain of its own, which shows when the browser wakes such timers.
const PAGE = `<!doctype html><script type="module">
  import { connect } from "/src/index.js";
  let live, ticks = 0, tickedAt = 0;
  const tell = () => fetch("/tell?" + JSON.stringify([live, ticks, tickedAt, performance.now()]));
  const tick = () => { ticks++; tickedAt = performance.now(); setTimeout(tick, 100); };
  tick();
  const openSocket = (url) => Object.assign(new WebSocket(url), { onmessage: tell });
  connect("127.0.0.1:${relay.address().port}", { followHints: false, hiddenEveryMs: 0, openSocket })
    .watch({ one: { query: "RETURN 1" } }, (state) => { live = state.live; tell(); });
</script>`;

let told = { at: 0 };
createServer(async (request, answer) => {
  const [path, query] = request.url.split("?");
  if (path === "/tell") {
    const [live, ticks, tickedAt, at] = JSON.parse(decodeURIComponent(query));
    if (at >= told.at) told = { live, ticks, idleMs: at - tickedAt, at };
    answer.end();
  } else if (/^\/src\/[\w-]+\.js$/.test(path)) {
    const source = await readFile(new URL(`..${path}`, import.meta.url));
    answer.writeHead(200, { "content-type": "text/javascript" }).end(source);
  } else {
    answer.writeHead(200, { "content-type": "text/html" }).end(PAGE);
  }
}).listen(Number(port), "127.0.0.1");

const options = [
  "--headless=new",
  "--no-sandbox",
  "--no-first-run",
  "--no-proxy-server",
  "--disable-gpu",
  "--disable-quic",
  "--disable-background-networking",
  "--disable-component-update",
  "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
  // By default, the throttling begins after five minutes.
  "--enable-features=IntensiveWakeUpThrottling:grace_period_seconds/10",
  "--remote-debugging-port=0",
  `--user-data-dir=${profile}`,
];
const browser = spawn("chromium", [...options, `http://127.0.0.1:${port}`], {
  stdio: "ignore",
  env: { ...process.env, TMPDIR: profile },
});
const exited = once(browser, "exit");

async function until(what, isSo) {
  const deadline = performance.now() + 90_000;
  while (!isSo()) {
    assert(performance.now() < deadline, `gave up waiting for ${what}: ${JSON.stringify(told)}`);
    await sleep(50);
  }
}

try {
  await until("a live state", () => told.live);
  const [debugPort] = (await readFile(`${profile}/DevToolsActivePort`, "utf8")).split("\n");
  await fetch(`http://127.0.0.1:${debugPort}/json/new?about:blank`, { method: "PUT" });
  await until("throttling", () => told.live && told.idleMs > THROTTLED_MS);
  const { ticks } = told;
  isSilent = true;
  await until("a stale state", () => !told.live);
  // One wake-up may fall into the wait by chance. A client that is throttled needs two.
  assert(told.ticks - ticks < 2, "the state turned stale only when throttled timers ran");
  console.log("stale while throttled");
} finally {
  browser.kill();
  await exited;
  await rm(profile, { recursive: true, force: true, maxRetries: 20 });
}
process.exit();
