/** @import { Message } from "./messages.js" */
/** @import { Commit } from "./types.js" */
import { AbreastError } from "./error.js";

const REQUEST_BYTES = 16 << 20;
const MOST_BYTES_PER_CHARACTER = 3;

/**
 * A request as text, with the numbers that JSON would lose wrapped. What JSON would silently turn
 * into something else is refused.
 * @param {object} request
 */
export function encode(request) {
  const text = JSON.stringify(request, function (key, value) {
    refuseLoss(this, key, value);
    if (typeof value === "bigint") return { $int: String(value) };
    if (typeof value !== "number") return value;
    const isRounded = Number.isInteger(value) && !Number.isSafeInteger(value);
    return Number.isFinite(value) && !isRounded ? value : { $double: String(value) };
  });
  if (text.length * MOST_BYTES_PER_CHARACTER > REQUEST_BYTES) {
    const bytes = new TextEncoder().encode(text).length;
    if (bytes > REQUEST_BYTES) {
      const message = `the request has ${bytes} bytes, past the limit of ${REQUEST_BYTES}`;
      throw new AbreastError({ code: "too_large", message });
    }
  }
  return text;
}

/**
 * @param {Record<string, unknown>} holder
 * @param {string} key
 * @param {unknown} value the holder's value for that key, after any `toJSON`
 */
function refuseLoss(holder, key, value) {
  let message;
  if (value === undefined && Array.isArray(holder)) {
    message = `element ${key} of ${JSON.stringify(holder.map(String))} is undefined; write null if you mean that`;
  } else if (holder[key] instanceof Date) {
    message = `"${key}" is a Date; send date.getTime(), which compares with timestamp()`;
  }
  if (message) throw new AbreastError({ code: "bad_request", message });
}

/**
 * Refuses a guard that JSON would weaken, by dropping an `undefined` value that it expects.
 * @param {Commit} commit
 */
export function checkGuards(commit) {
  for (const guard of Array.isArray(commit.if) ? commit.if : []) {
    for (const [name, value] of Object.entries(guard?.with ?? {})) {
      if (value === undefined) {
        const message = `a guard expects "${name}" to be undefined; write null for an absent property`;
        throw new AbreastError({ code: "bad_request", message });
      }
    }
  }
}

/**
 * A message, with every object and array in it frozen.
 * @param {string} text
 * @returns {Message}
 */
export function decode(text) {
  const message = JSON.parse(text);
  return /** @type {Message} */ (settle(message, message?.op === "changed"));
}

/**
 * Unwraps numbers and freezes, in place. A reviver would do the same, several times more slowly.
 * @param {unknown} value
 * @param {boolean} inFeed
 * @param {boolean} [isProperties] whether the keys are users' names, which may include `$int`
 * @returns {unknown}
 */
function settle(value, inFeed, isProperties = false) {
  if (typeof value !== "object" || value === null) return value;
  if (Array.isArray(value)) {
    for (let i = 0; i < value.length; i++) {
      if (typeof value[i] === "object") value[i] = settle(value[i], inFeed);
    }
    return Object.freeze(value);
  }
  const object = /** @type {Record<string, unknown>} */ (value);
  const keys = Object.keys(object);
  if (keys.length === 1 && !isProperties) {
    const { $int, $double } = object;
    if (typeof $int === "string" && /^-?\d+$/.test($int)) return BigInt($int);
    if (typeof $double === "string" && /^(NaN|-?Infinity|-?\d[\d.eE+-]*)$/.test($double)) {
      return Number($double);
    }
  }
  for (const key of keys)
    object[key] = settle(object[key], inFeed, inFeed && !isProperties && key === "set");
  return Object.freeze(object);
}
