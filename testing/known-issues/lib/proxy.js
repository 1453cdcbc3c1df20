// A TCP proxy on loopback, for clients and for PostgreSQL.
const net = require("node:net");
const { PORT } = require("./harness");

/**
 * Passes connections on to the port `to`, or refuses them while there is none. `mute` drops what the server sends, and `cut` ends all connections.
 * `onAnswer` is told of each connection's first answer. What a client sends waits for `beforeSending`, and what follows an answer for `afterAnswering`.
 */
function proxy(to, hooks, port = PORT + 40) {
  const sockets = new Set();
  const front = {
    port,
    url: `http://127.0.0.1:${port}`,
    to,
    mute: false,
    cut() {
      for (const socket of sockets) socket.destroy();
    },
    ...hooks,
  };
  function pass(client) {
    if (!front.to) return client.destroy();
    const server = net.connect(front.to, "127.0.0.1");
    for (const [socket, other] of [
      [client, server],
      [server, client],
    ]) {
      sockets.add(socket);
      socket.setNoDelay();
      socket.on("error", () => {});
      socket.on("close", () => {
        sockets.delete(socket);
        other.destroySoon();
      });
    }
    client.on("data", async (bytes) => {
      client.pause();
      await front.beforeSending?.(bytes);
      server.write(bytes, () => client.resume());
    });
    server.on("data", (bytes) => {
      if (!front.mute) client.write(bytes);
      if (!front.afterAnswering) return;
      server.pause();
      front.afterAnswering(bytes).then(() => server.resume());
    });
    server.once("data", () => front.onAnswer?.());
  }
  net.createServer(pass).listen(port, "127.0.0.1");
  return front;
}

module.exports = { proxy };
