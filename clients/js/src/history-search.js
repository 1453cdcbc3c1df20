/** @import { Session } from "./session.js" */
/** @import { Failure } from "./messages.js" */

const PAUSE_MS = 1000;

/** A load balancer may pick the same node several times running. */
const DIALS_FOR_EACH_NODE = 4;

/**
 * Takes a feed to every node in turn, since nodes keep histories of different lengths. A node has
 * been asked only once it has answered. One that doesn't is probed until the client's timeout, and
 * dialled again when it greets. A shared address is tried again in rounds, ever further apart since
 * each disturbs the client's other work.
 */
export class HistorySearch {
  #session;
  #endsAt;
  #roundMs = PAUSE_MS / 2;
  #nextRoundAt = 0;
  /**
   * For each address that has answered: the names of the nodes that did, and how many it has.
   * @type {Map<string, { names: Set<string>, sharedBy: number }>}
   */
  #answers = new Map();
  /**
   * How often each address has been dialled in this round.
   * @type {Map<string, number>}
   */
  #dials = new Map();

  /** @param {Session} session */
  constructor(session) {
    this.#session = session;
    this.#endsAt = performance.now() + session.timeoutMs;
  }

  /**
   * Takes the refusal of the node in use, and may leave it for another.
   * @param {Failure} refusal
   * @param {string[]} addresses all that are to be asked
   * @returns {number | undefined} how long to wait before asking again, unless the search is over
   */
  onRefusal(refusal, addresses) {
    const { link } = this.#session;
    const { node = "", nodeName, sharedBy } = link;
    const names = this.#answers.get(node)?.names ?? new Set();
    this.#answers.set(node, { names: names.add(nodeName), sharedBy });
    const unasked = addresses.filter((one) => !this.#isAsked(one));
    if (unasked.length === 0 || performance.now() >= this.#endsAt) return undefined;
    const to = unasked.find((one) => (this.#dials.get(one) ?? 0) < this.#mostDials(one));
    if (to === undefined) {
      this.#prepareRound(unasked);
      return Math.min(PAUSE_MS, this.#endsAt - performance.now());
    }
    this.#dials.set(to, (this.#dials.get(to) ?? 0) + 1);
    link.leaveFor(to, refusal);
    return 0;
  }

  /** @param {string[]} unasked */
  #prepareRound(unasked) {
    const isDue = performance.now() >= this.#nextRoundAt;
    if (isDue) {
      this.#roundMs *= 2;
      this.#nextRoundAt = performance.now() + this.#roundMs;
    }
    for (const address of unasked) {
      const allowDials = () => this.#dials.delete(address);
      if (!this.#answers.has(address)) this.#session.link.probe(address, allowDials);
      else if (isDue) allowDials();
    }
  }

  /** @param {string} address */
  #isAsked(address) {
    const answers = this.#answers.get(address);
    return answers !== undefined && answers.names.size >= answers.sharedBy;
  }

  /** @param {string} address */
  #mostDials(address) {
    const answers = this.#answers.get(address);
    return answers ? answers.sharedBy * DIALS_FOR_EACH_NODE : 1;
  }
}
