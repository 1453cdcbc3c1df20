/** @import { Operation } from "./messages.js" */

/** How many commits are sent after a refusal, until one of them is answered. */
const FIRST_WINDOW = 4;

/**
 * One commit's place in the line of a client's open commits, which apply in that order.
 *
 * Commits are pipelined. Each attempt names the open commit before it, and the log turns it away
 * with `out_of_order` until that one has an outcome. It is then sent again behind that one.
 *
 * One refusal thus wastes every attempt behind it. So it narrows the line to a window at its front,
 * which each answer widens by one, until the line is empty.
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
    else this.#writer.first = this;
    this.#writer.last = this;
  }

  /** Begins an attempt, unless the log would only turn it away, and says whether it did. */
  take() {
    const { before } = this;
    if (before && !before.#inFlight) return false;
    if (before && this.#wasEarly && before.#attempt < this.#attempt) return false;
    if (!this.#writer.admits(this)) return false;
    this.#inFlight = true;
    this.#attempt = ++this.#writer.attempts;
    return true;
  }

  /** @param {boolean} wasEarly whether the attempt reached the log before the one that it follows */
  refused(wasEarly) {
    this.#inFlight = false;
    this.#wasEarly = wasEarly;
    this.#writer.window = FIRST_WINDOW;
  }

  disconnected() {
    this.#inFlight = this.#wasEarly = false;
  }

  /**
   * Gives the commit that was waiting for the window to move.
   * @param {boolean} answered
   */
  leave(answered) {
    if (this.before) this.before.after = this.after;
    else this.#writer.first = this.after;
    if (this.after) this.after.before = this.before;
    else this.#writer.last = this.before;
    return this.#writer.moveWindow(answered);
  }
}

/** Names a client's commits, and keeps the line of those that are open. */
export class Writer {
  /** Nodes know a name of this form as one that nobody can guess. */
  name = `w-${[...crypto.getRandomValues(new Uint32Array(3))].map((n) => n.toString(16).padStart(8, "0")).join("")}`;
  attempts = 0;
  /** @type {Turn | undefined} */
  first;
  /** @type {Turn | undefined} */
  last;
  /** How far past the first open commit's `seq` others may be sent. */
  window = Infinity;
  /**
   * The first commit that the window has held back since it last moved.
   * @type {Turn | undefined}
   */
  #held;
  #lastSeq = 0;

  nextTurn() {
    return new Turn(this, ++this.#lastSeq);
  }

  /** @param {Turn} turn */
  admits(turn) {
    if (turn.seq - (this.first ?? turn).seq < this.window) return true;
    if (!this.#held || turn.seq < this.#held.seq) this.#held = turn;
    return false;
  }

  /** @param {boolean} answered whether the commit that has left got its outcome from a node */
  moveWindow(answered) {
    if (!this.first) this.window = Infinity;
    else if (answered) this.window++;
    const held = this.#held;
    this.#held = undefined;
    return held?.operation;
  }
}
