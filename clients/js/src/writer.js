/** @import { Operation } from "./messages.js" */

/**
 * One commit's place in the line of a client's open commits, which apply in that order.
 *
 * Commits are pipelined. Each attempt names the open commit before it, and the log turns it away
 * with `out_of_order` until that one has an outcome. It is then sent again behind that one.
 */
export class Turn {
  /** @type {Turn | undefined} */
  before;
  /** @type {Turn | undefined} */
  after;
  /** @type {Operation | undefined} */
  operation;
  #writer;
  #inFlight = false;
  #wasEarly = false;
  /** The number of its last attempt, among all of the writer's. */
  #attempt = 0;

  /**
   * @param {Writer} writer
   * @param {number} seq
   */
  constructor(writer, seq) {
    this.#writer = writer;
    this.seq = seq;
  }

  /** @param {Operation} operation */
  join(operation) {
    this.operation = operation;
    this.before = this.#writer.last;
    if (this.before) this.before.after = this;
    this.#writer.last = this;
  }

  /** Begins an attempt, unless the log would only turn it away, and says whether it did. */
  take() {
    const { before } = this;
    if (before && !before.#inFlight) return false;
    if (before && this.#wasEarly && before.#attempt < this.#attempt) return false;
    this.#inFlight = true;
    this.#attempt = ++this.#writer.attempts;
    return true;
  }

  /** @param {boolean} wasEarly whether the attempt reached the log before the one that it follows */
  attemptEnded(wasEarly) {
    this.#inFlight = false;
    this.#wasEarly = wasEarly;
  }

  leave() {
    if (this.before) this.before.after = this.after;
    if (this.after) this.after.before = this.before;
    else this.#writer.last = this.before;
  }
}

/** Names a client's commits, and keeps the line of those that are open. */
export class Writer {
  /** Nodes know a name of this form as one that nobody can guess. */
  name = `w-${[...crypto.getRandomValues(new Uint32Array(3))].map((n) => n.toString(16).padStart(8, "0")).join("")}`;
  attempts = 0;
  /** @type {Turn | undefined} */
  last;
  #lastSeq = 0;

  nextTurn() {
    return new Turn(this, ++this.#lastSeq);
  }
}
