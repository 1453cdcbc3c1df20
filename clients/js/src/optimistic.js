/** @import { Edit } from "./names.js" */
/** @import { SharedGroup } from "./shared-group.js" */
/** @import { Committed, Member, Value } from "./types.js" */
import { decode } from "./json.js";

/** @typedef {Record<string, Value>} Item */

/**
 * The edits of one commit.
 * @typedef {object} Entry
 * @property {(key: string) => Edit<Item>[]} editsOf those for the member with this key
 * @property {number} until the commit's revision: infinite until it is known, and -1 if it failed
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
    shared.subscribe(() => this.#dropFinished());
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
    const entry = { editsOf, until: Infinity };
    this.#publish([...this.#entries, entry], [entry]);
    commit.then(
      ({ revision }) => {
        entry.until = revision;
        this.#dropFinished();
        this.#shared.sync(revision);
      },
      () => {
        entry.until = -1;
        this.#dropFinished();
      },
    );
    return commit;
  }

  #dropFinished() {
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
 * The member that a key stands for.
 * @param {string} key
 */
export function memberOfKey(key) {
  return /** @type {Member} */ (/** @type {unknown} */ (decode(key)));
}

/**
 * A member's rows with these entries' edits, which are the same rows if none is for that member.
 * @param {readonly Readonly<Item>[]} rows
 * @param {string} key
 * @param {readonly Entry[]} entries
 */
export function edited(rows, key, entries) {
  const edits = entries.flatMap(({ editsOf }) => editsOf(key));
  return edits.reduce((before, edit) => edit(before, memberOfKey(key).params ?? {}), rows);
}
