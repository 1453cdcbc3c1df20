/** @import { Edit } from "./names.js" */
/** @import { SharedGroup } from "./shared-group.js" */
/** @import { Committed, Member, Value } from "./types.js" */
/** @import { User } from "./users.js" */
import { decode } from "./json.js";

/** @typedef {Record<string, Value>} Item */

/**
 * The edits of one commit.
 * @typedef {object} Entry
 * @property {(key: string) => Edit<Item>[]} editsOf those for the member with this key
 * @property {User} user who made them
 * @property {number} until the commit's revision: infinite until it is known, and -1 if it failed or
 *   its user has gone
 */

/** The edits that show on a shared group's rows until those hold their commits. */
export class OptimisticEdits {
  /** @type {readonly Entry[]} */
  #entries = [];
  /** @type {Set<(changed: Entry) => void>} */
  #listeners = new Set();
  #shared;

  /** @param {SharedGroup} shared */
  constructor(shared) {
    this.#shared = shared;
  }

  getEntries = () => this.#entries;

  /** @param {(changed: Entry) => void} listener */
  subscribe(listener) {
    this.#listeners.add(listener);
    return () => void this.#listeners.delete(listener);
  }

  /**
   * @template {Committed} Outcome
   * @param {Promise<Outcome>} commit
   * @param {Entry["editsOf"]} editsOf
   */
  add(commit, editsOf) {
    const entry = { editsOf, user: this.#shared.users.current, until: Infinity };
    this.#publish([...this.#entries, entry], [entry]);
    /** @param {number} revision not a number if the commit failed, even if its error was caught */
    const settle = (revision) => {
      const isCommitted = Number.isSafeInteger(revision) && entry.until === Infinity;
      entry.until = isCommitted ? revision : -1;
      this.dropFinished();
      if (isCommitted) this.#shared.sync(revision);
    };
    Promise.resolve(commit).then(
      (outcome) => settle(Number(outcome?.revision)),
      () => settle(NaN),
    );
    return commit;
  }

  /** Ends the edits that the group's rows hold, that have failed, or that another user made. */
  dropFinished() {
    for (const entry of this.#entries) {
      if (entry.user !== this.#shared.users.current) entry.until = -1;
    }
    const revision = this.#shared.getSnapshot().state?.revision ?? -1;
    const finished = this.#entries.filter(({ until }) => until <= revision);
    if (finished.length === 0) return;
    this.#publish(
      this.#entries.filter(({ until }) => until > revision),
      finished,
    );
  }

  /**
   * @param {readonly Entry[]} entries
   * @param {readonly Entry[]} changed
   */
  #publish(entries, changed) {
    this.#entries = entries;
    for (const entry of changed) for (const listener of [...this.#listeners]) listener(entry);
  }
}

/**
 * A member as JSON, which is the same in whatever order its fields and parameters are written.
 * @param {Member | undefined} member
 */
export function keyOfMember(member) {
  if (!isMap(member)) return JSON.stringify(member);
  const { params, ...others } = member;
  if (!isMap(params)) return JSON.stringify(sorted(member));
  const hasParams = Object.keys(params).length > 0;
  return JSON.stringify(sorted(hasParams ? { ...others, params: sorted(params) } : others));
}

/**
 * @param {unknown} value
 * @returns {value is object}
 */
function isMap(value) {
  return Object(value) === value && !Array.isArray(value);
}

/** @param {object} map */
const sorted = (map) =>
  Object.fromEntries(Object.entries(map).sort(([a], [b]) => (a < b ? -1 : 1)));

/**
 * The member that a key stands for.
 * @param {string} key
 */
export function memberOfKey(key) {
  return /** @type {Member} */ (/** @type {unknown} */ (decode(key)));
}

/**
 * A member's rows with these entries' edits, which are the same rows if none changes them.
 * Each edit gets a copy, so it may work in place.
 * @param {readonly Readonly<Item>[]} rows
 * @param {string} key
 * @param {readonly Entry[]} entries
 */
export function edited(rows, key, entries) {
  const edits = entries.flatMap(({ editsOf }) => editsOf(key));
  return edits.reduce((before, edit) => {
    const after = edit(before.slice(), memberOfKey(key).params ?? {});
    const isSame = after?.length === before.length && after.every((row, i) => row === before[i]);
    return isSame ? before : after;
  }, rows);
}
