"use client";
/** @import { ReactNode } from "react" */
/** @import { Client } from "./client.js" */
/** @import { Edit, ExactEach, ParamsAnd, ParamsOf, Query, QueryEdit, RowOf } from "./names.js" */
/** @import { Snapshot, Want } from "./shared-group.js" */
/** @import { Committed, ConnectionState, GroupState, Member, MemberResult, Members, PageOptions, StateOf } from "./types.js" */
/** @import { User } from "./users.js" */
import {
  createContext,
  createElement,
  useCallback,
  useContext,
  useEffect,
  useLayoutEffect,
  useMemo,
  useReducer,
  useRef,
  useState,
  useSyncExternalStore,
} from "react";
import { AbreastError, refuseOthers } from "./error.js";
import { copy } from "./json.js";
import { keyOfMember, memberOfKey } from "./optimistic.js";
import { Pages } from "./pages.js";
import { records } from "./records.js";
import { SharedGroup } from "./shared-group.js";
import { useEditedRows, useEditedState, useOwnEdit } from "./use-edits.js";

/**
 * @typedef {object} WatchOptions
 * @property {boolean} [paused] frees the node of the queries, and keeps their last rows as stale
 */

/**
 * @template [Asked=Members]
 * @typedef {{ state?: StateOf<Asked> | undefined, error?: AbreastError | undefined }} GroupResult
 */

/** React 18 warns of a layout effect on a server. */
const useBeforePaint = typeof window === "undefined" ? useEffect : useLayoutEffect;

const EVERY_REVISION = { current: true };

const Shared = createContext(/** @type {SharedGroup | undefined} */ (undefined));

/**
 * Gathers the queries of all components beneath it into one group, so they show one revision.
 * @param {{ client: Client, children?: ReactNode }} props
 */
export function GroupProvider({ client, children }) {
  const value = useMemo(() => new SharedGroup(client), [client]);
  return createElement(Shared.Provider, { value }, children);
}

/**
 * The state of a client's connection: by default, that of the provider's client.
 * @param {Client} [client]
 * @returns {ConnectionState}
 */
export function useConnection(client) {
  const watched = useShared(client).client;
  const subscribe = useMemo(() => watched.onConnection.bind(watched), [watched]);
  const current = () => watched.connection;
  return useSyncExternalStore(subscribe, current, current);
}

/**
 * Watches several queries, as part of the provider's group, while the component is mounted.
 * `members` is compared by value. After it changes, the old rows stay, stale, until the new come.
 * @template {Members} Asked
 * @overload
 * @param {Asked & NoInfer<ExactEach<Asked>>} members
 * @param {WatchOptions} [options]
 * @returns {GroupResult<Asked>}
 */
/**
 * The same, as a group of its own unless a provider above has this client.
 * @template {Members} Asked
 * @overload
 * @param {Client} client
 * @param {Asked & NoInfer<ExactEach<Asked>>} members
 * @param {WatchOptions} [options]
 * @returns {GroupResult<Asked>}
 */
/** @param {[Client, Members, WatchOptions?] | [Members, WatchOptions?]} given */
export function useGroup(...given) {
  const [client, members, options] = /** @type {[Client | undefined, Members, WatchOptions?]} */ (
    typeof given[0]?.watch === "function" ? given : [undefined, ...given]
  );
  const shared = useShared(client);
  const { state, error, shown } = useMembers(shared, members, EVERY_REVISION, options);
  return { state: useEditedState(shared, state, shown), error };
}

/**
 * Shows `edit(rows)` until the rows hold the commit, or it fails. The rows may get the commit a
 * moment before its answer comes, so `edit` must be safe to apply to those too. It belongs to this
 * render's query and parameters, and never shows on the rows of others.
 * @template Row
 * @typedef {<Outcome extends Committed>(commit: Promise<Outcome>, edit: Edit<Row>) => Promise<Outcome>} Optimistic
 */

/**
 * @template Row
 * @typedef {object} QueryResult
 * @property {readonly Readonly<Row>[] | undefined} rows
 * @property {number | undefined} revision
 * @property {boolean} live
 * @property {AbreastError | undefined} error
 * @property {Optimistic<Row>} optimistic
 */

/**
 * Watches one query as part of the provider's group, and gives its rows as objects. Unless the
 * component reads `revision`, a push that leaves those rows alone doesn't render it.
 * @template {object} [Row=never] the type of a row, which a named query gives by itself
 * @template {Query} [Q=Query]
 * @param {Q} query its text, or the name of a defined query
 * @param {ParamsAnd<Q, WatchOptions>} rest
 * @returns {QueryResult<RowOf<Q, Row>>}
 */
export function useQuery(query, ...rest) {
  const [params, options] = /** @type {[Member["params"], WatchOptions?]} */ (rest);
  const shared = useShared(undefined);
  const member = memberOf(query, params);
  const needsRevision = useRef(false);
  const { state, error, want, shown } = useMembers(
    shared,
    { rows: member },
    needsRevision,
    options,
  );
  const result = state?.members.rows;
  const stored = useMemo(() => (result && !result.error ? records(result) : undefined), [result]);
  const rows = useEditedRows(shared, stored, shown?.get("rows"), state?.revision);
  const failure = useMemo(() => result?.error && new AbreastError(result.error), [result]);
  return {
    rows: /** @type {readonly RowOf<Q, Row>[] | undefined} */ (rows),
    get revision() {
      needsRevision.current = true;
      return state?.revision;
    },
    live: state?.live ?? false,
    error: error ?? failure,
    optimistic: useOwnEdit(shared, want?.get("rows")),
  };
}

