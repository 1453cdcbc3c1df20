/** @import { Failure, Message, Operation, Push, Timer } from "./messages.js" */
/** @import { Change } from "./modifies.js" */
/** @import { Session } from "./session.js" */
/** @import { ErrorListener, GroupState, Members } from "./types.js" */
import { AbreastError, ProtocolViolation, tell } from "./error.js";
import { byteLength, copy, encode, MOST_GIVEN_BYTES } from "./json.js";
import { Modifies } from "./modifies.js";
import { applyPush } from "./pushes.js";
import { QueryQuarantine } from "./quarantine.js";
import { CLOSED } from "./session.js";
import { noteQueries } from "./unchanged.js";

/** A lagging group is told so each second, and never that it has caught up. */
const LAG_OVER_MS = 1500;

/**
 * The watch behind each group, for the library's own use.
 * @type {WeakMap<object, Watch>}
 */
export const WATCHES = new WeakMap();

/** @typedef {{ resolve(state: GroupState): void, reject(error: AbreastError): void }} Waiter */

/**
 * The state behind a group.
 *
 * The members, the fingerprint and the mark always describe the state, so a resume names exactly
 * what the client holds.
 * @implements {Operation}
 */
export class Watch {
  /** @type {GroupState | undefined} */
  state;
  /**
   * The state that the listener was last given. During a backlog it is older than `state`.
   * @type {GroupState | undefined}
   */
  toldState;
  /**
   * What ended it.
   * @type {AbreastError | undefined}
   */
  error;
  lasts = true;
  served = false;
  quarantine = new QueryQuarantine();
  #session;
  #members;
  #onState;
  #onError;
  /** @type {string | undefined} */
  #fingerprint;
  /** @type {number | undefined} */
  #revisionMark;
  #modifies = new Modifies();
  /** @type {Set<Waiter & { min: number, timeout: Timer }>} */
  #syncs = new Set();
  /** The modifies that have taken effect in the current attempt. */
  #version = 0;
  #caughtUp = false;
  #wasOverloaded = false;
  /** @type {{ reason: string, heardAt: number } | undefined} */
  #lag;
  /** At least what the members take as JSON, with the modify that is on its way. */
  #mostBytes = Infinity;
  /**
   * Set while the listener has yet to hear of the state.
   * @type {Timer}
   */
  #untold;
  #mustReport = true;
  #closing = false;

  /**
   * @param {Session} session
   * @param {Members} members
   * @param {(state: GroupState) => void} onState
   * @param {ErrorListener} onError
   * @param {number} everyMs
   */
  constructor(session, members, onState, onError, everyMs) {
    this.ownEveryMs = everyMs;
    this.#session = session;
    this.#members = copy({ members }).members;
    this.#onState = onState;
    this.#onError = onError;
  }

