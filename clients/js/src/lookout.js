/** @import { Connection } from "./connection.js" */
import { startTimer } from "./timers.js";

/** A node that lags by this much says so. */
const LATE_MS = 1500;

const TICK_MS = 50;

/** After an election, all nodes recover at about the same time, so none is better. */
const PROOF_MS = 200;

const SCOUT_MS = 1500;
const FIRST_REST_MS = 1000;
const MOVE_REST_FACTOR = 16;
const LONGEST_REST_MS = 32_000;

/**
 * Decides when a client should leave a node that says it lags. A move costs a first evaluation of
 * every group, and is no use if the whole cluster is slow. So a scout, which is a connection with no
 * requests, first finds a node that is well.
 */
export class Lookout {
  #dial;
  #follow;
  #lagMs = 0;
  /** @type {Connection | undefined} */
  #scout;
  #scoutedAt = 0;
  #wellSince = Infinity;
  #restMs = 0;
  #restUntil = -Infinity;
  /** @type {(() => void) | undefined} */
  #stopTimer;

  /**
   * @param {() => Connection | undefined} dial opens a scout, if there is a node for it
   * @param {(node: string, reason: string) => void} follow moves the client
   */
  constructor(dial, follow) {
    this.#dial = dial;
    this.#follow = follow;
  }

  /** Whether the node in use has said that it is late, and not yet that it has recovered. */
  get isLate() {
    return this.#lagMs >= LATE_MS;
  }

  /** The client has left its node. */
  stop() {
    this.onLag(0);
  }

  /** @param {number} ms how far the node in use says that it lags */
  onLag(ms) {
    this.#lagMs = ms;
    this.#review();
  }

  /** @param {number} ms how far the scout's node says that it lags; a greeting counts as 0 */
  onScoutLag(ms) {
    this.#wellSince = ms === 0 ? performance.now() : Infinity;
  }

  /** Ends the scout, if one is out. */
  recall() {
    this.#scout?.close();
    this.#scout = undefined;
    this.#wellSince = Infinity;
  }

  #review() {
    this.#stopTimer?.();
    if (!this.isLate) return this.recall();
    const now = performance.now();
    if (this.#scout && now - this.#wellSince >= PROOF_MS) {
      // If the load that made the node lag moves with its clients, they must not go round.
      this.#rest(this.#restMs * MOVE_REST_FACTOR);
      this.#follow(this.#scout.node, `lagged by ${this.#lagMs} ms, while another node was well`);
      return;
    }
    if (now - this.#scoutedAt >= SCOUT_MS) this.recall();
    if (!this.#scout && now >= this.#restUntil) {
      const isNewTrouble = now - this.#restUntil >= LONGEST_REST_MS;
      this.#rest(isNewTrouble ? FIRST_REST_MS : this.#restMs * 2);
      this.#scoutedAt = now;
      this.#scout = this.#dial();
    }
    this.#stopTimer = startTimer(
      () => this.#review(),
      this.#scout ? TICK_MS : this.#restUntil - now,
    );
  }

  /** @param {number} ms */
  #rest(ms) {
    this.#restMs = Math.min(ms, LONGEST_REST_MS);
    this.#restUntil = performance.now() + (this.#restMs * (1 + Math.random())) / 2;
  }
}
