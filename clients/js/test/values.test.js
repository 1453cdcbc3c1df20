import { expect, test } from "vitest";
import { connect, records } from "../src/index.js";
import { checkGuards, decode, encode } from "../src/json.js";

test("numbers that JSON would lose make the round trip", () => {
  const values = [9007199254740993n, -(2n ** 63n), Number.NaN, -Infinity, 2 ** 60, 1.5, 17];
  expect(decode(encode({ values }))).toEqual({ values });
});

test("a map that only looks like a wrapped number stays a map", () => {
  const maps = [{ $int: "many" }, { $double: "x" }, { $int: "1", other: 2 }];
  expect(decode(JSON.stringify({ maps }))).toEqual({ maps });
});

test("a change in the feed may set a property named $int", () => {
  const changes = [{ set: { $int: "5" } }, { set: { set: 9007199254740993n } }];
  const message = { op: "changed", revisions: [{ do: changes }] };
  expect(decode(encode(message))).toEqual(message);
});

test("a key named __proto__ is data", () => {
  const { row } = decode('{"row":{"__proto__":{"$int":"1"}}}');
  expect(Object.entries(row)).toEqual([["__proto__", 1n]]);
  expect(Object.getPrototypeOf(row)).toBe(Object.prototype);
});

test("a request past the limit is refused before it is sent", () => {
  expect(() => encode({ text: "é".repeat(9 << 20) })).toThrow(/past the limit/);
});

test("what JSON would turn into something else is refused", () => {
  expect(() => encode({ unlink: [["Load", 5], "ON", undefined] })).toThrow(
    /element 2 .* undefined/,
  );
  expect(() => encode({ set: { due: new Date() } })).toThrow(/"due" is a Date/);
  const exists = ["Load", 5];
  expect(() => checkGuards({ if: [{ exists, with: { v: undefined } }] })).toThrow(/"v"/);
  checkGuards({ if: [{ exists, with: { v: null } }, { exists }] });
  expect(encode({ unlink: [null, "ON", exists], min: undefined })).not.toContain("min");
});

test("records keep their identity with their rows, and throw a member's error", () => {
  const row = [1, "a"];
  const [first] = records({ columns: ["n", "s"], rows: [row] });
  expect(first).toEqual({ n: 1, s: "a" });
  expect(records({ columns: ["n", "s"], rows: [[0, "b"], row] })[1]).toBe(first);
  expect(() => records({ error: { code: "query_failed", message: "by zero" } })).toThrow("by zero");
});

test("an address that is no URL is named", () => {
  expect(() => connect("ftp://a")).toThrow('"ftp://a" is not a node\'s URL');
});
