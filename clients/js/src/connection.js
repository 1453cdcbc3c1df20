/** @import { Hello, Timer } from "./messages.js" */
/** @import { Socket } from "./types.js" */

/** One socket, from dialling to closing, which ends itself when the node falls silent. */
export class Connection {
  /** @type {Hello | undefined} */
  hello;
  #socket;
  #onEnd;
  #isOpen = false;
  #ended = false;
  #heardAt = performance.now();
  /** @type {Timer} */
  #watchdog;

  /**
   * @param {string} node
   * @param {(url: string) => Socket} openSocket
   * @param {{
   *   onOpen(): void,
   *   onText(text: string): void,
   *   onEnd(reason: string, wasSilent: boolean): void,
   * }} listener
   */
  constructor(node, openSocket, { onOpen, onText, onEnd }) {
    this.node = node;
    this.#onEnd = onEnd;
    this.#socket = openSocket(`${node.replace(/^http/, "ws")}/v1/ws`);
    this.#socket.addEventListener("open", () => {
      this.#isOpen = true;
      if (!this.#ended) onOpen();
    });
    this.#socket.addEventListener("message", ({ data }) => {
      this.#heardAt = performance.now();
      if (!this.#ended) onText(String(data));
    });
    const lost = () => this.end(this.#isOpen ? "closed the connection" : "could not be reached");
    this.#socket.addEventListener("close", lost);
    this.#socket.addEventListener("error", lost);
  }

  /** @param {string} message */
  send(message) {
    if (this.#isOpen && !this.#ended) this.#socket.send(message);
  }

  /** @param {number} limitMs */
  watchSilence(limitMs) {
    clearTimeout(this.#watchdog);
    const leftMs = this.#heardAt + limitMs - performance.now();
    if (leftMs > 0) {
      this.#watchdog = setTimeout(() => this.watchSilence(limitMs), leftMs);
    } else if (this.#isOpen && !this.hello) {
      this.end(`sent no greeting in ${limitMs} ms; it may want a token`, true);
    } else {
      this.end(`was silent for ${limitMs} ms`, true);
    }
  }

  /**
   * Closes, and tells the listener.
   * @param {string} reason
   */
  end(reason, wasSilent = false) {
    if (this.#ended) return;
    this.close();
    this.#onEnd(reason, wasSilent);
  }

  close() {
    this.#ended = true;
    clearTimeout(this.#watchdog);
    this.#socket.close();
  }
}