  get #everyMs() {
    const hiddenMs = this.#session.visibility.everyMs;
    return hiddenMs > 0 ? Math.max(hiddenMs, this.ownEveryMs) : this.ownEveryMs;
  }

  /** @returns {[number, string]} */
  attempt() {
    const mark = this.#revisionMark;
    return this.#subscribe({ after: this.state?.revision, mark, fingerprint: this.#fingerprint });
  }

  attemptAnew() {
    return this.#subscribe({});
  }

  /**
   * @param {object} resume
   * @returns {[number, string]}
   */
  #subscribe(resume) {
    const id = this.#session.newId();
    const gap = this.#everyMs ? { every_ms: this.#everyMs } : {};
    return [id, encode({ op: "subscribe", id, ...resume, ...gap, members: this.#members })];
  }

  /** @param {Message} message */
  receive(message) {
    if (message.op === "subscribed") {
      this.#onSubscribed(Math.max(message.revision ?? 0, this.#session.newestRevision));
    } else if (message.op === "snapshot" || message.op === "delta") {
      this.#onPush(message);
    } else if (message.op === "lagging") {
      const why = message.paced ? "is paced for the cost of" : "waits for";
      const cause = message.member === undefined ? "" : `, and ${why} "${message.member}"`;
      const reason = `the group is ${message.ms} ms behind the cluster${cause}`;
      this.#lag = { reason, heardAt: performance.now() };
      this.#mark(reason);
    } else if (message.op === "error") {
      this.quarantine.answered();
      if (message.code === "overloaded") this.#session.link.report(message);
      this.#modifies.refused(new AbreastError(message));
      this.#sendModify();
    }
  }

  /**
   * A lag ends on a message, not by a timer: silence must not look like health.
   * @param {number} cameAt
   */
  overhear(cameAt) {
    if (this.#lag && cameAt - this.#lag.heardAt >= LAG_OVER_MS) {
      this.#lag = undefined;
      this.review();
    }
  }

  review() {
    if (this.#caughtUp) this.#mark(this.#staleReason);
  }

  /** Whether it waits because a node had no room for it, and not because its queries are held back. */
  get lacksRoom() {
    return this.#wasOverloaded && !this.quarantine.isSuspect;
  }

  get #staleReason() {
    return this.#lag?.reason ?? this.#session.delay.reason;
  }

  /** @param {Failure} failure */
  refused({ code, message }) {
    this.#wasOverloaded = code === "overloaded";
    this.disconnected(message);
    // A group that was stale already must show that it no longer merely lags.
    if (this.#wasOverloaded && this.state && this.state.staleReason !== message) {
      this.#publish(Object.freeze({ ...this.state, staleReason: message }));
    }
    return true;
  }

  /** @param {string} reason */
  disconnected(reason) {
    this.served = this.#caughtUp = false;
    this.#version = 0;
    this.#modifies.interrupted();
    this.#lag = undefined;
    this.#mark(reason);
  }

  /** @param {AbreastError} error */
  failed(error) {
    this.error = error;
    this.#tellUntold();
    this.disconnected(error.message);
    for (const { timeout } of this.#syncs) clearTimeout(timeout);
    this.#modifies.failAll(error);
    for (const { reject } of this.#syncs) reject(error);
    this.#syncs.clear();
    if (this.#mustReport) queueMicrotask(() => this.#onError(error));
  }

  /**
   * @param {Members} set
   * @param {readonly string[]} drop
   * @returns {Promise<GroupState>}
   */
  modify(set, drop) {
    return new Promise((resolve, reject) => {
      if (this.error) throw this.error;
      if (!Array.isArray(drop) || Object(set) !== set || Array.isArray(set)) {
        const message = "modify takes members by name in set, and a list of names in drop";
        throw new AbreastError({ code: "bad_request", message });
      }
      this.#modifies.add({ ...copy({ set, drop }), resolve, reject });
      this.#sendModify();
    });
  }

  /** @returns {Promise<GroupState>} */
  sync(min = this.#session.writtenRevision) {
    return new Promise((resolve, reject) => {
      if (!Number.isSafeInteger(typeof min === "bigint" ? Number(min) : min)) {
        const message = "sync takes a revision, which is a whole number";
        throw new AbreastError({ code: "bad_request", message });
      }
      // The listener hears of the state before the caller does.
      queueMicrotask(() => this.#tellUntold());
      if (this.state && this.state.revision >= min) return resolve(this.state);
      if (this.error) throw this.error;
      const { timeoutMs } = this.#session;
      const timeout = setTimeout(() => {
        this.#syncs.delete(sync);
        const message = `no push at revision ${min} or later in ${timeoutMs} ms`;
        reject(new AbreastError({ code: this.served ? "behind" : "unavailable", message }));
      }, timeoutMs);
      const sync = { min, resolve, reject, timeout };
      this.#syncs.add(sync);
      if (this.served) this.#session.tell(this, { op: "sync", min });
    });
  }

  stop() {
    this.#mustReport = false;
  }

  close() {
    this.stop();
    this.#closing = true;
    this.#session.tell(this, { op: "unsubscribe" });
    this.#session.fail(this, CLOSED);
  }

  /** @param {number} newestRevision */
  #onSubscribed(newestRevision) {
    this.served = true;
    this.#session.link.confirmWorking();
    // With nothing newer, no push follows. With something newer, only the push makes it live.
    const isNewest = this.state && this.state.revision >= newestRevision;
    this.#caughtUp = Boolean(this.#fingerprint && isNewest);
    if (this.#caughtUp) this.quarantine.answered();
    if (this.#caughtUp) this.#wasOverloaded = false;
    this.#sendModify();
    for (const { min } of this.#syncs) this.#session.tell(this, { op: "sync", min });
    this.review();
  }

  /** @param {Push} push */
  #onPush(push) {
    // If the push proves faulty, the next attempt must start from a snapshot.
    const heldFingerprint = this.#fingerprint;
    this.#fingerprint = undefined;
    const modify = this.#takingEffect(push);
    const next = modify ? this.#modified(modify) : this.#members;
    const members = applyPush(this.state, push, Object.keys(next), Object.keys(modify?.set ?? {}));
    this.#members = next;
    this.#revisionMark = push.mark;
    noteQueries(members, next);
    this.#fingerprint = push.op === "snapshot" || modify ? push.fingerprint : heldFingerprint;
    const { revision, time } = push;
    const isNews = this.#caughtUp && !modify && Object.keys(push.members ?? {}).length > 0;
    const lags = this.#lag !== undefined;
    const turnsLate = this.#session.delay.onPush(push, isNews, lags, this.#everyMs);
    if (modify || this.#modifies.isEmpty) this.quarantine.answered();
    this.#caughtUp = true;
    this.#wasOverloaded = false;
    const staleReason = this.#staleReason;
    const live = staleReason === null;
    const state = Object.freeze({ revision, time, members, live, staleReason });
    const isAwaited = modify !== undefined || this.#syncs.size > 0 || live !== this.state?.live;
    if (modify) {
      this.#version++;
      this.#modifies.tookEffect(state);
      this.#sendModify();
    }
    for (const sync of this.#syncs) {
      if (sync.min > revision) continue;
      this.#syncs.delete(sync);
      clearTimeout(sync.timeout);
      sync.resolve(state);
    }
    if (isAwaited || !this.#session.delay.isBacklog(time, this.#everyMs)) this.#publish(state);
    else this.#publishAfterBacklog(state);
    if (turnsLate) this.#session.reviewGroups();
  }

  /** @param {Push} push */
  #takingEffect({ version = 0 }) {
    if (version <= this.#version) return undefined;
    if (version === this.#version + 1 && this.#modifies.underWay) return this.#modifies.underWay;
    throw new ProtocolViolation(`no modify was sent for version ${version}`);
  }

  /** @param {Change} modify */
  #modified({ set, drop }) {
    const kept = Object.entries(this.#members).filter(([name]) => !drop.includes(name));
    return { ...Object.fromEntries(kept), ...set };
  }

  /**
   * A resume sends all the members in one request. Says whether a modify keeps that possible, and
   * refuses it if not.
   * @param {Change & { skipped?: object }} modify
   */
  #admit(modify) {
    const added = byteLength(
      encode({ set: modify.set, drop: modify.drop, skipped: modify.skipped }),
    );
    if (this.#mostBytes + added > MOST_GIVEN_BYTES) this.#mostBytes = bytesOf(this.#members);
    this.#mostBytes += added;
    const bytes =
      this.#mostBytes > MOST_GIVEN_BYTES
        ? Math.max(added, bytesOf(this.#modified(modify)))
        : this.#mostBytes;
    if (bytes <= MOST_GIVEN_BYTES) return true;
    const message = `the group's members would have ${bytes} bytes, past the limit of ${MOST_GIVEN_BYTES}`;
    this.#modifies.refused(new AbreastError({ code: "too_large", message }));
    return false;
  }

  #sendModify() {
    if (!this.served) return;
    let next = this.#modifies.begin();
    while (next && !this.#admit(next)) next = this.#modifies.begin();
    if (!next) return;
    this.quarantine.started();
    this.#session.tell(this, {
      op: "modify",
      set: next.set,
      drop: next.drop,
      skipped: next.skipped,
    });
  }

  /**
   * Publishes the same revision again, if it has turned live or stale.
   * @param {string | null} staleReason
   */
  #mark(staleReason) {
    const live = staleReason === null;
    if (this.state && this.state.live !== live) {
      this.#publish(Object.freeze({ ...this.state, live, staleReason }));
    }
  }

  /** @param {GroupState} state */
  #publish(state) {
    clearTimeout(this.#untold);
    this.#untold = undefined;
    this.state = this.toldState = state;
    if (!this.#closing) tell(this.#onState, state);
  }

  /**
   * A browser takes messages from the node far ahead of a busy page, so the node doesn't merge them.
   * A timer runs after those that wait, and the listener then hears only of the last.
   * @param {GroupState} state
   */
  #publishAfterBacklog(state) {
    this.state = state;
    this.#untold ??= setTimeout(() => this.#tellUntold());
  }

  #tellUntold() {
    if (this.#untold !== undefined && this.state) this.#publish(this.state);
  }
}

/** @param {Members} members */
function bytesOf(members) {
  return byteLength(encode({ members }));
}
