/**
 * Tells when the commits made so far all have an outcome. It counts them, in one batch for each time
 * that it is asked, so it holds nothing of a commit that has ended.
 */
export class OpenCommits {
  count = 0;
  #batch = newBatch();
  /** @type {Promise<void>} */
  #earlier = Promise.resolve();

  /** Counts a commit until the returned function is called. */
  add() {
    const batch = this.#batch;
    batch.open++;
    this.count++;
    return () => {
      this.count--;
      if (--batch.open === 0) batch.onEnd();
    };
  }

  /** Resolves once every commit so far has an outcome, whichever that is. */
  settled() {
    const batch = this.#batch;
    if (batch.open > 0) {
      /** @type {Promise<void>} */
      const ended = new Promise((resolve) => {
        batch.onEnd = resolve;
      });
      this.#batch = newBatch();
      this.#earlier = this.#earlier.then(() => ended);
    }
    return this.#earlier;
  }
}

function newBatch() {
  return { open: 0, onEnd: () => {} };
}
