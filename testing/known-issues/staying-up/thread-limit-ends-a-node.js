// A ready node may start no further thread for a few seconds, as at a container's limit on tasks. Clients use it in ordinary ways meanwhile.
// Good: the node stays up, and serves a client afterwards. CONTROL=1 sets no limit. It needs root, setpriv and prlimit.
// Depends on timing.
const cp = require("node:child_process");
const {
  codeOf,
  connect,
  CONTROL,
  fate,
  jvm,
  list,
  log,
  loneVoter,
  PORT,
  run,
  serves,
  sleep,
  within,
} = require("../lib");

run(async () => {
  const uid = 60000 + (PORT % 5000);
  const as = `setpriv --reuid ${uid} --regid ${uid} --clear-groups`;
  const n = await loneVoter("512m", {
    shell: `chmod 777 .; set -- ${as} "$@"`,
    java: `${jvm("512m")} -Djava.io.tmpdir=.`,
  });
  const c = await connect();
  const seen = {};
  const limit = (count) =>
    n.up && !CONTROL && cp.execSync(`${as} prlimit --pid ${n.p.pid} --nproc=${count}:`);
  const uses = {
    commit: () => c.commit([{ put: ["Truck", 1] }]),
    read: () => c.read("MATCH (t:Truck) RETURN t.id"),
    group: () => c.watch("MATCH (t:Truck) RETURN count(t)").ready,
    "large commit": () =>
      c.commit(list(30000, (i) => ({ put: ["Truck", i], set: { plate: `B-${i}` } }))),
    "long guard": () =>
      c.commit([], { if: [{ none: 'MATCH (t:Truck) WHERE t.plate ENDS WITH "x" RETURN t' }] }),
    constraint: () =>
      c.commit([{ cypher: "CREATE CONSTRAINT FOR (t:Truck) REQUIRE t.plate IS UNIQUE" }]),
    feed: () => c.ask({ op: "changes", after: 0 }),
    backup: () =>
      fetch(`${n.url}/v1/backup`).then(
        (r) => r.arrayBuffer().then(() => String(r.status)),
        () => "failed",
      ),
  };
  limit(1);
  for (const [name, use] of Object.entries(uses))
    if (n.up) {
      seen[name] = codeOf(await within(6, use()));
      await sleep(500);
    }
  limit(4096);
  const ok = await serves(n);
  log(
    "under the limit",
    seen,
    `; the node ${fate(n)}, and ${ok ? "answers" : "does not answer"} a new client`,
  );
  return ok;
});
