// An update may use $auth.sub, but its dry run says that it would stop. Right: both succeed, or both are refused. CONTROL=1 passes a parameter.
const { CONTROL, abreast, mustCommit, run, securedCluster } = require("../lib");

run(async () => {
  const [n] = await securedCluster();
  await mustCommit(n, [{ put: ["Part", 1] }]);
  const statement = CONTROL
    ? ["MATCH (p:Part) SET p.by = $who", "-p", "who=ann"]
    : ["MATCH (p:Part) SET p.by = $auth.sub"];
  const dry = await abreast(n, "update", "--dry-run", ...statement);
  const real = await abreast(n, "update", ...statement);
  return !dry.rc === !real.rc;
});
