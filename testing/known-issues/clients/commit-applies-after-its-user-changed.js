// A guest's payment has a `writer` of its own, and is held up on its way. The client then signs in as a user. Asked again, it reports `outcome_forgotten`.
// The script stands in for the proxy that held the payment, and delivers it with the guest's token.
// Good: it doesn't apply after that report. With CONTROL=1 the subject stays, so the client settles it first.
// Its scene depends on timing.
const {
  CONTROL,
  ROOT,
  define,
  expiresIn,
  jsClient,
  log,
  read,
  run,
  securedCluster,
  signIn,
  token,
  until,
} = require("../lib");
const { WebSocket } = require(`${ROOT}/clients/js/node_modules/ws`);

run(async () => {
  const [node] = await securedCluster();
  const cypher = "MERGE (o:Order {id: 1}) SET o.payments = coalesce(o.payments, 0) + 1";
  await define(node, { pay: { console: true, sees: "all", do: [{ cypher }] } });
  const guest = await signIn(node, "console", "guest");
  let held;
  const { send } = WebSocket.prototype;
  WebSocket.prototype.send = function (text) {
    if (held || !text.includes('"pay"')) return send.call(this, text);
    held = JSON.parse(text);
    setTimeout(() => this.terminate(), 6000);
  };
  const { connect } = await jsClient();
  const client = connect(node.url, {
    token: () =>
      held ? token("console", CONTROL ? "guest" : "ann") : token("console", "guest", expiresIn(5)),
  });
  const pay = () =>
    client.commit({ name: "pay", writer: "order-1", seq: 1 }).then(
      () => "committed",
      ({ code }) => code,
    );
  let outcome;
  await until(
    async () => {
      outcome = await pay();
      return outcome !== "unknown_outcome";
    },
    60000,
    "the client's last word",
  );
  client.close();
  const payments = async () =>
    (await read(node, "MATCH (o:Order) RETURN o.payments")).rows[0]?.[0] ?? 0;
  const before = await payments();
  await until(async () => (await guest.ask(held)).code !== "overloaded", 60000, "an answer");
  const after = await payments();
  log({ outcome, before, after });
  return before === after;
});