/**
 * Gives a function that edits any queries and long lists of the provider's group, whichever
 * components show them, until their rows hold a commit or it fails.
 * @returns {<Outcome extends Committed>(commit: Promise<Outcome>, edits: readonly QueryEdit[]) => Promise<Outcome>}
 */
export function useOptimisticEdits() {
  const shared = useShared(undefined);
  return useCallback(
    (commit, given) => {
      const edits = [...given];
      return shared.edits.add(commit, (key) => {
        const { name, query } = memberOfKey(key);
        return edits.filter((it) => it.name === name && it.query === query).map((it) => it.edit);
      });
    },
    [shared],
  );
}

/**
 * Watches the first pages of a long list as part of the provider's group, as `client.watchPages`
 * does. It starts again from one page when the query, its parameters or the options change.
 * @template {object} [Row=never] the type of a row, which a named query gives by itself
 * @template {Query} [Q=Query]
 * @param {Q} query its text, or the name of a defined query
 * @param {ParamsOf<Q> | undefined} params
 * @param {PageOptions<keyof RowOf<Q> & string>} options
 * @returns {QueryResult<RowOf<Q, Row>> & { hasMore: boolean, loadMore: () => void }}
 */
export function usePages(query, params, options) {
  const shared = useShared(undefined);
  const pages = useMemo(() => new Pages(shared), [shared]);
  const { value: asked, fault } = useCopy({ member: memberOf(query, params), options });
  const [refusal, setRefusal] = useState(/** @type {AbreastError | undefined} */ (undefined));
  const { state, member, error, noRoom } = useSyncExternalStore(
    pages.subscribe,
    pages.getResult,
    pages.getResult,
  );
  useFreshPaint(() => state === pages.getResult().state);
  useEffect(() => () => pages.stop(), [pages]);
  useEffect(() => {
    try {
      if (!asked) throw fault;
      pages.start(asked.member, asked.options ?? {});
      setRefusal(undefined);
    } catch (bad) {
      if (!(bad instanceof AbreastError)) throw bad;
      pages.stop();
      setRefusal(bad);
    }
  }, [pages, asked, fault]);
  const shownKey = useMemo(() => keyOfMember(member), [member]);
  const rows = useEditedRows(shared, state?.rows, shownKey, state?.revision);
  return {
    rows: /** @type {readonly RowOf<Q, Row>[] | undefined} */ (rows),
    hasMore: state?.hasMore ?? false,
    loadMore: pages.loadMore,
    revision: state?.revision,
    live: member === asked?.member && (state?.live ?? false),
    error: refusal ?? error ?? noRoom,
    optimistic: useOwnEdit(shared, keyOfMember(asked?.member)),
  };
}

/** @type {(query: Query, params: unknown) => Member} */
const memberOf = (query, params) =>
  /** @type {Member} */ (
    typeof query === "string" ? { query, params } : { name: query.name, params }
  );

/** @param {Client | undefined} client */
function useShared(client) {
  const provided = useContext(Shared);
  const isProvided = !client || client === provided?.client;
  const own = useMemo(
    () => (isProvided ? undefined : new SharedGroup(client)),
    [client, isProvided],
  );
  const shared = own ?? provided;
  if (shared) return shared;
  throw new TypeError("put this component beneath a GroupProvider");
}

/**
 * @param {SharedGroup} shared
 * @param {Members} members
 * @param {{ current: boolean }} needsRevision whether a new revision alone is worth a render
 * @param {WatchOptions} [options]
 * @returns {GroupResult & { want: Want | undefined, shown: Want | undefined }} with the members
 *   that are asked for, and those that the state is of
 */
