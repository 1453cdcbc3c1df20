/** @import { User } from "./users.js" */

/** A cluster forgets a writer that has been idle for 24 hours. The rest allows for its clocks. */
const RESEND_MS = 20 * 3_600_000;

const CLOCK_ALLOWANCE_MS = 4 * 3_600_000;

const MOST_REMEMBERED = 100_000;

/**
 * When and as whom an attempt is made.
 * @typedef {object} Occasion
 * @property {number} monotonicTime it may stand still while this machine sleeps
 * @property {number} unixTime so may this
 * @property {number} clusterTime as the node in use tells it, or NaN
 * @property {number} revisionTime that of the newest revision that the client has seen
 * @property {string | undefined} writers names the scope in which the node looks up a writer
 */

/** Whether the commit with one writer and `seq` may have applied, and so whether it may go again. */
export class Doubt {
  calls = 0;
  /** The latest that any attempt has had. */
  lastDeadline = 0;
  /**
   * That of the first call that assumed an attempt, which is taken to be that user's.
   * @type {User | undefined}
   */
  assumedUser;
  #inFlight = 0;
  #mayHaveApplied = false;
  /**
   * That of the first attempt that may apply.
   * @type {Occasion | undefined}
   */
  #first;

  /** @param {boolean} isAssumed whether there may be an attempt of which this client knows nothing */
  constructor(isAssumed = false) {
    this.isAssumed = isAssumed;
  }

  get mayApply() {
    return this.isAssumed || this.mayOwnApply;
  }

  get mayOwnApply() {
    return this.#mayHaveApplied || this.#inFlight > 0;
  }

  /**
   * Whether the cluster would look for the key among another subject's writers.
   * @param {Occasion} now
   * @param {User} user
   */
  hasChangedScope(now, user) {
    if (this.assumedUser && this.assumedUser.subject !== user.subject) return true;
    return this.#firstOr(now).writers !== now.writers;
  }

  /**
   * Whether the cluster may have forgotten the writer. One time of day alone could be wrong.
   * @param {Occasion} now
   */
  isOld(now) {
    const { monotonicTime, unixTime } = this.#firstOr(now);
    return (
      now.monotonicTime - monotonicTime >= RESEND_MS ||
      (now.unixTime - unixTime >= RESEND_MS && this.isOverdue(now))
    );
  }

  /**
   * Whether the nodes' clocks make the commit old. The log can tell if they are right.
   * @param {Occasion} now
   */
  isOverdue(now) {
    return now.clusterTime - this.#firstOr(now).clusterTime >= RESEND_MS;
  }

  /**
   * Whether every attempt is too late to apply.
   * @param {Occasion} now
   */
  hasExpired({ clusterTime, revisionTime }) {
    return revisionTime > this.lastDeadline || clusterTime - CLOCK_ALLOWANCE_MS > this.lastDeadline;
  }

  /**
   * The deadline of an attempt, which passes before the cluster can forget the first one.
   * @param {Occasion} now
   */
  deadline(now) {
    const { clusterTime, revisionTime } = this.#firstOr(now);
    // Revision time never goes back, so it may be ahead of the cluster's clock.
    return Math.floor(Math.max(clusterTime, revisionTime)) + RESEND_MS;
  }

  /** @param {Occasion} now */
  #firstOr(now) {
    return (this.mayOwnApply && this.#first) || now;
  }

  /** @param {Occasion} now */
  attemptBegan(now) {
    this.#first = this.#firstOr(now);
    this.#inFlight++;
  }

  /** @param {boolean} mayHaveApplied */
  attemptEnded(mayHaveApplied) {
    this.#inFlight--;
    this.#mayHaveApplied ||= mayHaveApplied;
  }
}

/** The doubts about commits that bring their own writer, since a later call may repeat one. */
export class Doubts {
  /** @type {Map<string, Doubt>} */
  #byKey = new Map();
  #hasForgotten = false;

  /** @param {string} key */
  join(key) {
    const doubt = this.#byKey.get(key) ?? new Doubt(this.#hasForgotten);
    this.#byKey.set(key, doubt);
    doubt.calls++;
    return doubt;
  }

  /**
   * @param {string} key
   * @param {Doubt} doubt
   * @param {boolean} isSettled whether the caller is told the log's verdict
   */
  leave(key, doubt, isSettled) {
    const isLast = --doubt.calls === 0;
    if (this.#byKey.get(key) !== doubt) return;
    if (isSettled || (isLast && !doubt.mayApply)) {
      this.#byKey.delete(key);
    } else if (isLast && this.#byKey.size > MOST_REMEMBERED) {
      this.#byKey.delete(key);
      this.#hasForgotten = true;
    }
  }
}
