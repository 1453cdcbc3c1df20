// A call of a named write is held up on its link for a few seconds, and fails with `unknown_outcome`. The write is dropped for a moment, so the caller's
// repeat fails with `outcome_forgotten`. The manual says to read the data then. The read shows nothing, and the commit applies afterwards.
// Good: what the read shows is final, or the repeat fails with `unknown_outcome`. CONTROL=1 leaves the write defined.
// Depends on timing.
const net = require("node:net");
const { cluster, CONTROL, define, jsClient, jvm, log, PORT, read, run, sleep } = require("../lib");

/** A proxy whose `hold` keeps what its present clients send, until the function that it returns is called. */
function slowLink(to) {
  const links = [];
  net
    .createServer({ allowHalfOpen: true }, (client) => {
      const server = net.connect(to, "127.0.0.1");
      for (const socket of [client, server]) socket.on("error", () => {});
      client.on("data", (bytes) => server.write(bytes));
      server.on("data", (bytes) => server.writableCorked || client.write(bytes));
      links.push(server);
    })
    .listen(PORT + 40, "127.0.0.1");
  function hold() {
    const held = [...links];
    for (const link of held) link.cork();
    return () => held.map((link) => link.uncork());
  }
  return { url: `http://127.0.0.1:${PORT + 40}`, hold };
}

run(async () => {
  const [voter] = await cluster({ java: jvm("512m", 2) });
  const pay = {
    do: [{ cypher: "MERGE (a:Account {id: 1}) SET a.paid = coalesce(a.paid, 0) + 1" }],
  };
  await define(voter, { pay });
  const link = slowLink(voter.port);
  const client = (await jsClient()).connect(link.url, { timeoutMs: 1500, followHints: false });
  await client.commit({ do: [{ put: ["Truck", 1] }] });
  const call = () =>
    client.commit({ name: "pay", writer: "till", seq: 1 }).then(
      () => "committed",
      (e) => e.code,
    );
  const paid = async () => (await read(voter, "MATCH (a:Account) RETURN sum(a.paid)")).rows[0][0];

  const release = link.hold();
  const first = await call();
  if (!CONTROL) await define(voter, { pay: null });
  let second = "unknown_outcome";
  for (let i = 0; i < 5 && second === "unknown_outcome"; i++) second = await call();
  const seen = await paid();
  await define(voter, { pay });
  release();
  await sleep(3000);
  const later = await paid();
  client.close();
  log({ first, second, seen, later });
  if (first !== "unknown_outcome") throw Error("the first call left no doubt");
  return second !== "outcome_forgotten" || seen === later;
});
