// Comparing JSON values, and choosing them at random.

export const json = JSON.stringify;

/** Deep equality that ignores the order of an object's fields. */
export function same(a, b) {
  if (a === b) return true;
  if (!a || !b || typeof a !== "object" || typeof b !== "object") return false;
  if (Array.isArray(a)) return a.length === b.length && a.every((x, i) => same(x, b[i]));
  const keys = Object.keys(a);
  return keys.length === Object.keys(b).length && keys.every((key) => same(a[key], b[key]));
}

const KINDS = ["list", "string", "boolean", "number", "null"];
const kind = (x) => KINDS.indexOf(x === null ? "null" : Array.isArray(x) ? "list" : typeof x);

/** Cypher's ascending order, for lists, ASCII strings, booleans, numbers and null. */
export function ascending(a, b) {
  if (kind(a) !== kind(b)) return kind(a) - kind(b);
  if (!Array.isArray(a)) return a < b ? -1 : a > b ? 1 : 0;
  for (let i = 0; i < Math.min(a.length, b.length); i++) {
    const order = ascending(a[i], b[i]);
    if (order) return order;
  }
  return a.length - b.length;
}

export const below = (n) => Math.floor(Math.random() * n);
export const chance = (share) => Math.random() < share;
export const pick = (list) => list[below(list.length)];
export const times = (n, make) => Array.from({ length: n }, (_, i) => make(i));
