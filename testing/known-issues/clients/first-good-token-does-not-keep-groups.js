// A JavaScript client starts while its node can't be reached. Its token source gives a good token, then a bad one for a few seconds, and then good ones again.
// The manual says that once the source has given one good token, groups outlast bad ones. The client counts only a token that a node has accepted, and ends the group for good.
// Good: the group gets its first state once a good token comes. CONTROL=1 lets the client reach the node from the start.
// Depends on timing.
const {
  CONTROL,
  expiresIn,
  jsClient,
  log,
  proxy,
  run,
  securedCluster,
  sleep,
  token,
  until,
} = require("../lib");

run(async () => {
  const [node] = await securedCluster();
  // The first token of a role takes long to make, which must not count against its six seconds.
  token("read");
  const front = proxy(CONTROL ? node.port : undefined);
  let asked = 0;
  let isMended = false;
  const nextToken = () =>
    token("read", "ann", expiresIn(6), ++asked === 1 || isMended ? undefined : "another key");
  const client = (await jsClient()).connect(front.url, { followHints: false, token: nextToken });
  const errors = [];
  const group = client.watch(
    { m: { query: "MATCH (t:Truck) RETURN count(t)" } },
    () => {},
    (error) => errors.push(error.code),
  );
  await until(() => asked >= 2, 10000);
  front.to = node.port;
  await sleep(8000);
  isMended = true;
  await until(() => errors.length > 0 || group.state?.live, 20000);
  log({ errors, live: group.state?.live });
  return errors.length === 0 && group.state?.live;
});
