// One console subject with tabs on each of three voters of 640 MiB gets 16 MiB on each, and so fills the leader's 20 MiB of room.
// Small commits have a reserve, but others' commits of over 64 KiB are refused.
// Good: others are served (docs/security.md, A subject's share). CONTROL=1 puts all tabs on one node.
// Depends on timing.
const {
  cluster,
  CONTROL,
  define,
  log,
  now,
  run,
  setting,
  signIn,
  sleep,
  tally,
} = require("../lib");

run(async () => {
  const voters = await cluster({
    voters: setting("VOTERS", 3),
    heap: setting("HEAP", "640m"),
    args: ["--graph-mib", "256", "--history-mib", "64"],
  });
  const [n] = voters;
  await define(n, {
    save: {
      console: true,
      sees: "all",
      if: [{ some: "RETURN $text IS NOT NULL" }],
      do: [{ put: ["Doc", 1], set: { a: 1 } }],
    },
  });
  const text = "x".repeat(setting("KB", 7000) * 1000);
  const tabs = await Promise.all(
    Array.from({ length: setting("TABS", 6) }, (_, i) =>
      signIn(CONTROL ? n : voters[i % 3], "console", "ann"),
    ),
  );
  const others = {
    bob: await signIn(n, "console", "bob"),
    writer: await signIn(n, "write"),
  };
  const seen = { ann: [], bob: [], writer: [] };
  const note = (who) => (r) => seen[who].push(r.code ? `${r.code}: ${r.message}` : "ok");
  const end = now() + setting("SECS", 10) * 1000;
  const upload = async (c) => {
    for (let i = 0; now() < end; i++) {
      const r = await c.call("save", { text: i + text });
      note("ann")(r);
      if (r.code) await sleep(100);
    }
  };
  const open = tabs.map(upload);
  for (; now() < end; await sleep(50)) {
    open.push(
      others.bob.call("save", { text: "y".repeat(setting("BOB_KB", 70) * 1000) }).then(note("bob")),
    );
    open.push(
      others.writer
        .ask({ op: "commit", do: [{ put: ["Truck", 1], set: { at: now() } }] })
        .then(note("writer")),
    );
  }
  await Promise.all(open);
  for (const who in seen) log(who, tally(seen[who]));
  await sleep(2000);
  for (const v of voters) if (!v.up) log(`${v.url} exited with ${v.exit}: ${v.tail(4)}`);
  if (!seen.ann.includes("ok")) throw Error("no upload applied");
  return ![...seen.bob, ...seen.writer].some((s) =>
    s.startsWith("overloaded: too many commits are waiting"),
  );
});
