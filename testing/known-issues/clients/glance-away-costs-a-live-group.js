// A console's tab is hidden and shown again on a full node. The client asks for each group anew, only to change its pace, and some are refused.
// Right: all are live again. CONTROL=1 gives hiddenEveryMs: 0.
// Depends on timing.
const {
  CONTROL,
  define,
  jsClient,
  list,
  run,
  securedCluster,
  sleep,
  token,
  until,
} = require("../lib");

run(async () => {
  const [n] = await securedCluster({ args: ["--max-groups", "40"] });
  await define(n, { one: { query: "RETURN $p" } });
  const { connect: open } = await jsClient();
  const watch = (client, p) => client.watch({ m: { name: "one", params: { p } } }, () => {});
  const countLive = (groups) => groups.filter((group) => group.state?.live).length;
  const page = Object.assign(new EventTarget(), { visibilityState: "visible" });
  globalThis.document = page;
  const client = open(n.url, {
    token: token("console", "ann"),
    ...(CONTROL && { hiddenEveryMs: 0 }),
  });
  const own = list(8, (p) => watch(client, p));
  delete globalThis.document;
  await Promise.all(own.map((group) => group.sync()));
  const others = list(50, (i) => watch(open(n.url, { token: token("console", `user${i}`) }), i));
  await until(() => countLive([...own, ...others]) >= 40, 30000, "the node to fill");

  for (const [visibilityState, ms] of [
    ["hidden", 12000],
    ["visible", 1000],
  ]) {
    Object.assign(page, { visibilityState }).dispatchEvent(new Event("visibilitychange"));
    await sleep(ms);
  }
  return !!(await until(() => countLive(own) === own.length, 15000));
});
