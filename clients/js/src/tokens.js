/** @import { Timer } from "./messages.js" */

const LEAST_WAIT_MS = 1000;
const FETCH_TIMEOUT_MS = 10_000;
const LONGEST_TIMER_MS = 2 ** 31 - 1;

/** Keeps a valid token at hand, and fetches the next when half of its remaining life is gone. */
export class Tokens {
  /** @type {string | undefined} */
  current;
  #source;
  #onNewToken;
  /** @type {Timer} */
  #refresh;
  #closed = false;

  /**
   * @param {() => string | Promise<string>} source
   * @param {() => void} onNewToken
   */
  constructor(source, onNewToken) {
    this.#source = source;
    this.#onNewToken = onNewToken;
  }

  /** Forgets the token, which a node may have refused, and fetches another. */
  renew() {
    this.current = undefined;
    void this.#fetch();
  }

  close() {
    this.#closed = true;
    clearTimeout(this.#refresh);
  }

  async #fetch() {
    this.#fetchIn(FETCH_TIMEOUT_MS);
    let token;
    try {
      token = await this.#source();
    } catch (error) {
      console.warn("abreast: the token source failed; asking it again", error);
      this.#fetchIn(LEAST_WAIT_MS);
      return;
    }
    this.#fetchIn(Math.max(LEAST_WAIT_MS, (expiryMs(token) - Date.now()) / 2));
    if (token !== this.current && !this.#closed) {
      this.current = token;
      this.#onNewToken();
    }
  }

  /** @param {number} delayMs */
  #fetchIn(delayMs) {
    clearTimeout(this.#refresh);
    if (this.#closed) return;
    this.#refresh = setTimeout(() => this.#fetch(), Math.min(delayMs, LONGEST_TIMER_MS));
  }
}

/**
 * A JWT's `exp`. Nodes judge the token; this only times its replacement.
 * @param {string} token
 */
function expiryMs(token) {
  try {
    const claims = (token.split(".")[1] ?? "").replaceAll("-", "+").replaceAll("_", "/");
    return JSON.parse(atob(claims)).exp * 1000 || Infinity;
  } catch {
    return Infinity;
  }
}
