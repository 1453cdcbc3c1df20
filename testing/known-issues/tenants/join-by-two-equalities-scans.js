// One MATCH joins loads to the user's trucks by one equality, and to the user by another. No index answers either, so it scans all loads for each truck.
// Good: it answers, and is not too_expensive. CONTROL=1 writes the permission first.
const {
  CONTROL,
  cluster,
  define,
  jvm,
  log,
  release,
  run,
  secured,
  setting,
  settle,
  signIn,
} = require("../lib");

run(async () => {
  const old = setting("RELEASE");
  const [node] = await cluster({ ...secured(), java: jvm("2g"), launcher: old && release(old) });
  const tests = ["l.truck = t.plate", "l.carrier = u.carrier"];
  const query = `MATCH (u:User {id: $auth.sub})-[:OWNS]->(t:Truck), (l:Load)
    WHERE ${(CONTROL ? tests.reverse() : tests).join(" AND ")} RETURN count(*)`;
  await define(node, { carried: { query } });
  const writer = await signIn(node, "write");
  await writer.must([{ put: ["User", "ann"], set: { carrier: "c0" } }]);
  await writer.load(1000, (id) => [
    { put: ["Truck", id], set: { plate: id * 50 } },
    { link: [["User", "ann"], "OWNS", ["Truck", id]] },
  ]);
  await writer.load(50000, (id) => ({
    put: ["Load", id],
    set: { carrier: `c${id % 50}`, truck: id },
  }));
  const ann = await signIn(node, "console", "ann", {});
  const answer = await settle(() => ann.readNamed("carried", {}));
  log(answer);
  return JSON.stringify(answer) === "[[1000]]";
});
