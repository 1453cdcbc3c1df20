import "./ws-in-javascript.js";
import WebSocket from "ws";
import { Client } from "./client.js";

export * from "./index.js";

/**
 * Node 20 has no WebSocket of its own.
 * @param {string} url
 * @returns {import("./types.js").Socket}
 */
function openSocket(url) {
  const socket = new WebSocket(url, { perMessageDeflate: false });
  return {
    send: (message) => socket.send(message),
    addEventListener: (type, listener) => socket.addEventListener(type, listener),
    // A closing handshake with a silent node would keep the process alive for 30 s.
    close: () => socket.terminate(),
  };
}

/** @type {typeof import("./index.js").connect} */
export const connect = (urls, options = {}) => new Client(urls, { openSocket, ...options });
