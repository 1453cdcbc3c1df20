/** @import { Timer } from "./messages.js" */

const DEFAULT_EVERY_MS = 5000;
const LONGEST_EVERY_MS = 60_000;

/** Each change makes every group resume, so a glance at another tab changes nothing. */
const PATIENCE_MS = 10_000;

/** Says how far apart pushes may be while nobody sees the page. Outside a page, that is never. */
export class Visibility {
  /** The least gap between the pushes of any group, which is 0 while the page is seen. */
  everyMs = 0;
  #page = globalThis.document;
  #hiddenEveryMs;
  #onChange;
  /** @type {Timer} */
  #timer;

  /**
   * @param {number | undefined} hiddenEveryMs
   * @param {(hiddenEveryMs: number) => void} onChange
   */
  constructor(hiddenEveryMs, onChange) {
    const gap = hiddenEveryMs ?? DEFAULT_EVERY_MS;
    if (!Number.isInteger(gap) || gap < 0 || gap > LONGEST_EVERY_MS) {
      throw new TypeError(`hiddenEveryMs takes a whole number from 0 to ${LONGEST_EVERY_MS}`);
    }
    this.#hiddenEveryMs = gap;
    this.#onChange = onChange;
  }

  start() {
    this.#page?.addEventListener("visibilitychange", this.#review);
    this.#review();
  }

  close() {
    clearTimeout(this.#timer);
    this.#page?.removeEventListener("visibilitychange", this.#review);
  }

  #review = () => {
    clearTimeout(this.#timer);
    if (this.#page?.visibilityState !== "hidden") this.#set(0);
    else this.#timer = setTimeout(() => this.#set(this.#hiddenEveryMs), PATIENCE_MS);
  };

  /** @param {number} everyMs */
  #set(everyMs) {
    if (everyMs === this.everyMs) return;
    this.everyMs = everyMs;
    this.#onChange(this.#hiddenEveryMs);
  }
}
