// The cluster has a policy for Load. A file has a named write whose unmarked `none` guard reads Load, which consoles are refused under that policy.
// `abreast define --check FILE` judges the file as if the cluster had no policy. It says that no definition is refused, and `define` then refuses the file.
// Good: the check and `define` agree. CONTROL=1 repeats the policy in the file.
const { cli, CONTROL, log, mustBeReady, mustRun, run, startNode, writeFile } = require("../lib");

run(async () => {
  const voter = startNode(0, [0]);
  const policy = { loads: { label: "Load", visible: "this.carrier = $auth.carrier" } };
  await mustBeReady(voter);
  await mustRun("define", writeFile("policy.json", policy), "--url", voter.url);
  const names = writeFile("names.json", {
    ...(CONTROL && policy),
    book: {
      console: true,
      if: [{ none: "MATCH (l:Load {slot: $slot}) RETURN l" }],
      do: [{ cypher: "CREATE (:Load {slot: $slot})" }],
    },
  });
  const checked = await cli("define", "--check", names, "--url", voter.url);
  const stored = await cli("define", names, "--url", voter.url);
  log(
    `the check exits with ${checked.rc}, "${checked.text}", and define with ${stored.rc}, "${stored.text}"`,
  );
  return !checked.rc === !stored.rc;
});
