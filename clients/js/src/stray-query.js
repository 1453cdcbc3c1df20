const LOWER_END = /\(\s*\$after\s+IS\s+NULL\s+OR\b/i;
const AFTER = /\$after\b/g;

/**
 * Turns the query of a list of pages into one for the rows that don't compare with an end. It takes
 * the list of all ends as `$after`. Gives undefined unless `$after` is used only inside one
 * `($after IS NULL OR ...)`.
 * @param {string} query
 */
export function strayQuery(query) {
  const found = LOWER_END.exec(query);
  if (!found) return undefined;
  const start = found.index + found[0].length;
  let end = start;
  for (let depth = 1; depth > 0; end++) {
    if (end === query.length) return undefined;
    if (query[end] === "(") depth++;
    if (query[end] === ")") depth--;
  }
  const [before, after] = [query.slice(0, found.index), query.slice(end)];
  if (`${before} ${after}`.match(AFTER)) return undefined;
  const test = query.slice(start, end - 1).replace(AFTER, "`end of a page`");
  return `${before} any(\`end of a page\` IN $after WHERE (${test}) IS NULL) ${after}`;
}
