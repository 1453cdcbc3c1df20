/** @import { Members, Value } from "./abreast/index.js" */
import { mapNumbers } from "./doubles.js";
import { quoted } from "./text.js";

/** The only key of a map that stands for a number as it was spelled. No data can know it. */
const DIGITS = `digits ${Math.random()}`;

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
 * A query on one line. It has no comments, since one with `//` would seem to take in all the rest.
 * @param {string} query
 */
export const onOneLine = (query) =>
  query
    .replace(PARAMETER, (text) => (text.startsWith("/") ? " " : text))
    .replace(/\s+/g, " ")
    .replace(/^ |[ ;]+$/g, "");

/**
 * Reads a JSON object. As in Cypher, 2 is an integer and 2.0 a double.
 * @param {string} json
 * @returns {Record<string, Value>}
 */
export function toParams(json) {
  const advice = 'The parameters must be a JSON object, such as {"id": 17}.';
  let params;
  try {
    params = JSON.parse(json.trim() || "{}");
  } catch (fault) {
    throw new Error(`${advice}\n${/** @type {Error} */ (fault).message}`);
  }
  if (!params || typeof params !== "object" || Array.isArray(params)) throw new Error(advice);
  return JSON.parse(
    wrapNumbers(json.trim() || "{}", (digits) => /^-?\d+$/.test(digits)),
    (_, value) => (value?.[DIGITS] ? BigInt(value[DIGITS]) : value),
  );
}

/**
 * @param {string} json
 * @param {(digits: string) => boolean} isWrapped
 */
const wrapNumbers = (json, isWrapped) =>
  mapNumbers(json, (digits) => (isWrapped(digits) ? `{"${DIGITS}":"${digits}"}` : digits));

/**
 * Reads JSON so that {@link stringifyExactly} gives its numbers back as they were, such as 2.0.
 * @param {string} json
 */
export const parseExactly = (json) =>
  JSON.parse(
    wrapNumbers(
      json,
      (digits) => Number.isInteger(Number(digits)) && digits !== String(Number(digits)),
    ),
  );

/** @param {unknown} value */
export const stringifyExactly = (value) =>
  JSON.stringify(value).replace(new RegExp(`\\{"${DIGITS}":"([^"]+)"\\}`, "g"), "$1");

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
      (all.has(one) && stringifyExactly(all.get(one)) !== stringifyExactly(value));
    let free = name;
    for (let n = 2; isTaken(free); n++) free = `${name}_${n}`;
    all.set(free, value);
    if (free !== name) renamed.set(name, `$${quoted(free)}`);
  }
  return [
    stringifyExactly(Object.fromEntries(all)),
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
