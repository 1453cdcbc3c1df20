/** @import { Members, Value } from "./abreast/index.js" */
import { quoted } from "./text.js";

const COMMENT = /\/\/.*|\/\*[\s\S]*?\*\//g;

/** A query runs up to a semicolon that is in no string, quoted name or comment. */
const QUERY = /(?:'(?:[^'\\]|\\.)*'|"(?:[^"\\]|\\.)*"|`[^`]*`|\/\/.*|\/\*[\s\S]*?\*\/|[^;])+/g;

/** A parameter, or else a string, a quoted name or a comment, which may seem to hold one. */
const PARAMETER =
  /\$(\p{ID_Continue}+|`[^`]*`)|'(?:[^'\\]|\\.)*'|"(?:[^"\\]|\\.)*"|`[^`]*`|\/\/.*|\/\*[\s\S]*?\*\//gu;

/**
 * The group that an editor's text stands for.
 * @param {string} script queries, or names after `@`, with semicolons between them
 * @param {Record<string, Value>} [params]
 * @returns {Members}
 */
export function toMembers(script, params = {}) {
  const members = (script.match(QUERY) ?? []).flatMap((text) => {
    const bare = text.replace(COMMENT, "").trim();
    if (!bare) return [];
    return bare.startsWith("@") ? { name: bare.slice(1), params } : { query: text.trim(), params };
  });
  return Object.fromEntries(members.map((member, i) => [`Query ${i + 1}`, member]));
}

/**
 * Reads a JSON object. As in Cypher, 2 is an integer and 2.0 a double.
 * @param {string} json
 * @returns {Record<string, Value>}
 */
export function toParams(json) {
  /** @type {(key: string, value: unknown, context?: { source?: string }) => unknown} */
  const exact = (_, value, context) => {
    const digits = typeof value === "number" ? (context?.source ?? String(value)) : "";
    return /^-?\d+$/.test(digits) ? BigInt(digits) : value;
  };
  const advice = 'The parameters must be a JSON object, such as {"id": 17}.';
  let params;
  try {
    params = JSON.parse(json.trim() || "{}", exact);
  } catch (fault) {
    throw new Error(`${advice}\n${/** @type {Error} */ (fault).message}`);
  }
  if (!params || typeof params !== "object" || Array.isArray(params)) throw new Error(advice);
  return params;
}

/**
 * Reads JSON so that `JSON.stringify` gives its numbers back as they were, such as 2.0.
 * @param {string} json
 */
export function parseExactly(json) {
  const { rawJSON } = /** @type {{ rawJSON?: (text: string) => unknown }} */ (JSON);
  /** @type {(key: string, value: unknown, context?: { source?: string }) => unknown} */
  const exact = (_, value, { source } = {}) =>
    Number.isInteger(value) && source && source !== String(value) && rawJSON
      ? rawJSON(source)
      : value;
  return JSON.parse(json, exact);
}

/**
 * Adds a query's parameters to the editor's. One that has another value there gets a new name.
 * @param {string} json the editor's parameters, which {@link toParams} must accept
 * @param {string} query
 * @param {Record<string, unknown>} added
 * @returns {[json: string, query: string]}
 */
export function withParams(json, query, added) {
  toParams(json);
  const all = new Map(Object.entries(parseExactly(json.trim() || "{}")));
  const renamed = new Map();
  for (const [name, value] of Object.entries(added)) {
    /** @param {string} one */
    const isTaken = (one) =>
      (one !== name && Object.hasOwn(added, one)) ||
      (all.has(one) && JSON.stringify(all.get(one)) !== JSON.stringify(value));
    let free = name;
    for (let n = 2; isTaken(free); n++) free = `${name}_${n}`;
    all.set(free, value);
    if (free !== name) renamed.set(name, `$${quoted(free)}`);
  }
  return [
    JSON.stringify(Object.fromEntries(all)),
    query.replace(PARAMETER, (text, name) => renamed.get(name?.replaceAll("`", "")) ?? text),
  ];
}

/**
 * Why a group was refused, with a mark under the place that the message names.
 * @param {string} message
 * @param {Members} members
 */
export function pointAt(message, members) {
  const [, name = "", line, column] =
    /^member "(.+?)": line (\d+), column (\d+)/.exec(message) ?? [];
  const text = members[name]?.query?.split("\n")[Number(line) - 1];
  if (text === undefined) return message;
  const before = [...text].slice(0, Number(column) - 1).join("");
  return `${message}\n\n${text}\n${before.replace(/[^\t]/gu, " ")}^`;
}
