/** @import { Connection } from "./connection.js" */
/** @import { Message, Timer } from "./messages.js" */
import { encode } from "./json.js";

/** After the client has left, the forerunner keeps the views in use for this long. */
const OVERLAP_MS = 1000;

/**
 * Takes a client from a node that is stopping, or is outside its zone, to another. A forerunner
 * first opens the same groups there, while the old node still keeps them live. The client then
 * finds their views ready.
 */
export class Handover {
  #dial;
  #send;
  /** @type {Connection | undefined} */
  #forerunner;
  /**
   * The node that has greeted the forerunner, until the client leaves for it.
   * @type {string | undefined}
   */
  #destination;
  #isWaiting = false;
  /** @type {Timer} */
  #overlap;

  /**
   * @param {(node: string | undefined, onMessage: (message: Message) => void, onLost: () => void) => Connection | undefined} dial
   *   opens a forerunner, if there is a node for it
   * @param {(request: string) => void} send sends to the node in use
   */
  constructor(dial, send) {
    this.#dial = dial;
    this.#send = send;
  }

  /**
   * @param {string | undefined} node
   * @param {Map<number, string>} groups the requests that start them anew, by their ids
   * @param {boolean} isOptional whether the client stays unless that node serves them well
   */
  begin(node, groups, isOptional) {
    this.close();
    this.#isWaiting = true;
    /** @param {Message} message */
    const onMessage = (message) => {
      if (message.op === "hello") {
        this.#destination = this.#forerunner?.node;
        for (const request of groups.values()) this.#forerunner?.send(request);
        if (groups.size === 0) this.#endWait();
      } else if (message.op === "node_lag" && isOptional && this.#isWaiting) {
        onLost();
      } else if (message.op === "snapshot" && groups.delete(message.id) && groups.size === 0) {
        this.#endWait();
      }
    };
    const onLost = () => {
      this.close();
      if (isOptional) this.#isWaiting = false;
      else this.#endWait();
    };
    if (groups.size > 0 || isOptional) this.#forerunner = this.#dial(node, onMessage, onLost);
    if (!this.#forerunner) onLost();
  }

  /** The client has left its node. Returns where it should go, if a forerunner is there. */
  onLeft() {
    const to = this.#destination;
    this.#destination = undefined;
    this.#isWaiting = false;
    if (to === undefined) this.close();
    else this.#overlap = setTimeout(() => this.close(), OVERLAP_MS);
    return to;
  }

  /**
   * Closes a forerunner that the client has followed to this node, and says whether there was one.
   * @param {string} node
   */
  giveWayAt(node) {
    const isThere = this.#forerunner?.node === node;
    if (isThere) this.close();
    return isThere;
  }

  close() {
    clearTimeout(this.#overlap);
    this.#forerunner?.close();
    this.#forerunner = this.#destination = undefined;
  }

  #endWait() {
    if (this.#isWaiting) this.#send(encode({ op: "leave" }));
    this.#isWaiting = false;
  }
}
