/** Comments and quoted text could hide a clause, or look like one. */
const UNREADABLE = /\/\/|\/\*|`/;
const QUOTED = /'(?:[^'\\]|\\.)*'|"(?:[^"\\]|\\.)*"/g;
const QUOTED_OR_COMMENT = new RegExp(`${QUOTED.source}|\`[^\`]*\`|//.*|/\\*[^]*?\\*/`, "g");

/** The first group has quoted text, whose spaces count. */
const SPACE = new RegExp(`(${QUOTED.source})|\\s+`, "g");

const COMPARISON =
  /sortsAfter\(\s*(?:\[([^\]$]*)\]\s*,\s*\$(?:after|until)|\$(?:after|until)\s*,\s*\[([^\]$]*)\])\s*\)/gi;
const COLUMNS = /\bRETURN\s+(?:DISTINCT\s+)?(.*?)\s+ORDER\s+BY\b(.*?)(?:\sLIMIT\s|$)/is;
const SORT_ITEM = /^\s*(.*?)(?:\s+(?:ASC|(DESC))(?:ENDING)?)?\s*$/is;

/** After these, a name can stand for another value. */
const RENAMING = /\b(?:UNION|UNWIND|CALL|RETURN)\b|\bAS\b/i;

/**
 * Whether a query's text shows that `sortsAfter` compares both ends with one key. Every row is then
 * in just one page.
 * @param {string} query
 */
export function comparesOneKey(query) {
  const text = query.replace(QUOTED_OR_COMMENT, (found) => (found[0] === "/" ? " " : found));
  const comparisons = [...text.matchAll(COMPARISON)];
  const keys = new Set(comparisons.map(([, up, down]) => (up ?? down)?.replace(SPACE, "$1")));
  const between = text.slice(comparisons[0]?.index, comparisons.at(-1)?.index);
  return keys.size === 1 && usesOfEnds(text) === comparisons.length && !RENAMING.test(between);
}

/** @param {string} text */
function usesOfEnds(text) {
  return text.replace(/\$(after|until)\s+IS\s+NULL/gi, "").match(/\$(after|until)\b/g)?.length;
}

/**
 * Whether a query's text shows that `sortsAfter` compares each end with just the columns that `by`
 * names, and that it sorts by just those, in that direction. It is false for whatever it can't read.
 * @param {string} query
 * @param {readonly string[]} by
 */
export function comparesOwnKey(query, by) {
  const text = query.replace(QUOTED, "''");
  const comparisons = [...text.matchAll(COMPARISON)];
  const rest = text.slice(comparisons[0]?.index ?? text.length);
  const returned = COLUMNS.exec(rest);
  if (!returned || usesOfEnds(text) !== comparisons.length || UNREADABLE.test(text)) return false;
  if (RENAMING.test(rest.slice(0, returned.index)) || /\bUNION\b/i.test(text)) return false;
  const columns = new Map(
    (returned[1] ?? "").split(",").map((column) => {
      const [value = "", name = value] = column.trim().split(/\s+AS\s+/i);
      return [name, value];
    }),
  );
  const key = by.map((name) => columns.get(name));
  const order = (returned[2] ?? "").split(",").map((item) => SORT_ITEM.exec(item) ?? []);
  if (order.length !== by.length) return false;
  if (!order.every(([, value], i) => value === by[i] || value === key[i])) return false;
  return comparisons.every(([, rising, falling]) => {
    if (order.some(([, , descending]) => Boolean(descending) !== Boolean(falling))) return false;
    const values = (rising ?? falling ?? "").split(",").map((value) => value.trim());
    return values.length === key.length && values.every((v, i) => v === key[i] && !v.includes("'"));
  });
}
