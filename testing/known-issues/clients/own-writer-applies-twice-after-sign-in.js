// A console pays for an order with a `writer` and `seq` of its own, as a guest. The commit applies, but the connection drops before its answer comes.
// By the time that the client is back, its token source has given a token with the user's own subject. The client sends the commit again by itself.
// The node gives each subject its own writer names, so it doesn't know the retry, and one call to `commit` pays twice.
// Good: the order is paid once, and the call resolves or fails with `unknown_outcome`. CONTROL=1 renews the token with the same subject.
// ROLE=write keeps the subject, and gives the new token the role `write`.
// Its scene depends on timing.
const {
  CONTROL,
  define,
  expiresIn,
  jsClient,
  log,
  mustBeReady,
  proxy,
  run,
  secured,
  setting,
  startNode,
  token,
  until,
} = require("../lib");

run(async () => {
  const { connect } = await jsClient();
  const n = startNode(0, [0], secured());
  const front = proxy(n.port);
  await mustBeReady(n);
  await define(n, {
    pay: {
      console: true,
      do: [{ cypher: "MERGE (o:Order {id: $order}) SET o.payments = coalesce(o.payments, 0) + 1" }],
    },
  });
  const later = token(setting("ROLE", "console"), CONTROL || setting("ROLE") ? "guest-7" : "ann");
  const reader = connect(n.url, { token: n.token });
  const payments = async () =>
    (await reader.query({ m: { query: "MATCH (o:Order) RETURN o.payments" } })).members.m
      .rows[0]?.[0];
  let hasSignedIn = false;
  let hasRenewed = false;
  function nextToken() {
    hasRenewed = hasSignedIn;
    return hasSignedIn ? later : token("console", "guest-7", expiresIn(6));
  }
  const client = connect(front.url, { followHints: false, token: nextToken });
  if (!(await until(() => client.node, 10000))) throw Error("the client did not connect");
  front.mute = true;
  const answer = client
    .commit({ name: "pay", params: { order: "A-1" }, writer: "order-A-1", seq: 1 })
    .then(
      () => "committed",
      (e) => e.code,
    );
  if (!(await until(payments, 10000))) throw Error("the commit did not apply");
  front.to = undefined;
  front.cut();
  front.mute = false;
  hasSignedIn = true;
  if (!(await until(() => hasRenewed, 10000))) throw Error("the token was not renewed");
  front.to = n.port;
  const outcome = await answer;
  const count = await payments();
  client.close();
  reader.close();
  log(`one call to commit ended with "${outcome}", and applied ${count} time(s)`);
  return count === 1;
});
