// A lone voter's folder is copied, and `abreast grow` then moves its data to a new cluster. The copy lacks the mark that keeps the old folder from
// starting. Put back, it leads the old cluster, and acknowledges a commit that comes by a URL with no cluster's id.
// Good: it acknowledges nothing. CONTROL=1 uses a URL of the form that `grow` prints.
const {
  CONTROL,
  dir,
  log,
  loneVoter,
  mustCommit,
  mustRun,
  ready,
  run,
  settle,
  snapshot,
  unstartedNode,
} = require("../lib");

run(async () => {
  const lone = await loneVoter("512m");
  await mustCommit(lone, [{ put: ["Payment", 1] }]);
  await lone.stop("SIGTERM");
  const putBack = snapshot(lone);
  const voters = [lone, unstartedNode(1), unstartedNode(2)].map((n) => n.at).join();
  const grown = await mustRun(
    "grow",
    "--data",
    lone.data,
    "--to",
    `${dir()}/grown`,
    "--voters",
    voters,
  );
  putBack();
  if (!(await ready(lone.start(), 120000))) return true;
  const url = lone.url + (CONTROL ? /\/cluster\/\w+/.exec(grown.text)[0] : "");
  const request = { method: "POST", body: JSON.stringify({ do: [{ put: ["Payment", 2] }] }) };
  const answer = await settle(async () => (await fetch(`${url}/v1/commit`, request)).json());
  if (answer.code && answer.code !== "wrong_cluster") throw Error(JSON.stringify(answer));
  log("at the old voter, a commit got", answer);
  return answer.code === "wrong_cluster";
});
