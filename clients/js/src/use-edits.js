/** @import { Edit } from "./names.js" */
/** @import { Entry, Item } from "./optimistic.js" */
/** @import { Optimistic } from "./react.js" */
/** @import { SharedGroup, Want } from "./shared-group.js" */
/** @import { GroupState, MemberResult } from "./types.js" */
import { useCallback, useEffect, useMemo, useRef, useSyncExternalStore } from "react";
import { edited } from "./optimistic.js";
import { records } from "./records.js";
import { UNEDITED } from "./unchanged.js";

/**
 * Gives the function that edits the rows of the member with this key.
 * @template Row
 * @param {SharedGroup} shared
 * @param {string | undefined} ownKey
 * @returns {Optimistic<Row>}
 */
export function useOwnEdit(shared, ownKey) {
  return useCallback(
    (commit, edit) =>
      shared.edits.add(commit, (key) =>
        key === ownKey ? [/** @type {Edit<Item>} */ (/** @type {unknown} */ (edit))] : [],
      ),
    [shared, ownKey],
  );
}

/**
 * One member's rows, with the optimistic edits that they don't hold yet.
 * @param {SharedGroup} shared
 * @param {readonly Readonly<Item>[] | undefined} rows
 * @param {string | undefined} key
 * @param {number | undefined} revision
 */
export function useEditedRows(shared, rows, key, revision) {
  const shown = useMemo(() => (key ? new Map([["rows", key]]) : undefined), [key]);
  const entries = useEntries(shared, shown, revision);
  return useMemo(() => (rows && key ? edited(rows, key, entries) : rows), [rows, key, entries]);
}

/**
 * The same for each member of a state.
 * @param {SharedGroup} shared
 * @param {GroupState | undefined} state
 * @param {Want | undefined} shown
 */
export function useEditedState(shared, state, shown) {
  const entries = useEntries(shared, shown, state?.revision);
  return useMemo(() => {
    if (!state || entries.length === 0) return state;
    const members = Object.entries(state.members).map(([name, result]) => {
      const key = shown?.get(name);
      return [name, key ? editedResult(result, key, entries) : result];
    });
    return Object.freeze({ ...state, members: Object.freeze(Object.fromEntries(members)) });
  }, [state, shown, entries]);
}

/**
 * @param {MemberResult} result
 * @param {string} key
 * @param {readonly Entry[]} entries
 */
function editedResult(result, key, entries) {
  if (result.error) return result;
  const { columns } = result;
  const before = records(result);
  const after = edited(before, key, entries);
  if (after === before) return result;
  const stored = new Map(before.map((item, position) => [item, result.rows[position]]));
  const rows = after.map((item) => stored.get(item) ?? columns.map((name) => item[name] ?? null));
  const shown = Object.freeze({ columns, rows: Object.freeze(rows) });
  UNEDITED.set(shown, result);
  return shown;
}

/**
 * The entries that edit some of these members at this revision. Other entries cause no render.
 * @param {SharedGroup} shared
 * @param {Want | undefined} shown
 * @returns {readonly Entry[]}
 */
function useEntries(shared, shown, revision = -1) {
  const concerns = useCallback(
    (/** @type {Entry} */ { editsOf }) =>
      [...(shown?.values() ?? [])].some((key) => editsOf(key).length > 0),
    [shown],
  );
  const { edits } = shared;
  const subscribe = useCallback(
    (/** @type {() => void} */ render) => edits.subscribe((entry) => concerns(entry) && render()),
    [edits, concerns],
  );
  const open = useSyncExternalStore(subscribe, edits.getEntries, edits.getEntries);
  // The rows of a paused component are older than the group's, so it keeps what the group drops.
  const last = useRef({ from: shared, entries: /** @type {readonly Entry[]} */ ([]) });
  const before = last.current.from === shared ? last.current.entries : [];
  const due = [...new Set([...before, ...open])].filter(
    (it) => it.until > revision && concerns(it),
  );
  const isSame = due.length === before.length && due.every((it, i) => it === before[i]);
  const entries = isSame ? before : due;
  useEffect(() => {
    last.current = { from: shared, entries };
  }, [shared, entries]);
  return entries;
}
