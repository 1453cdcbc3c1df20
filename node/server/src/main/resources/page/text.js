/** @import { Value } from "./abreast/index.js" */
import { WHOLE_DOUBLE } from "./doubles.js";

const PLAIN_NAME = /^[\p{ID_Start}_]\p{ID_Continue}*$/u;

/** @param {number} number */
export const count = (number) => number.toLocaleString("en");

/**
 * @param {number} number
 * @param {string} noun
 */
export const several = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;

/**
 * A failure's message, as a sentence.
 * @param {unknown} failure
 */
export function sentence(failure) {
  const text = failure instanceof Error ? failure.message : String(failure);
  return `${text.charAt(0).toUpperCase()}${text.slice(1)}.`;
}

/**
 * Why a group has ended. A page's client keeps to the cluster that it first met.
 * @param {{ code: string, message: string }} failure
 */
export const whyStopped = ({ code, message }) =>
  code === "wrong_cluster" ? `${message}; reload the page` : message;

/**
 * A label, a type or a property as a query must write it.
 * @param {string} name
 */
export const quoted = (name) =>
  PLAIN_NAME.test(name) ? name : `\`${name.replaceAll("`", "``")}\``;

/**
 * A value much as Cypher writes it.
 * @param {Value | undefined} value
 * @returns {string}
 */
export function literal(value) {
  if (typeof value === "string") return JSON.stringify(value);
  if (typeof value !== "object" || value === null) return String(value);
  if (Array.isArray(value)) return `[${value.map(literal).join(", ")}]`;
  if (value instanceof Date) return /** @type {{ iso?: string }} */ (value).iso ?? value.toJSON();
  const map = /** @type {Record<string, Value>} */ (value);
  const keys = Object.keys(map).sort().join();
  // A node sends a map's keys in order, and never so those of a vertex or an edge.
  const isElement = Object.keys(map).join() !== keys;
  const properties = /** @type {Record<string, Value>} */ (map.properties);
  if (isElement && /^id,label,(labels,)?properties$/.test(keys)) {
    const labels = [map.labels ?? map.label].flat().map((label) => quoted(String(label)));
    return `(:${labels.join(":")} ${literal({ id: map.id ?? null, ...properties })})`;
  }
  if (isElement && /^from,(key,)?properties,to,type$/.test(keys)) {
    const detail = Object.keys(properties ?? {}).length > 0 ? ` ${literal(properties)}` : "";
    const key = map.key === undefined || map.key === "" ? "" : ` key ${literal(map.key)}`;
    return `${end(map.from)}-[:${quoted(String(map.type))}${key}${detail}]->${end(map.to)}`;
  }
  if (keys === WHOLE_DOUBLE) return String(map[keys]);
  if (keys === "$point") return `point(${literal(map.$point)})`;
  if (/^\$(date|(local)?(date)?time|duration)$/.test(keys)) return String(map[keys]);
  const entries = Object.entries(map).map(([key, part]) => `${quoted(key)}: ${literal(part)}`);
  return `{${entries.join(", ")}}`;
}

/** @param {Value | undefined} vertex the label and the id of an edge's end */
function end(vertex) {
  if (!Array.isArray(vertex)) return literal(vertex);
  return `(:${quoted(String(vertex[0]))} {id: ${literal(vertex[1])}})`;
}
