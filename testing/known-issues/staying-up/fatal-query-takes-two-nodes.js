// A node dies the moment that it is sent a certain query (here by SIGKILL). The client can't tell one quick loss from an ordinary crash,
// whose failover must not wait, so it takes the query to a second node at once, and holds it back only after that one has died too.
// Good: no second node dies within 9 s of the first. CONTROL=1 lets each node live for a second, with the query unanswered.
// Depends on timing.
const WebSocket = require("ws");
const { CONTROL, jsClient, log, mustBeReady, now, run, sleep, startNode } = require("../lib");

run(async () => {
  const { connect } = await jsClient();
  const all = [0, 1, 2].map((i) => startNode(i, [0]));
  await mustBeReady(all);
  const deaths = [];
  const openSocket = (url) => {
    const socket = new WebSocket(url);
    const send = socket.send.bind(socket);
    socket.send = async (text) => {
      if (!text.includes("fatal")) return send(text);
      if (CONTROL) await sleep(1000);
      deaths.push(Math.round(now()));
      all.find((n) => n.port === +new URL(url).port).signal("SIGKILL");
    };
    return socket;
  };
  const urls = all.slice(1).map((n) => n.url);
  const client = connect(urls, { followHints: false, openSocket });
  client.watch({ m: { query: "RETURN 'fatal'" } }, () => {});
  await sleep(15000);
  log("deaths, in ms:", deaths);
  if (deaths.length === 0) throw Error("the query reached no node");
  return deaths.length < 2 || deaths[1] - deaths[0] >= 9000;
});
