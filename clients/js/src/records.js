/** @import { Typed } from "./names.js" */
/** @import { MemberResult, Row, Value } from "./types.js" */
import { AbreastError } from "./error.js";

/** @type {WeakMap<Row, Readonly<Record<string, Value>>>} */
const made = new WeakMap();

/**
 * A member's rows as objects keyed by column. An unchanged row gives the same object every time.
 * @template {object} [T=Record<string, Value>] the type of a row, which a named query gives by itself
 * @param {MemberResult & Typed<T>} member
 * @returns {Readonly<T>[]}
 * @throws {AbreastError} if the member's query fails on the data at this revision
 */
export function records({ columns, rows, error }) {
  if (error) throw new AbreastError(error);
  return rows.map((row) => {
    const record =
      made.get(row) ??
      Object.freeze(Object.fromEntries(columns.map((column, i) => [column, row[i] ?? null])));
    made.set(row, record);
    return /** @type {T} */ (record);
  });
}
