/** Exhausting a node takes time. A request that it had for less may merely have been in flight. */
const LONG_WORK_MS = 500;

/** Long enough for a supervisor to start a node again. */
const FIRST_HOLD_MS = 10_000;
const MOST_DOUBLINGS = 5;

/** Keeps a query that may have killed a node from being carried straight to the next. */
export class QueryQuarantine {
  /** @type {number | undefined} */
  #workingSince;
  #losses = 0;
  /**
   * The last node that was lost with the queries, since one answered them.
   * @type {string | undefined}
   */
  #lostNode;
  /**
   * The last node that died or fell silent with the queries.
   * @type {string | undefined}
   */
  #failedNode;
  #heldUntil = 0;

  /** Whether a node has been lost with the queries, and none has answered them since. */
  get isSuspect() {
    return this.#lostNode !== undefined;
  }

  /** A node has been given queries to evaluate. */
  started() {
    this.#workingSince = performance.now();
  }

  /** The node has answered, with rows or a refusal. */
  answered() {
    this.#workingSince = undefined;
    this.#losses = this.#heldUntil = 0;
    this.#lostNode = this.#failedNode = undefined;
  }

  /** @param {import("./messages.js").Loss | undefined} loss absent if the client chose to leave */
  disconnected(loss) {
    if (loss && this.#workingSince !== undefined) {
      const workedMs = loss.heardAt - this.#workingSince;
      const isRepeat = !loss.isDraining && this.#noteLoss(loss.name);
      if (workedMs >= LONG_WORK_MS || isRepeat) {
        const holdMs = FIRST_HOLD_MS * 2 ** Math.min(this.#losses++, MOST_DOUBLINGS);
        this.#heldUntil = performance.now() + holdMs;
      }
      this.#lostNode = loss.name;
    }
    this.#workingSince = undefined;
  }

  /**
   * Says whether another node has failed with them too.
   * @param {string} node
   */
  #noteLoss(node) {
    const before = this.#failedNode ?? node;
    this.#failedNode = node;
    return before !== node;
  }

  /**
   * How long the queries must wait before they go to the node of this name.
   * @param {string} node
   */
  holdMs(node) {
    return node === this.#lostNode ? 0 : Math.max(0, this.#heldUntil - performance.now());
  }
}
