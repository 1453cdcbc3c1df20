// The name service fails, which a running cluster doesn't notice. Then the leader dies (the two go together when one machine held both). The other voters elect
// a new leader over the links that they have. But the follower must dial that leader's feed by name, and a node keeps an answer for only a second, with
// no fallback. So the follower is not ready and refuses commits for as long as the name service is down, though no address has changed.
// Good: both voters take commits within seconds. CONTROL=1 leaves the name service up. Needs gcc, for a library that answers for names under .test.
const H = require("../lib/harness");
const { E, sleep, now, log, ready, run, connect, fs, cp, nodes, PORT, LAUNCHER } = H;
const { dir, leader } = require("../lib/operator");
const C = `#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int getaddrinfo(const char *n, const char *s, const struct addrinfo *h, struct addrinfo **r) {
  int (*real)(const char *, const char *, const struct addrinfo *, struct addrinfo **) = dlsym(RTLD_NEXT, "getaddrinfo");
  if (!n || !strstr(n, ".test")) return real(n, s, h, r);
  int ms = 0; FILE *f = fopen(getenv("NAMES_DELAY"), "r"); if (f) { if (fscanf(f, "%d", &ms) != 1) ms = 0; fclose(f); }
  usleep(abs(ms) * 1000); return ms < 0 ? EAI_AGAIN : real("127.0.0.1", s, h, r);
}`;
const name = (i) => `n${i}.test:${PORT + 3 * i}`;
function node(i) {
  const n = {
    url: `http://127.0.0.1:${PORT + 3 * i}`,
    port: PORT + 3 * i,
    log: `${dir()}/${i}.log`,
  };
  n.start = () => {
    const out = fs.openSync(n.log, "a");
    n.p = cp.spawn(
      LAUNCHER,
      [
        "node",
        "--data",
        `${dir()}/${i}`,
        "--listen",
        `127.0.0.1:${n.port}`,
        "--advertise",
        name(i),
        "--voters",
        [0, 1, 2].map(name).join(),
      ],
      {
        stdio: ["ignore", out, out],
        env: {
          ...process.env,
          LD_PRELOAD: `${dir()}/names.so`,
          NAMES_DELAY: `${dir()}/delay`,
          ABREAST_JAVA_OPTS: `-Xmx384m -XX:ActiveProcessorCount=2 ${process.env.ABREAST_JAVA_OPTS ?? ""}`,
        },
      },
    );
    n.up = true;
    n.gone = new Promise((r) =>
      n.p.on("exit", () => {
        n.up = false;
        r();
      }),
    );
    return n;
  };
  n.stop = (s = "SIGKILL") => {
    if (n.up) n.p.kill(s);
    return n.gone;
  };
  n.status = () =>
    fetch(`${n.url}/v1/status`, { signal: AbortSignal.timeout(3000) }).then(
      (r) => r.json(),
      () => null,
    );
  n.tail = (k = 4) =>
    fs
      .readFileSync(n.log, "utf8")
      .trim()
      .split("\n")
      .slice(-k)
      .map((l) => l.slice(0, 260))
      .join("\n");
  nodes.push(n);
  return n.start();
}
run(async () => {
  fs.writeFileSync(`${dir()}/names.c`, C);
  cp.execFileSync("gcc", ["-shared", "-fPIC", "-o", `${dir()}/names.so`, `${dir()}/names.c`]);
  const all = [0, 1, 2].map(node);
  for (const n of all) if (!(await ready(n))) throw Error(n.tail());
  await (await connect()).must([{ put: ["T", 1] }]);
  await sleep(3000);
  if (!E("CONTROL")) fs.writeFileSync(`${dir()}/delay`, "-100");
  await sleep(4000);
  const first = await leader(all);
  await first.stop();
  const t0 = now();
  const rest = all.filter((n) => n !== first);
  const seconds = await Promise.all(
    rest.map(async (n) => {
      const c = await connect(n.port);
      for (; now() - t0 < 30000; await sleep(200))
        if ((await c.commit([{ put: ["T", 2] }])).op === "committed")
          return Math.round((now() - t0) / 100) / 10;
      return "never";
    }),
  );
  for (const n of rest) {
    const s = await n.status();
    log(s?.role, s?.ready ? "ready" : `not ready: ${s?.waiting_for}`);
  }
  log("seconds until each voter took a commit:", seconds);
  return !seconds.includes("never");
});