function useMembers(shared, members, needsRevision, { paused = false, ...others } = {}) {
  refuseOthers("a hook", others);
  const { want, fault } = useWant(members);
  /** What it wanted before, newest first. The group goes on updating those until the new come. */
  const earlier = useRef(/** @type {Want[]} */ ([]));
  const isNews = useCallback(
    (/** @type {Snapshot} */ before, /** @type {Snapshot} */ after) =>
      needsRevision.current ||
      [want, ...earlier.current].some((one) => one && differ(one, before, after)),
    [want, needsRevision],
  );
  const snapshot = useSnapshot(shared, isNews);
  // The snapshot follows a new user only while some component subscribes to it.
  const viewer = shared.users.current;
  useFreshPaint(() => viewer === shared.users.current);
  /** What it last showed. A pause takes its members out of the group, so then this is all there is. */
  const last = useRef(
    /** @type {{ from: SharedGroup, user: User, state?: GroupState, shown?: Want, isKept: boolean }} */ ({}),
  );

  useEffect(() => {
    if (!want || paused) return undefined;
    const stillHeld = earlier.current.filter((one) => one !== want && shared.has(one));
    earlier.current = [want, ...stillHeld.slice(0, 8)];
    return shared.hold(want);
  }, [shared, want, paused]);

  const result = useMemo(() => {
    if (!want) return { error: fault };
    if (snapshot.user !== viewer) return { error: snapshot.error };
    const refusal = [...want.values()].map((key) => snapshot.refusals.get(key)).find(Boolean);
    if (refusal) return { error: refusal };
    const { error } = snapshot;
    // It may have been made for the next user, whose token has not come yet.
    if (shared.users.isSignedOut && !last.current.state) return { error };
    const state = paused ? undefined : stateOf(want, snapshot);
    if (state) return { state, shown: want, error, isFresh: true };
    const { from, user, isKept } = last.current;
    /** @type {{ state?: GroupState | undefined, shown?: Want | undefined }[]} */
    const candidates = paused
      ? []
      : earlier.current.map((shown) => ({ state: stateOf(shown, snapshot), shown }));
    const isOwn = from === shared && user === viewer;
    if (isOwn && (paused || isKept)) candidates.push(last.current);
    const { state: old, shown } =
      candidates.find(({ state }) => state && [...want.keys()].every((n) => n in state.members)) ??
      {};
    const staleReason = paused ? "the group is paused" : "the rows asked for have not come yet";
    return { state: old && Object.freeze({ ...old, live: false, staleReason }), shown, error };
  }, [shared, snapshot, viewer, want, fault, paused]);

  useEffect(() => {
    const isKept = paused || (last.current.isKept && !result.isFresh);
    // It never goes back to what it wanted before the rows that it shows.
    const place = result.shown ? earlier.current.indexOf(result.shown) : -1;
    if (place >= 0) earlier.current = earlier.current.slice(0, place + 1);
    const { state, shown } = result;
    last.current = { from: shared, user: snapshot.user, state, shown, isKept };
  }, [shared, snapshot.user, result, paused]);
  return { state: result.state, error: result.error, want, shown: result.shown };
}

/**
 * The newest snapshot. The component renders again only for one that is news to it.
 * @param {SharedGroup} shared
 * @param {(before: Snapshot, after: Snapshot) => boolean} isNews
 */
function useSnapshot(shared, isNews) {
  const subscribe = useCallback(
    (/** @type {() => void} */ render) =>
      shared.subscribe((before, after) => isNews(before, after) && render()),
    [shared, isNews],
  );
  const snapshot = useSyncExternalStore(subscribe, shared.getSnapshot, shared.getSnapshot);
  useFreshPaint(() => snapshot === shared.getSnapshot());
  return snapshot;
}

/**
 * React would paint a hidden Activity's old rows once more as it shows it again.
 * @param {() => boolean} isFresh whether what this render has read is still the newest
 */
function useFreshPaint(isFresh) {
  const [, refresh] = useReducer((count) => count + 1, 0);
  useBeforePaint(() => {
    if (!isFresh()) refresh();
  });
}

/**
 * Whether a component's part of the shared state has changed in more than its revision.
 * @param {Want} want
 * @param {Snapshot} before
 * @param {Snapshot} after
 */
function differ(want, before, after) {
  if (before.user !== after.user) return true;
  if (before.error !== after.error || before.state?.live !== after.state?.live) return true;
  return [...want.values()].some(
    (key) =>
      before.results.get(key) !== after.results.get(key) ||
      before.refusals.get(key) !== after.refusals.get(key),
  );
}

/**
 * The members as keys, which stay the same object while their values do, or what is wrong with them.
 * @param {Members} members
 * @returns {{ want?: Want, fault?: AbreastError }}
 */
function useWant(members) {
  const { value, fault } = useCopy({ members });
  return useMemo(() => {
    if (!value) return { fault };
    const entries = Object.entries(value.members);
    return { want: new Map(entries.map(([name, member]) => [name, keyOfMember(member)])) };
  }, [value, fault]);
}

/**
 * A copy of part of a request, which stays the same object while its values do.
 * @template {object} T
 * @param {T} part
 * @returns {{ value?: T, fault?: AbreastError }}
 */
function useCopy(part) {
  let text;
  try {
    text = JSON.stringify({ value: copy(part) });
  } catch (error) {
    if (!(error instanceof AbreastError)) throw error;
    text = JSON.stringify({ fault: { code: error.code, message: error.message } });
  }
  return useMemo(() => {
    const { value, fault } = JSON.parse(text);
    return fault ? { fault: new AbreastError(fault) } : { value };
  }, [text]);
}

/**
 * A component's part of the shared state, under its own names, if all of it is there.
 * @param {Want} want
 * @param {Snapshot} snapshot
 * @returns {GroupState | undefined}
 */
function stateOf(want, { state, results }) {
  if (!state || ![...want.values()].every((key) => results.has(key))) return undefined;
  const entries = [...want].map(([name, key]) => [name, results.get(key)]);
  const members = /** @type {Record<string, MemberResult>} */ (Object.fromEntries(entries));
  return Object.freeze({ ...state, members: Object.freeze(members) });
}
