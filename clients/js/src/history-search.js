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
  /** Set by the first refusal. */
  #endsAt = Infinity;
  #roundMs = PAUSE_MS / 2;
  #nextRoundAt = 0;
  /**
   * The addresses known since the last revision came, with the most nodes that each has had. Hints
   * and counts leave out a silent node, so this forgets none.
   * @type {Map<string, number>}
   */
  #sources = new Map();
  /**
   * The node that gave the last revision.
   * @type {{ address: string, name: string } | undefined}
   */
  #giver;
  /**
   * For each address that has answered, the names of the nodes that did.
   * @type {Map<string, Set<string>>}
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
  }

  /**
   * The search for what follows a revision that the node in use has just given.
   * @param {Session} session
   */
  static afterRevision(session) {
    const search = new HistorySearch(session);
    const { node = "", nodeName, sharedBy } = session.link;
    search.#giver = { address: node, name: nodeName };
    search.#sources.set(node, sharedBy);
    return search;
  }

  /** Notes the nodes that the client knows now. */
  noteSources() {
    const { addresses, node = "", sharedBy } = this.#session.link;
    for (const address of addresses) this.#sources.set(address, this.#nodesAt(address));
    this.#sources.set(node, Math.max(sharedBy, this.#nodesAt(node)));
  }

  /**
   * Takes the refusal of the node in use, and may leave it for another.
   * @param {Failure} refusal
   * @returns {number | undefined} how long to wait before asking again, unless the search is over
   */
  onRefusal(refusal) {
    const { link } = this.#session;
    const { node = "", nodeName } = link;
    this.#endsAt = Math.min(this.#endsAt, performance.now() + this.#session.timeoutMs);
    this.noteSources();
    this.#answers.set(node, (this.#answers.get(node) ?? new Set()).add(nodeName));
    const unasked = [...this.#sources.keys()].filter((one) => !this.#isAsked(one));
    if (unasked.length === 0) return undefined;
    const to = unasked.find((one) => (this.#dials.get(one) ?? 0) < this.#mostDials(one));
    if (to === undefined) {
      // The timeout ends the wait for nodes that have been dialled, and never a round.
      if (performance.now() >= this.#endsAt) return undefined;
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
      this.#nextRoundAt = Math.min(performance.now() + this.#roundMs, this.#endsAt - PAUSE_MS);
    }
    for (const address of unasked) {
      const allowDials = () => this.#dials.delete(address);
      if (!this.#answers.has(address)) this.#session.link.probe(address, allowDials);
      else if (isDue) allowDials();
    }
  }

  /** @param {string} address */
  #isAsked(address) {
    const names = this.#answers.get(address);
    if (!names || names.size < this.#nodesAt(address)) return false;
    return this.#giver?.address !== address || names.has(this.#giver.name);
  }

  /** @param {string} address */
  #mostDials(address) {
    return this.#answers.has(address) ? this.#nodesAt(address) * DIALS_FOR_EACH_NODE : 1;
  }

  /** @param {string} address */
  #nodesAt(address) {
    return this.#sources.get(address) ?? 1;
  }
}
