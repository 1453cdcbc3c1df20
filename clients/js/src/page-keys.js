// `ORDER BY` sorts any values, but a comparison with some of them gives null, and so drops the row.
/** @import { Value } from "./types.js" */
import { encode } from "./json.js";

const TIMES = ["$date", "$datetime", "$localdatetime", "$time", "$localtime"];

/**
 * Whether a node takes this value, sent back as a parameter, for itself, and can compare it.
 * @param {Value} value
 * @returns {boolean}
 */
export function canEndAPage(value) {
  return Array.isArray(value) ? value.every(canEndAPage) : typeOf(value) !== undefined;
}

/**
 * Whether a node takes this value, sent back as a parameter, for itself.
 * @param {Value} value
 * @returns {boolean}
 */
export function canBeSentBack(value) {
  if (Array.isArray(value)) return value.every(canBeSentBack);
  if (value === null || typeof value !== "object" || typeOf(value)) return true;
  return Object.keys(value).length === 1 && ("$duration" in value || "$point" in value);
}

/**
 * Whether two keys have the same type wherever both have a value.
 * @param {Value} a
 * @param {Value} b
 * @returns {boolean}
 */
export function haveSameTypes(a, b) {
  if (!Array.isArray(a) || !Array.isArray(b)) return typeOf(a) === typeOf(b);
  return a.every((part, i) => i >= b.length || haveSameTypes(part, b[i]));
}

/**
 * Whether `>` gives true or false for two keys. The first place where they differ decides.
 * @param {Value} a
 * @param {Value} b
 * @returns {boolean}
 */
export function canCompare(a, b) {
  if (haveSameTypes(a, b)) return true;
  if (!Array.isArray(a) || !Array.isArray(b)) return false;
  const i = a.findIndex((part, at) => encode([part]) !== encode([b[at]]));
  return canCompare(a[i], b[i]);
}

/**
 * A name for the values that this one compares with, unless it is a list or there are none.
 * @param {Value} value
 */
function typeOf(value) {
  if (value === null || Number.isNaN(value)) return undefined;
  if (typeof value !== "object") return typeof value === "bigint" ? "number" : typeof value;
  if (value instanceof Date) return "$datetime";
  return Object.keys(value).length === 1 ? TIMES.find((type) => type in value) : undefined;
}
