/** @import { Client, Group } from "./client.js" */
/** @import { Timer } from "./messages.js" */
/** @import { GroupState, Member, MemberResult } from "./types.js" */
/** @import { User } from "./users.js" */
import { AbreastError, isTransient } from "./error.js";
import { OptimisticEdits } from "./optimistic.js";
import { CLOSED } from "./session.js";
import { USERS, Users } from "./users.js";
import { WATCHES } from "./watch.js";

const RETRY_MS = 1000;

/** A node would refuse each member past these, one round trip at a time. */
const MOST_MEMBERS = 1000;

const FULL = new AbreastError({
  code: "too_large",
  message: `a group has at most ${MOST_MEMBERS} different queries; this one waits for room`,
});

/**
 * One component's members: for each of its names, the member as JSON, which is its key.
 * @typedef {ReadonlyMap<string, string>} Want
 */

/**
 * Everything that components render from. Results and refusals are by key.
 * @typedef {object} Snapshot
 * @property {User} user whose rows and refusals these are
 * @property {GroupState} [state]
 * @property {ReadonlyMap<string, MemberResult>} results
 * @property {ReadonlyMap<string, AbreastError>} refusals
 * @property {AbreastError} [error] why the client can watch nothing
 */

/** @type {Omit<Snapshot, "user">} */
const EMPTY = { results: new Map(), refusals: new Map() };

/**
 * Gathers the members that many components want into one group, and changes it as they come and go.
 *
 * Changes go one at a time, each with all that has changed since the last. A node refuses a change
 * whole, so a refused one is halved until the member at fault stands alone.
 */
export class SharedGroup {
  /**
   * Why members that are wanted are still missing, if a node has had no room for them.
   * @type {AbreastError | undefined}
   */
  noRoom;
  /** @type {Snapshot} */
  #snapshot;
  /** @type {Set<(before: Snapshot, after: Snapshot) => void>} */
  #listeners = new Set();
  /** @type {Set<Want>} */
  #wants = new Set();
  /** @type {Map<Want, Want>} */
  #standIns = new Map();
  /** @type {Group | undefined} */
  #group;
  /**
   * The names of the members that the group has or is about to have, by key.
   * @type {Map<string, string>}
   */
  #names = new Map();
  /**
   * The keys that the successor of a group that ended is to have. Until it has them, the old rows
   * stay, stale, so that they are all of one revision.
   * @type {string[]}
   */
  #awaited = [];
  /**
   * The keys that were waiting for room when that group ended, or that were new when its successor
   * found none. They may never find any, so they come after the awaited ones.
   * @type {Set<string>}
   */
  #postponed = new Set();
  /**
   * The keys of the last addition that found no room.
   * @type {string[]}
   */
  #unfit = [];
  #mostAdded = Infinity;
  /** Whether the node had no room for the last change, so the next adds nothing new, if it can do else. */
  #needsRoom = false;
  #isChanging = false;
  #isScheduled = false;
  /** @type {Timer} */
  #retry;
  /** @type {Map<string, Timer>} */
  #secondTries = new Map();
  /** @type {(() => void) | undefined} */
  #stopListening;

  /** @param {Client} client */
  constructor(client) {
    this.client = client;
    this.users = USERS.get(client) ?? new Users();
    this.#snapshot = { ...EMPTY, user: this.users.current };
    this.edits = new OptimisticEdits(this);
  }

  getSnapshot = () => this.#snapshot;

