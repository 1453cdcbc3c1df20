/** @import { AbreastError } from "./error.js" */
/** @import { GroupState, Member, Members } from "./types.js" */

/** @typedef {{ set: Members, drop: readonly string[] }} Change */
/** @typedef {Change & { resolve(state: GroupState): void, reject(error: AbreastError): void }} Modify */

const MOST_SKIPPED = 1000;

/**
 * A group's modifies that have no outcome yet, in the order of the calls.
 *
 * One change is under way at a time, because a refusal does not say which one it means. Those that
 * wait go as one. A node refuses a change whole, so a refused one is halved until the call at fault
 * stands alone. The node also checks the members that a later call has replaced.
 */
export class Modifies {
  /**
   * The change that is under way, which stands for the first `count` calls.
   * @type {Change & { count: number, skipped?: Member[] } | undefined}
   */
  underWay;
  /** @type {Modify[]} */
  #open = [];
  #mostMerged = Infinity;

  get isEmpty() {
    return this.#open.length === 0;
  }

  /** @param {Modify} modify */
  add(modify) {
    if (this.isEmpty) this.#mostMerged = Infinity;
    this.#open.push(modify);
  }

  /** Gives the next change to send, unless one is under way or none waits. */
  begin() {
    if (this.underWay || this.isEmpty) return undefined;
    /** @type {Map<string, Members[string]>} */
    const set = new Map();
    /** @type {Set<string>} */
    const drop = new Set();
    /** @type {Member[]} */
    const skipped = [];
    let count = 0;
    for (const modify of this.#open) {
      if (count >= this.#mostMerged || hidesFault(modify, set, drop)) break;
      const replaced = Object.keys(modify.set).filter((name) => set.has(name));
      if (skipped.length + replaced.length > MOST_SKIPPED) break;
      skipped.push(...replaced.map((name) => /** @type {Member} */ (set.get(name))));
      for (const name of modify.drop) drop.add(name);
      for (const [name, member] of Object.entries(modify.set)) set.set(name, member);
      count++;
    }
    this.underWay = { set: Object.fromEntries(set), drop: [...drop], count };
    if (skipped.length > 0) this.underWay.skipped = skipped;
    return this.underWay;
  }

  /** @param {GroupState} state the first with the change that was under way */
  tookEffect(state) {
    this.#mostMerged *= 2;
    for (const { resolve } of this.#open.splice(0, this.#end())) resolve(state);
  }

  /** @param {AbreastError} error */
  refused(error) {
    const count = this.#end();
    this.#mostMerged = Math.max(1, Math.floor(count / 2));
    if (count === 1) this.#open.shift()?.reject(error);
  }

  /** The change that was under way waits again. */
  interrupted() {
    this.#end();
  }

  /** @param {AbreastError} error */
  failAll(error) {
    for (const { reject } of this.#open.splice(0)) reject(error);
  }

  #end() {
    const count = this.underWay?.count ?? 0;
    this.underWay = undefined;
    return count;
  }
}

/**
 * Whether merging would keep an earlier query or drop from the node, which alone can tell its
 * caller of a fault.
 * @param {Change} later
 * @param {Map<string, Members[string]>} set
 * @param {Set<string>} drop
 */
function hidesFault(later, set, drop) {
  return (
    later.drop.some((name) => set.has(name) || drop.has(name)) ||
    Object.entries(later.set).some(
      ([name, member]) =>
        drop.has(name) || (set.has(name) && queryOf(set.get(name)) !== queryOf(member)),
    )
  );
}

/** @param {Members[string] | undefined} member */
function queryOf(member) {
  return JSON.stringify({ ...member, params: undefined });
}
