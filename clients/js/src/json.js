import { toDate, toText } from "./dates.js";
/** @import { Message } from "./messages.js" */
import { AbreastError } from "./error.js";
import { noteIntegers, withIntegers } from "./feed-integers.js";

const REQUEST_BYTES = 16 << 20;
/** For the fields that are added to a request as it is sent, or sent again. */
const SPARE_BYTES = 256;
export const MOST_GIVEN_BYTES = REQUEST_BYTES - SPARE_BYTES;
const MOST_BYTES_PER_CHARACTER = 3;
const MOST_DEPTH = 64;
const HALF_A_PAIR = /\p{Surrogate}/u;

/** The texts that a node takes for numbers. It sends any other as part of a map. */
const INT_TEXT = /^-?\d{1,19}$/;
const DOUBLE_TEXT = /^(NaN|-?Infinity|-?\d{1,400}(\.\d{1,400})?([eE][-+]?\d{1,4})?)$/;

/**
 * A request as text. What JSON would silently turn into something else is refused.
 * @param {object} request
 */
export function encode(request) {
  return write(request, []);
}

/**
 * The same for what a caller has given, which is refused unless it fits a request with room to spare.
 * @param {object} part
 */
export function encodeWithinLimit(part) {
  const text = encode(part);
  if (text.length * MOST_BYTES_PER_CHARACTER > MOST_GIVEN_BYTES) {
    const bytes = byteLength(text);
    if (bytes > MOST_GIVEN_BYTES) {
      const message = `the request has ${bytes} bytes, past the limit of ${MOST_GIVEN_BYTES}`;
      throw new AbreastError({ code: "too_large", message });
    }
  }
  return text;
}

/** @param {string} text */
export function byteLength(text) {
  return new TextEncoder().encode(text).length;
}

/**
 * A copy of part of a request, which later changes by the caller don't reach.
 * @template {object} T
 * @param {T} part
 * @returns {T}
 */
export function copy(part) {
  return JSON.parse(encodeWithinLimit(part));
}

/**
 * @param {unknown} value
 * @param {(string | number)[]} path where it is in the request
 * @returns {string}
 */
function write(value, path) {
  if (value === null || ["string", "boolean"].includes(typeof value)) return JSON.stringify(value);
  if (typeof value === "bigint") {
    // A change from the feed must not grow. Other parts may go through `copy`, which needs the wrapper.
    const isBare = path[0] === "do" && path[2] === "set" && Number.isSafeInteger(Number(value));
    return isBare ? String(value) : `{"$int":"${value}"}`;
  }
  if (typeof value === "number") {
    const isWhole = Number.isSafeInteger(value);
    if (isWhole && isData(path)) return Object.is(value, -0) ? "-0.0" : `${value}.0`;
    const isPlain = isWhole || (Number.isFinite(value) && !Number.isInteger(value));
    return isPlain ? String(value) : `{"$double":"${value}"}`;
  }
  if (path.length > MOST_DEPTH) refuse(path.slice(0, 4), "is nested too deeply, or holds itself");
  if (Array.isArray(value)) return `[${Array.from(value, (part, i) => writeAt(part, path, i))}]`;
  if (value === undefined) refuse(path, "is undefined; write null if you mean that");
  const kind = Object.prototype.toString.call(value).slice(8, -1);
  if (kind === "Date") {
    const date = /** @type {Date} */ (value);
    if (Number.isNaN(date.getTime())) refuse(path, "is an invalid Date");
    return JSON.stringify({ $datetime: toText(date) });
  }
  const object = withIntegers(/** @type {object} */ (value));
  if (typeof object.toJSON === "function") return writeAt(object.toJSON(), path, "toJSON()");
  const names = Object.keys(object);
  // An instance with no fields of its own keeps its data where JSON doesn't look.
  const prototype = Object.getPrototypeOf(object);
  const isOpaque = names.length === 0 && prototype && Object.getPrototypeOf(prototype);
  if (kind !== "Object" || isOpaque || typeof object.then === "function") {
    const advice = kind === "Promise" ? "await it first" : "send a plain object or an array";
    refuse(path, `is a ${object.constructor?.name ?? kind}; ${advice}`);
  }
  // Leaving out a value that a guard expects would weaken the guard.
  const isInGuard = path[0] === "if";
  const fields = names.flatMap((name) => {
    const mayOmit = !isInGuard || (path.length < 3 && name !== "with");
    if (object[name] === undefined && mayOmit) return [];
    if (HALF_A_PAIR.test(name)) refuse([...path, name], "has half of a surrogate pair in its name");
    return `${JSON.stringify(name)}:${writeAt(object[name], path, name)}`;
  });
  return `{${fields}}`;
}

/**
 * Whether queries compute with what is here: a property or a parameter. There a number is a double
 * even if it is whole, or `12 / 24` would be 0 while `12.5 / 24` is not.
 * @param {(string | number)[]} path
 */
function isData([field, , part]) {
  return (
    field === "params" ||
    part === "params" ||
    (field === "do" && (part === "set" || part === "add"))
  );
}

/**
 * @param {unknown} value
 * @param {(string | number)[]} path
 * @param {string | number} step
 */
function writeAt(value, path, step) {
  path.push(step);
  const text = write(value, path);
  path.pop();
  return text;
}

/**
 * @param {(string | number)[]} path
 * @param {string} problem
 * @returns {never}
 */
function refuse(path, problem) {
  const field = path.map((step) => (typeof step === "number" ? `[${step}]` : `.${step}`)).join("");
  throw new AbreastError({ code: "bad_request", message: `"${field.slice(1)}" ${problem}` });
}

/**
 * A message, with every object and array in it frozen.
 * @param {string} text
 * @returns {Message}
 */
export function decode(text) {
  const message = JSON.parse(text);
  const isFeed = message?.op === "changed";
  const settled = /** @type {Message} */ (settle(message, isFeed));
  if (isFeed) noteIntegers(message, text);
  return settled;
}

/**
 * Unwraps numbers and datetimes, and freezes, in place. A reviver would do the same, several times more slowly.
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
    const { $int, $double, $datetime } = object;
    if (typeof $datetime === "string") return toDate($datetime) ?? Object.freeze(object);
    if (typeof $double === "string" && DOUBLE_TEXT.test($double)) return Number($double);
    if (typeof $int === "string" && INT_TEXT.test($int)) {
      const int = BigInt($int);
      if (int === BigInt.asIntN(64, int)) return int;
    }
  }
  for (const key of keys)
    object[key] = settle(object[key], inFeed, inFeed && !isProperties && key === "set");
  return Object.freeze(object);
}