  /** @param {(before: Snapshot, after: Snapshot) => void} listener */
  subscribe = (listener) => {
    this.#followUser();
    this.#listeners.add(listener);
    this.users.listeners.add(this.#followUser);
    return () => {
      this.#listeners.delete(listener);
      if (this.#listeners.size === 0) this.users.listeners.delete(this.#followUser);
    };
  };

  /** Another user starts with a new group, and with no rows, refusals or edits. */
  #followUser = () => {
    const user = this.users.current;
    if (user === this.#snapshot.user) return;
    this.#forgetGroup();
    this.#awaited = [];
    this.noRoom = undefined;
    this.#publish({ ...EMPTY, user, error: this.#snapshot.error });
    this.#schedule();
  };

  /**
   * Keeps these members in the group until the returned function is called.
   * @param {Want} want
   * @param {Want} [standIn] members that these replace, and which stay while there is no room
   */
  hold(want, standIn) {
    if (standIn) this.#standIns.set(want, standIn);
    this.#wants.add(want);
    this.#schedule();
    return () => {
      this.#wants.delete(want);
      this.#standIns.delete(want);
      this.#schedule();
    };
  }

  /**
   * Whether the group shows these members, or is about to.
   * @param {Want} want
   */
  has(want) {
    const { results } = this.#snapshot;
    return [...want.values()].every((key) => this.#names.has(key) || results.has(key));
  }

  /**
   * Asks for a state at this revision or later, even if no member has changed.
   * @param {number} revision
   */
  sync(revision) {
    this.#group?.sync(revision).catch(() => {});
  }

  /** All the mounts and unmounts of one render make one change. */
  #schedule() {
    if (this.#isScheduled) return;
    this.#isScheduled = true;
    queueMicrotask(() => {
      this.#isScheduled = false;
      if (this.#wants.size === 0) this.#stop();
      else if (!this.#isChanging) this.#change();
    });
  }

  #stop() {
    this.#forgetGroup();
    this.#stopListening?.();
    this.#stopListening = this.noRoom = undefined;
    this.#awaited = [];
    this.#publish({ ...EMPTY, user: this.#snapshot.user });
  }

  #forgetGroup() {
    clearTimeout(this.#retry);
    for (const timer of this.#secondTries.values()) clearTimeout(timer);
    this.#secondTries.clear();
    this.#group?.close();
    this.#group = undefined;
    this.#names.clear();
    this.#isChanging = false;
  }

  #change() {
    this.#stopListening ??= this.client.onConnection(({ status }) => {
      if (status === "closed") {
        clearTimeout(this.#retry);
        this.#update({ error: new AbreastError(CLOSED) });
      }
      if (status !== "connected" || !this.#snapshot.error) return;
      this.#update({ error: undefined });
      this.#schedule();
    });
    if (this.#snapshot.error) return;
    const wanted = this.#wanted();
    if (this.#awaited.length > 0) {
      for (const key of this.#needsRoom ? wanted.keys() : []) {
        if (!this.#snapshot.results.has(key)) this.#postponed.add(key);
      }
      this.#awaited = [...wanted.keys()].filter((key) => !this.#postponed.has(key));
      if (this.#group?.state) this.#show(this.#group.state);
    }
    if (this.#awaited.length === 0) this.#postponed.clear();
    const standIns = this.#needsRoom ? [...this.#standIns.values()] : [];
    const spared = new Set(standIns.flatMap((one) => [...one.values()]));
    const unwanted = [...this.#names].filter(([key]) => !wanted.has(key) && !spared.has(key));
    const missing = [...wanted].filter(
      ([key]) => !this.#names.has(key) && !this.#postponed.has(key),
    );
    if (missing.length === 0) {
      this.#mostAdded = Infinity;
      this.noRoom = undefined;
    }
    const shown = missing.filter(([key]) => this.#snapshot.results.has(key));
    const isSparing = this.#needsRoom && unwanted.length + shown.length > 0;
    const added = isSparing ? shown : missing.slice(0, this.#mostAdded);
    // The old members stay until all that take their place have come, if the group can hold both.
    const isPartial = !isSparing && added.length < missing.length;
    const drop = isPartial && this.#names.size + added.length <= MOST_MEMBERS ? [] : unwanted;
    this.#needsRoom = false;
    const isEmptyWanted = [...this.#wants].some(({ size }) => size === 0);
    if (added.length + drop.length === 0 && (this.#group || !isEmptyWanted)) return;
    if (this.#group && added.length === 0 && drop.length === this.#names.size) {
      // A group needs a member.
      this.#forgetGroup();
      const { user, refusals } = this.#snapshot;
      this.#publish({ user, results: new Map(), refusals });
      this.#schedule();
      return;
    }

    const taken = new Set(this.#names.values());
    /** @type {[string, Member][]} */
    const set = added.map(([key, given]) => {
      let name = given;
      for (let n = taken.size; taken.has(name); n++) name = `${given}#${n}`;
      taken.add(name);
      this.#names.set(key, name);
      return [name, JSON.parse(key)];
    });
    this.#isChanging = true;
    this.#awaitChange();
    const keys = added.map(([key]) => key);
    if (this.#group) void this.#modify(this.#group, Object.fromEntries(set), keys, new Map(drop));
    else this.#open(Object.fromEntries(set), keys);
  }

  /**
   * The name first given to each key that is wanted, and fits. A node's refusal lasts while its key
   * is wanted.
   */
  #wanted() {
    const { refusals } = this.#snapshot;
    /** @type {Map<string, string>} */
    const wanted = new Map();
    /** @type {Map<string, AbreastError>} */
    const kept = new Map();
    /** @type {string[]} */
    const leftOut = [];
    for (const want of this.#wants) {
      const keys = [...new Set(want.values())].filter((key) => !wanted.has(key));
      const refused = keys.filter((key) => (refusals.get(key) ?? FULL) !== FULL);
      for (const key of refused) kept.set(key, /** @type {AbreastError} */ (refusals.get(key)));
      if (refused.length > 0) continue;
      if (wanted.size + keys.length > MOST_MEMBERS) leftOut.push(...keys);
      else for (const [name, key] of want) wanted.set(key, wanted.get(key) ?? name);
    }
    for (const key of leftOut) if (!wanted.has(key)) kept.set(key, FULL);
    const isSame = kept.size === refusals.size && [...kept.keys()].every((k) => refusals.has(k));
    if (!isSame) this.#update({ refusals: kept });
    return wanted;
  }

  /**
   * @param {Record<string, Member>} members
   * @param {string[]} keys
   */
  #open(members, keys) {
    let hasState = false;
    /** @param {GroupState} state */
    const onState = (state) => {
      this.#show(state);
      if (!hasState) {
        clearTimeout(this.#retry);
        this.#changed();
      }
      hasState = true;
    };
    /** @type {Group | undefined} */
    let group;
    /** @param {AbreastError} error */
    const onError = (error) => {
      if (group !== this.#group) return;
      this.#forgetGroup();
      const { results } = this.#snapshot;
      if (hasState && this.#awaited.length === 0) {
        this.#postponed = new Set(this.#unfit.filter((key) => !results.has(key)));
      }
      this.#awaited = [...results.keys()];
      if (["closed", "refused"].includes(this.client.connection.status)) this.#update({ error });
      // An error that ends a working group doesn't say whose it is. Opening it again finds out.
      else if (hasState) this.#changeLater();
      else this.#refused(keys, error);
    };
    try {
      group = this.#group = this.client.watch(members, onState, onError);
    } catch (error) {
      onError(/** @type {AbreastError} */ (error));
    }
  }

  /**
   * A group that finds no room takes no change, so members that have gone could keep it out for
   * good, and so could new ones while the old rows wait. It then starts over without them.
   */
  #awaitChange() {
    this.#retry = setTimeout(() => {
      const wanted = new Set([...this.#wants].flatMap((want) => [...want.values()]));
      const lacksRoom = this.#group && WATCHES.get(this.#group)?.lacksRoom;
      /** @param {string} key */
      const isNeeded = (key) =>
        wanted.has(key) && (this.#awaited.length === 0 || this.#snapshot.results.has(key));
      if (!lacksRoom || [...this.#names.keys()].every(isNeeded)) return this.#awaitChange();
      this.#forgetGroup();
      this.#needsRoom = true;
      this.#schedule();
    }, RETRY_MS);
  }

  /** @param {GroupState} state */
  #show(state) {
    const held = [...this.#names].filter(([, name]) => Object.hasOwn(state.members, name));
    const results = new Map(held.map(([key, name]) => [key, state.members[name]]));
    if (!this.#awaited.every((key) => results.has(key))) return;
    this.#awaited = [];
    for (const [key, result] of results) {
      if (result?.error?.code !== "too_expensive") continue;
      const before = this.#snapshot.results.get(key);
      if (before && before.error?.code !== "too_expensive") this.#setAgainLater(key);
    }
    this.#update({ state, results: /** @type {Snapshot["results"]} */ (results) });
  }

  /**
   * A node doesn't try a named query again once it has cost too much, though the cause may pass.
   * @param {string} key
   */
  #setAgainLater(key) {
    clearTimeout(this.#secondTries.get(key));
    const setAgain = () => {
      this.#secondTries.delete(key);
      const name = this.#names.get(key);
      if (name === undefined) return;
      if (this.#snapshot.results.get(key)?.error?.code !== "too_expensive") return;
      // The change that is under way may drop it.
      if (this.#isChanging) this.#setAgainLater(key);
      else this.#group?.modify({ set: { [name]: JSON.parse(key) } }).catch(() => {});
    };
    this.#secondTries.set(key, setTimeout(setAgain, RETRY_MS));
  }

  /**
   * @param {Group} group
   * @param {Record<string, Member>} set
   * @param {string[]} keys those of `set`
   * @param {Map<string, string>} drop names, by key
   */
  async #modify(group, set, keys, drop) {
    const error = await group.modify({ set, drop: [...drop.values()] }).then(
      () => undefined,
      (/** @type {AbreastError} */ refusal) => refusal,
    );
    if (group !== this.#group || group.error) return;
    clearTimeout(this.#retry);
    for (const key of error ? keys : drop.keys()) this.#names.delete(key);
    this.#needsRoom = error?.code === "overloaded";
    if (this.#needsRoom) this.noRoom = error;
    if (this.#needsRoom && keys.length > 0) this.#unfit = keys;
    if (!error) this.#changed();
    else if (isTransient(error) || keys.length === 0) this.#changeLater();
    else this.#refused(keys, error);
  }

  #changed() {
    this.#mostAdded *= 2;
    this.#isChanging = false;
    this.#schedule();
  }

  /**
   * @param {string[]} keys those that a change would have added
   * @param {AbreastError} error
   */
  #refused(keys, error) {
    const [only, ...others] = keys;
    if (only === undefined) {
      this.#update({ error });
    } else if (others.length === 0) {
      this.#update({ refusals: new Map(this.#snapshot.refusals).set(only, error) });
    }
    this.#mostAdded = Math.max(1, Math.floor(keys.length / 2));
    this.#isChanging = false;
    this.#schedule();
  }

  #changeLater() {
    this.#isChanging = true;
    this.#retry = setTimeout(() => {
      this.#isChanging = false;
      this.#schedule();
    }, RETRY_MS);
  }

  /** @param {Partial<Snapshot>} change */
  #update(change) {
    this.#publish({ ...this.#snapshot, ...change });
  }

  /** @param {Snapshot} snapshot */
  #publish(snapshot) {
    const before = this.#snapshot;
    this.#snapshot = snapshot;
    this.edits.dropFinished();
    for (const listener of [...this.#listeners]) listener(before, snapshot);
  }
}
