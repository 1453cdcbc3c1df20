/** How late a push may be, and how long a round trip may take, while groups count as live. */
const LATE_MS = 1500;

/** Past this, newer pushes probably wait behind the one at hand. */
const BACKLOG_MS = 250;

/** A probe follows this much text, and this much time, with no sign that messages come promptly. */
const UNTIMED_LENGTH = 2048;
const UNTIMED_MS = 500;

/**
 * Notices that pushes wait on their way to the listener: in a proxy, or behind the listener's own
 * work. A node's warning would wait behind them.
 *
 * A push is late if it took much longer than the quickest so far, going by its `time`. The two
 * clocks may be at fault instead, so a probe decides: its answer queues behind the same pushes.
 *
 * First snapshots and results tell nothing by their time. So a probe goes while those arrive too, but
 * groups stay live until it is overdue. It may wait behind the client's own commits, so each prompt
 * answer to one gives it more time.
 */
export class Delay {
  #probe;
  /** The least gap between a push's time and its arrival, which is mostly that of the clocks. */
  #usualGapMs = Infinity;
  /** The same for the answers to commits, since the last probe that was answered in time. */
  #commitGapMs = Infinity;
  #lastGapMs = Infinity;
  #lastTime = -Infinity;
  /** The revision that first came with that time. */
  #timedRevision = -1;
  /** @type {{ id: number, sentAt: number } | undefined} */
  #unanswered;
  #isLate = false;
  /** When a message was last known to be in time, and how much has come since. */
  #inTimeAt = -Infinity;
  #untimedLength = 0;

  /** @param {() => number} probe sends a request that is answered at once, and returns its id */
  constructor(probe) {
    this.#probe = probe;
  }

  /** Why groups are stale, or null. */
  get reason() {
    return this.#isLate ? "pushes reach this client late" : null;
  }

  /**
   * Notes a push, and says whether a delay begins with it.
   * @param {{ revision: number, time: number }} push
   * @param {boolean} isNews whether a node sends such a push as soon as it may
   * @param {boolean} lags whether the node has said that the group lags
   * @param {number} heldMs how long the group lets the node hold a push back
   */
  onPush({ revision, time }, isNews, lags, heldMs) {
    const gapMs = performance.now() - time;
    // The cluster's time stands still after a leader with a fast clock.
    const hasAdvanced = time > this.#lastTime;
    if (hasAdvanced) {
      this.#lastTime = time;
      this.#timedRevision = revision;
    }
    // One commit's pushes may queue behind each other. A slow group's is late for its own reasons.
    const isTimed = hasAdvanced || (revision === this.#timedRevision && !lags);
    this.#usualGapMs = Math.min(this.#usualGapMs, gapMs);
    if (!isNews || !isTimed) return false;
    this.#lastGapMs = Math.max(gapMs - heldMs, this.#usualGapMs);
    const waitedMs = this.#lastGapMs - this.#usualGapMs;
    if (waitedMs <= UNTIMED_MS) this.noteInTime();
    return this.onWait(waitedMs);
  }

  /**
   * Notes the answer to a commit, before `onMessage`. No push waits behind one that is in time.
   * @param {number} time
   */
  onCommitted(time) {
    const gapMs = performance.now() - time;
    this.#commitGapMs = Math.min(this.#commitGapMs, this.#usualGapMs, gapMs);
    if (gapMs - this.#commitGapMs <= UNTIMED_MS) this.noteInTime();
  }

  /**
   * Notes any message, before it is handled, and says whether a delay begins.
   * @param {number} length
   */
  onMessage(length) {
    this.#untimedLength += length;
    const since = Math.max(this.#unanswered?.sentAt ?? Infinity, this.#inTimeAt);
    return this.onWait(performance.now() - since);
  }

  /** @param {() => boolean} hasGroups */
  probeIfDue(hasGroups) {
    if (this.#unanswered || this.#untimedLength < UNTIMED_LENGTH) return;
    if (performance.now() - this.#inTimeAt >= UNTIMED_MS && hasGroups()) this.#send();
  }

  /**
   * Whether a push that has been noted may be one of a backlog.
   * @param {number} time
   * @param {number} heldMs as for `onPush`
   */
  isBacklog(time, heldMs) {
    return performance.now() - time - heldMs - this.#usualGapMs > BACKLOG_MS;
  }

  /**
   * Notes how long a message seems to have been on its way, and says whether a delay begins.
   * @param {number} ms
   */
  onWait(ms) {
    if (this.#isLate || ms <= LATE_MS) return false;
    this.#isLate = true;
    if (!this.#unanswered) this.#send();
    return true;
  }

  /**
   * Notes an answer, and says whether the delay ends with it.
   * @param {number} id
   */
  onAnswer(id) {
    if (this.#unanswered?.id !== id) return false;
    if (performance.now() - this.#unanswered.sentAt > LATE_MS) {
      this.#send();
      return false;
    }
    this.#unanswered = undefined;
    this.#commitGapMs = Infinity;
    this.noteInTime();
    if (!this.#isLate) return false;
    this.#isLate = false;
    this.#usualGapMs = this.#lastGapMs;
    return true;
  }

  disconnected() {
    this.#unanswered = undefined;
    this.#isLate = false;
    this.#untimedLength = 0;
  }

  noteInTime() {
    this.#inTimeAt = performance.now();
    this.#untimedLength = 0;
  }

  #send() {
    this.#unanswered = { id: this.#probe(), sentAt: performance.now() };
  }
}
