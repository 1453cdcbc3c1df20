/** @import { ClientOptions } from "./abreast/index.js" */

/** The only key of a map that stands for a whole double. No data can know it. */
export const WHOLE_DOUBLE = `double ${Math.random()}`;

/** A number, or else a string, which may seem to hold one. */
const NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d+(?:\.\d+)?(?:[eE][-+]?\d+)?/g;

/**
 * Rewrites the numbers of a JSON text.
 * @param {string} json
 * @param {(number: string) => string} rewrite
 */
export const mapNumbers = (json, rewrite) =>
  json.replace(NUMBER, (token) => (token.startsWith('"') ? token : rewrite(token)));

/** @param {string} json */
function markDoubles(json) {
  return mapNumbers(json, (token) => {
    if (!/[.eE]/.test(token)) return token;
    const digits = Object.is(Number(token), -0) ? "-0" : String(Number(token));
    return /^-?\d+$/.test(digits) ? `{"${WHOLE_DOUBLE}":"${digits}.0"}` : token;
  });
}

/**
 * A socket that keeps 2.0 apart from 2, for both of which the client would give one number. Only
 * the values in rows are doubles.
 * @type {NonNullable<ClientOptions["openSocket"]>}
 */
export function openSocket(url) {
  const socket = new WebSocket(url);
  return {
    send: (message) => socket.send(message),
    close: () => socket.close(),
    addEventListener(type, listener) {
      if (type !== "message") return socket.addEventListener(type, listener);
      let parts = "";
      socket.addEventListener("message", ({ data }) => {
        const mark = /^[+.]?/.exec(data)?.[0] ?? "";
        const text = parts + data.slice(mark.length);
        // A part may end within a value, so all wait for the last. Each is still a sign of life.
        parts = mark === "+" ? text : "";
        listener({ type, data: mark === "+" ? mark : mark + markDoubles(text) });
      });
    },
  };
}
