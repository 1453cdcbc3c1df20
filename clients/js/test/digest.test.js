import { createHash } from "node:crypto";
import { expect, test } from "vitest";
import { Sha256 } from "../src/sha256.js";
import { digest } from "../src/unchanged.js";

/** @param {Uint8Array} bytes */
const reference = (bytes) => createHash("sha256").update(bytes).digest("hex");

test("SHA-256 agrees with Node's at every length around a block's end", () => {
  for (const length of [...Array(200).keys(), 100_000]) {
    const bytes = Uint8Array.from({ length }, (_, i) => i * 151 + length);
    const hash = new Sha256();
    hash.add(bytes.subarray(0, length >> 1));
    hash.add(bytes.subarray(length >> 1));
    expect(hash.finish()).toBe(reference(bytes));
  }
});

test("a digest covers the bytes that the manual lists", () => {
  const bytes = Buffer.from("[[ns\xc3\xa9\xffd\x3f\xf0\0\0\0\0\0\0{sa\xfft}]]", "latin1");
  expect(digest([[null, "é", 1, { a: true }]])).toBe(reference(bytes));
});
