/** A cluster forgets a writer that has been idle for 24 hours. The rest allows for its clocks. */
const RESEND_MS = 20 * 3_600_000;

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
  #inFlight = 0;
  #mayHaveApplied;
  /**
   * That of the first attempt that may apply.
   * @type {Occasion | undefined}
   */
  #first;

  constructor(mayHaveApplied = false) {
    this.#mayHaveApplied = mayHaveApplied;
  }

  get mayApply() {
    return this.#mayHaveApplied || this.#inFlight > 0;
  }

  /**
   * Why the cluster might take a further attempt for a new commit.
   * @param {Occasion} now
   * @param {boolean} takesDeadline whether that attempt can be given a deadline
   */
  obstacle(now, takesDeadline) {
    const first = this.#first;
    if (!first || !this.mayApply) return undefined;
    if (first.writers !== now.writers) return "the client's subject or role has changed since";
    const isOld =
      now.monotonicTime - first.monotonicTime >= RESEND_MS ||
      now.unixTime - first.unixTime >= RESEND_MS ||
      (!takesDeadline && this.deadline(now) !== undefined);
    return isOld ? "it is so old that the cluster may have forgotten its writer" : undefined;
  }

  /**
   * The deadline that a further attempt needs, if the nodes' clocks make the commit old. Either this
   * machine has slept or one of those clocks is wrong, and the log can tell which.
   * @param {Occasion} now
   */
  deadline(now) {
    const first = this.#first;
    const isOld = first && this.mayApply && now.clusterTime - first.clusterTime >= RESEND_MS;
    if (!isOld) return undefined;
    // It takes two clocks to overrule the first node's, since revision time may be ahead too.
    const atLeast = Math.min(first.revisionTime, first.unixTime);
    return Math.floor(Math.max(first.clusterTime, atLeast)) + RESEND_MS;
  }

  /** @param {Occasion} now */
  attemptBegan(now) {
    if (!this.#first || !this.mayApply) this.#first = now;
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
