import { toText } from "./dates.js";
/** @import { Edit, Push } from "./messages.js" */
/** @import { GroupState, MemberResult, Row } from "./types.js" */
import { ProtocolViolation } from "./error.js";

/**
 * Checks a push against the state before it, and returns the members after it.
 * @param {GroupState | undefined} before
 * @param {Push} push
 * @param {readonly string[]} names the group's members at the push's revision
 * @param {readonly string[]} replaced those that have a new query, and so must come whole
 * @returns {GroupState["members"]}
 */
export function applyPush(before, push, names, replaced) {
  if (before && !(push.revision > before.revision)) {
    throw new ProtocolViolation(`revision ${push.revision} came after ${before.revision}`);
  }
  if (push.op === "delta" && (!before || push.base !== before.revision)) {
    throw new ProtocolViolation(`a delta on ${push.base} came after ${before?.revision}`);
  }
  const held = new Map(Object.entries(before?.members ?? {}));
  const updates = new Map(Object.entries(push.members ?? {}));
  const stranger = [...updates.keys()].find((name) => !names.includes(name));
  if (stranger !== undefined) throw new ProtocolViolation(`the group has no member ${stranger}`);

  /** @type {[string, MemberResult][]} */
  const members = names.map((name) => {
    const update = updates.get(name);
    if (update && ("rows" in update || "error" in update)) {
      const result = reuse(held.get(name), update);
      // A result stands for its query in `unchanged`, so two queries never share one.
      return [name, replaced.includes(name) ? Object.freeze({ ...result }) : result];
    }
    const base = push.op === "delta" && !replaced.includes(name) ? held.get(name) : undefined;
    if (!base) throw new ProtocolViolation(`the member ${name} did not come whole`);
    return [name, update ? edit(base, update) : base];
  });
  const isSame = held.size === names.length && members.every(([name, m]) => held.get(name) === m);
  return before && isSame ? before.members : Object.freeze(Object.fromEntries(members));
}

/**
 * @param {MemberResult} base
 * @param {Edit} edit
 * @returns {MemberResult}
 */
function edit(base, { remove = [], add = [], count }) {
  if (base.error) throw new ProtocolViolation("a delta edits a member that has no rows");
  /** @type {Row[]} */
  const rows = [];
  let removed = 0;
  let added = 0;
  const addDue = () => {
    for (let next = add[added]; next?.[0] === rows.length; next = add[++added]) rows.push(next[1]);
  };
  base.rows.forEach((row, position) => {
    if (remove[removed] === position) {
      removed++;
    } else {
      addDue();
      rows.push(row);
    }
  });
  addDue();
  if (removed !== remove.length || added !== add.length || rows.length !== count) {
    throw new ProtocolViolation("a delta's positions or count don't fit the rows held");
  }
  return Object.freeze({ columns: base.columns, rows: Object.freeze(rows) });
}

/**
 * A member that came whole, made of the objects already held wherever they are equal.
 * @param {MemberResult | undefined} before
 * @param {MemberResult} now
 * @returns {MemberResult}
 */
function reuse(before, now) {
  if (before?.error && now.error) return identity(before) === identity(now) ? before : now;
  if (!before || before.error || now.error) return now;
  if (identity(before.columns) !== identity(now.columns)) return now;
  const held = new Map(before.rows.map((row) => [identity(row), row]));
  const rows = now.rows.map((row) => held.get(identity(row)) ?? row);
  const isSame = rows.length === before.rows.length && rows.every((r, i) => r === before.rows[i]);
  return isSame ? before : Object.freeze({ columns: before.columns, rows: Object.freeze(rows) });
}

/**
 * Text that is the same for equal values only. Plain JSON would confuse NaN with null, and 0 with -0.
 * @param {unknown} value
 */
export function identity(value) {
  return JSON.stringify(value, function (key, part) {
    if (this[key] instanceof Date) return `Date ${toText(this[key])}`;
    if (typeof part === "object") return part;
    return Object.is(part, -0) ? "-0" : `${typeof part} ${part}`;
  });
}
