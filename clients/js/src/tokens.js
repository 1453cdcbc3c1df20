import { startTimer } from "./timers.js";

const LEAST_WAIT_MS = 1000;
const FETCH_TIMEOUT_MS = 10_000;
const LONGEST_TIMER_MS = 2 ** 31 - 1;

/** A token that names none of these roles is a console's. */
const ROLES = ["read", "write", "admin"];

/** Keeps a valid token at hand, and fetches the next when half of its remaining life is gone. */
export class Tokens {
  /** @type {string | undefined} */
  current;
  /** Whether an unexpired token was replaced before a node had refused any, and so was never judged. */
  mayHaveBeenGood = false;
  #cameUnexpired = false;
  #wasRefused = false;
  #source;
  #onNewToken;
  /** @type {(() => void) | undefined} */
  #stopRefresh;
  #closed = false;
  #requests = 0;
  /** The latest request that gave a token. A slow answer to an earlier one may be another user's. */
  #answered = 0;
  /** How far the nodes' clock, which decides when a token expires, is ahead of this device's. */
  #skewMs = 0;

  /**
   * @param {() => string | Promise<string>} source
   * @param {() => void} onNewToken
   */
  constructor(source, onNewToken) {
    this.#source = source;
    this.#onNewToken = onNewToken;
  }

  get hasExpired() {
    return this.current !== undefined && expiryMs(this.current) <= Date.now() + this.#skewMs;
  }

  /** Forgets the token, which a node may have refused, and fetches another. */
  renew() {
    this.#wasRefused ||= this.current !== undefined;
    this.current = undefined;
    void this.#fetch();
  }

  /** @param {number} time a node's time of day */
  setClock(time) {
    this.#skewMs = time - Date.now();
    if (this.current !== undefined) this.#fetchBeforeExpiry(this.current);
  }

  close() {
    this.#closed = true;
    this.#stopRefresh?.();
  }

  async #fetch() {
    this.#fetchIn(FETCH_TIMEOUT_MS);
    const request = ++this.#requests;
    let token;
    try {
      token = await this.#source();
      if (typeof token !== "string" || !token)
        throw new TypeError(`it gave "${token}", not a token`);
    } catch (error) {
      if (request < this.#answered) return;
      console.warn("abreast: the token source failed; asking it again", error);
      this.#fetchIn(LEAST_WAIT_MS);
      return;
    }
    if (request < this.#answered) return;
    this.#answered = request;
    this.#fetchBeforeExpiry(token);
    if (token !== this.current && !this.#closed) {
      this.mayHaveBeenGood ||= this.#cameUnexpired && !this.#wasRefused;
      this.#cameUnexpired = expiryMs(token) > Date.now();
      this.current = token;
      this.#onNewToken();
    }
  }

  /** @param {string} token */
  #fetchBeforeExpiry(token) {
    this.#fetchIn(Math.max(LEAST_WAIT_MS, (expiryMs(token) - Date.now() - this.#skewMs) / 2));
  }

  /** @param {number} delayMs */
  #fetchIn(delayMs) {
    this.#stopRefresh?.();
    if (this.#closed) return;
    this.#stopRefresh = startTimer(() => this.#fetch(), Math.min(delayMs, LONGEST_TIMER_MS));
  }
}

/**
 * A JWT's `exp`. Nodes judge the token; this only says when to give it up.
 * @param {string} token
 */
function expiryMs(token) {
  return Number(claimsOf(token)?.exp) * 1000 || Infinity;
}

/**
 * Text that differs for two tokens if their subject or role may. A node can be set to read the role
 * from any claim.
 * @param {string} token
 */
export function holderOf(token) {
  const claims = claimsOf(token);
  if (!claims) return token;
  const names = Object.keys(claims).sort();
  const roles = ROLES.map((role) => names.filter((name) => [claims[name]].flat().includes(role)));
  return JSON.stringify([claims.iss, claims.sub, roles]);
}

/**
 * The same, but undefined for text that is no JWT, and so stands for nobody.
 * @param {string} token
 */
export function userOf(token) {
  return claimsOf(token) ? holderOf(token) : undefined;
}

/**
 * Like `userOf`, but the same for all roles above `console`, since those share their writer names.
 * @param {string} token
 */
export function subjectOf(token) {
  const claims = claimsOf(token);
  if (!claims) return undefined;
  const values = Object.values(claims).flat();
  const isConsole = !ROLES.some((role) => values.includes(role));
  return JSON.stringify([claims.iss, claims.sub, isConsole]);
}

/**
 * @param {string} token
 * @returns {Record<string, unknown> | undefined} undefined unless it is a JWT
 */
function claimsOf(token) {
  try {
    return JSON.parse(atob((token.split(".")[1] ?? "").replaceAll("-", "+").replaceAll("_", "/")));
  } catch {
    return undefined;
  }
}
