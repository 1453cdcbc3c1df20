import { AbreastError, connect } from "./abreast/index.js";
import { openSocket } from "./doubles.js";
import { parseExactly, stringifyExactly } from "./script.js";

const TIMEOUT_MS = 10_000;

/** @typedef {ReturnType<typeof nodeApi>} Api */

/**
 * The node that served this page, as one token sees it. Addresses are relative, so a proxy may
 * put the node under any path.
 * @param {string | null} token
 */
export function nodeApi(token) {
  /** @type {import("./abreast/index.js").Client | undefined} */
  let client;
  return {
    /** It connects on first use, since a token that only shows health may not. */
    get client() {
      client ??= connect("./", { followHints: false, openSocket, ...(token && { token }) });
      return client;
    },

    /**
     * The JSON that an HTTP route answers. It rejects with an `AbreastError`.
     * @template Answer
     * @param {string} path
     * @param {object} [body]
     * @returns {Promise<Answer>}
     */
    async ask(path, body) {
      const [ok, answer] = await fetch(path, {
        headers: token ? { authorization: `Bearer ${token}` } : {},
        signal: AbortSignal.timeout(TIMEOUT_MS),
        ...(body && { method: "POST", body: stringifyExactly(body) }),
      })
        .then(async (response) => [response.ok, parseExactly(await response.text())])
        .catch(() => [false, { code: "unavailable", message: "this node does not answer" }]);
      if (!ok) throw new AbreastError(answer);
      return answer;
    },

    close: () => client?.close(),
  };
}
