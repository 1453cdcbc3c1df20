// SHA-256, as FIPS 180-4 defines it. A browser's own answers only by a promise, and only on a secure
// page. No package can stand in, since pages may load this client as it is, without a bundler.

const BLOCK_BYTES = 64;
const LENGTH_BYTES = 8;
const ROUNDS = 64;

/**
 * The first 32 bits of the fraction of a root of each of the first primes.
 * @param {number} count
 * @param {(prime: number) => number} root
 */
function fractionsOfRoots(count, root) {
  /** @type {number[]} */
  const primes = [];
  for (let number = 2; primes.length < count; number++) {
    if (primes.every((prime) => number % prime !== 0)) primes.push(number);
  }
  return primes.map((prime) => ((root(prime) % 1) * 2 ** 32) | 0);
}

/** @param {number} word @param {number} bits */
const rotate = (word, bits) => (word >>> bits) | (word << (32 - bits));

export class Sha256 {
  #constants = fractionsOfRoots(ROUNDS, Math.cbrt);
  #state = fractionsOfRoots(8, Math.sqrt);
  /** A word for each round. The block being filled is the first sixteen. */
  #words = new DataView(new ArrayBuffer(4 * ROUNDS));
  #length = 0;

  /** @param {Iterable<number>} bytes */
  add(bytes) {
    for (const byte of bytes) {
      this.#words.setUint8(this.#length++ % BLOCK_BYTES, byte);
      if (this.#length % BLOCK_BYTES === 0) this.#compress();
    }
  }

  /** The digest in hexadecimal digits. Nothing may be added after it. */
  finish() {
    const bits = new DataView(new ArrayBuffer(LENGTH_BYTES));
    bits.setBigUint64(0, 8n * BigInt(this.#length));
    this.add([0x80]);
    while (this.#length % BLOCK_BYTES !== BLOCK_BYTES - LENGTH_BYTES) this.add([0]);
    this.add(new Uint8Array(bits.buffer));
    return this.#state.map((word) => (word >>> 0).toString(16).padStart(8, "0")).join("");
  }

  #compress() {
    /** @param {number} round */
    const word = (round) => this.#words.getInt32(4 * round);
    for (let round = BLOCK_BYTES / 4; round < ROUNDS; round++) {
      const early = word(round - 15);
      const late = word(round - 2);
      const mixed =
        (rotate(early, 7) ^ rotate(early, 18) ^ (early >>> 3)) +
        (rotate(late, 17) ^ rotate(late, 19) ^ (late >>> 10));
      this.#words.setInt32(4 * round, word(round - 16) + word(round - 7) + mixed);
    }
    let [a = 0, b = 0, c = 0, d = 0, e = 0, f = 0, g = 0, h = 0] = this.#state;
    this.#constants.forEach((constant, round) => {
      const choice = (rotate(e, 6) ^ rotate(e, 11) ^ rotate(e, 25)) + ((e & f) ^ (~e & g));
      const majority =
        (rotate(a, 2) ^ rotate(a, 13) ^ rotate(a, 22)) + ((a & b) ^ (a & c) ^ (b & c));
      const sum = h + choice + constant + word(round);
      [a, b, c, d, e, f, g, h] = [(sum + majority) | 0, a, b, c, (d + sum) | 0, e, f, g];
    });
    this.#state = [a, b, c, d, e, f, g, h].map((next, i) => (next + (this.#state[i] ?? 0)) | 0);
  }
}
