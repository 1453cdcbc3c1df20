// The rules of `follows` speak of any commit of the writer that has an outcome, but the log counts only those that had
// the field themselves. So a commit that follows an applied one gets out_of_order for good, with the false message that it
// "has no outcome yet", and a commit that was given up still lands after a later one.
// Good: the first applies and the second gets `expired`. CONTROL=1 gives every commit the field.
const { run, cluster, connect, log, E } = require("../lib/harness");
run(async () => {
  await cluster({ java: "-Xmx256m -XX:ActiveProcessorCount=2", args: ["--graph-mib", "256"] });
  const c = await connect();
  const first = E("CONTROL", 0) ? { follows: 0 } : {};
  const status = (s) => [{ put: ["Truck", 1], set: { status: s } }];
  await c.commit(status("one"), { writer: "a", seq: 1, ...first });
  const next = await c.commit(status("two"), { writer: "a", seq: 2, follows: 1 });
  await c.commit(status("newer"), { writer: "b", seq: 2, ...first });
  const late = await c.commit(status("older"), { writer: "b", seq: 1, follows: 0 });
  log({
    afterAnAppliedCommit: next.message ?? next.op,
    overtaken: late.code ?? late.op,
    status: await c.read("MATCH (t:Truck) RETURN t.status"),
  });
  return next.op === "committed" && late.code === "expired";
});
