/** @import { Message } from "./messages.js" */
import { AbreastError } from "./error.js";

const REQUEST_BYTES = 16 << 20;
const MOST_BYTES_PER_CHARACTER = 3;

/**
 * A request as text, with the numbers that JSON would lose wrapped.
 * @param {object} request
 */
export function encode(request) {
  const text = JSON.stringify(request, (_, value) => {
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
 * A message, with every object and array in it frozen.
 * @param {string} text
 * @returns {Message}
 */
export function decode(text) {
  return /** @type {Message} */ (settle(JSON.parse(text)));
}

/**
 * Unwraps numbers and freezes, in place. A reviver would do the same, several times more slowly.
 * @param {unknown} value
 * @returns {unknown}
 */
function settle(value) {
  if (typeof value !== "object" || value === null) return value;
  if (Array.isArray(value)) {
    for (let i = 0; i < value.length; i++) {
      if (typeof value[i] === "object") value[i] = settle(value[i]);
    }
    return Object.freeze(value);
  }
  const object = /** @type {Record<string, unknown>} */ (value);
  const keys = Object.keys(object);
  if (keys.length === 1) {
    const { $int, $double } = object;
    if (typeof $int === "string" && /^-?\d+$/.test($int)) return BigInt($int);
    if (typeof $double === "string" && /^(NaN|-?Infinity|-?\d[\d.eE+-]*)$/.test($double)) {
      return Number($double);
    }
  }
  for (const key of keys) object[key] = settle(object[key]);
  return Object.freeze(object);
}
