import { expect, test, vi } from "vitest";
import { connect, records } from "../src/index.js";
import { decode, encode, encodeWithinLimit } from "../src/json.js";
import { FakeSocket } from "./fake-socket.js";

test("numbers that JSON would lose make the round trip", () => {
  const values = [9007199254740993n, -(2n ** 63n), Number.NaN, -Infinity, 2 ** 60, 1.5, 17];
  expect(decode(encode({ values }))).toEqual({ values });
});

test("a whole number is a double in a property or a parameter, and an integer elsewhere", () => {
  const change = { put: ["Truck", 17], set: { tons: 12, at: [1, 1.5], n: 3n }, add: { km: -2 } };
  expect(encode({ seq: 1, do: [change] })).toBe(
    '{"seq":1,"do":[{"put":["Truck",17],"set":{"tons":12.0,"at":[1.0,1.5],"n":3},"add":{"km":-2.0}}]}',
  );
  const members = { m: { params: { cap: 24, box: { w: 2 } } } };
  for (const request of [{ members }, { set: members }]) {
    expect(encode({ min: 5, ...request })).toMatch(/^{"min":5,.*{"cap":24.0,"box":{"w":2.0}}/);
  }
});

test("a feed's changes are sent on with the kinds of number that they had", () => {
  const set = '{"n":7,"x":7.0,"big":1.0E10,"all":[1,2.0],"a:1.5":3,"s":"[1.5"}';
  const text = `{"op":"changed","revisions":[{"do":[{"put":["T",1],"set":${set}}]}]}`;
  const [revision] = decode(text).revisions;
  expect(revision.do[0].set).toEqual(JSON.parse(set));
  expect(encode({ do: revision.do })).toContain(
    '{"n":7,"x":7.0,"big":10000000000.0,"all":[1,2.0],"a:1.5":3,"s":"[1.5"}',
  );
});

test("a feed's change is sent on as it came, even if its names differ only in a decimal", () => {
  const set =
    '{"ms:0.5":12,"ms:0.9":80.0,"ms:[0.9]":9,"ms:null":1.5,"n":{"$int":"9007199254740993"}}';
  const changes = `[{"put":["T",1],"set":${set}}]`;
  const [revision] = decode(`{"op":"changed","revisions":[{"do":${changes}}]}`).revisions;
  expect(encode({ do: revision.do })).toBe(`{"do":${changes}}`);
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
  expect(() => encodeWithinLimit({ text: "é".repeat(9 << 20) })).toThrow(/past the limit/);
});

test("what JSON would turn into something else is refused", () => {
  expect(() => encode({ unlink: [["Load", 5], "ON", undefined] })).toThrow(
    /"unlink\[2\]" is undefined/,
  );
  expect(() => encode({ set: { due: new Date("soon") } })).toThrow(/"set.due" is an invalid Date/);
  const exists = ["Load", 5];
  expect(() => encode({ if: [{ exists, with: { v: undefined } }] })).toThrow(/with.v"/);
  expect(() => encode({ if: [{ exists, with: undefined }] })).toThrow(/with" is undefined/);
  encode({ if: [{ exists, with: { v: null } }, { exists }, { none: "Q", params: undefined }] });
  expect(encode({ unlink: [null, "ON", exists], min: undefined })).not.toContain("min");
});

test("a value that JSON would empty is refused, with its field", () => {
  class Hidden {
    #status = "free";
    get status() {
      return this.#status;
    }
  }
  const values = [new Map([["a", 1]]), new Set([1]), Promise.resolve(1), /a/, new Hidden()];
  for (const value of [...values, () => 1, Symbol("a"), new Uint8Array(1), new Error("a")]) {
    expect(() => encode({ do: [{ set: value }] })).toThrow(/^"do\[0\].set" is a /);
  }
  class Truck {
    tons = 1.5;
  }
  const plain = { a: new Truck(), b: Object.create(null), c: {}, d: new URL("http://a/") };
  expect(encode(plain)).toBe('{"a":{"tons":1.5},"b":{},"c":{},"d":"http://a/"}');
});

test("a value that holds itself, or a name with half a character, is refused", () => {
  const loop = {};
  loop.next = loop;
  expect(() => encode(loop)).toThrow("holds itself");
  expect(() => encode({ set: { ["🚚".slice(0, 1)]: 1 } })).toThrow("surrogate");
  expect(encode({ "🚚": true })).toBe('{"🚚":true}');
});

test("an unknown option is refused", async () => {
  expect(() => connect("a:1", { timeout: 5 })).toThrow('no option "timeout"');
  const client = connect("a:1", { openSocket: (url) => new FakeSocket(url) });
  await expect(client.query({}, { revision: 5 })).rejects.toThrow('no option "revision"');
  client.close();
});

test("a path is resolved against the page's address, and refused outside a page", () => {
  expect(() => connect("/live")).toThrow("is not a node's URL");
  vi.stubGlobal("location", { href: "https://desk.test/board/" });
  let socket;
  connect("/live", { openSocket: (url) => (socket = new FakeSocket(url)) }).close();
  vi.unstubAllGlobals();
  expect(socket.node).toBe("https://desk.test/live");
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

test.each([
  ["2027-01-05T14:30Z", "2027-01-05T14:30:00.000Z"],
  ["2027-07-05T14:30:01.123456789+02:00[Europe/Berlin]", "2027-07-05T12:30:01.123Z"],
  ["0028-01-01T00:00-00:53:28", "0028-01-01T00:53:28.000Z"],
  ["+12345-01-01T00:00Z", "+012345-01-01T00:00:00.000Z"],
])("the datetime %s is a Date that goes back unchanged", (iso, utc) => {
  const text = `{"rows":[{"$datetime":"${iso}"},{"$date":"2027-01-05"}]}`;
  const message = decode(text);
  expect(message).toEqual({ rows: [new Date(utc), { $date: "2027-01-05" }] });
  expect(encode(message)).toBe(text);
  expect(encode([new Date(utc)])).toBe(`[{"$datetime":"${utc}"}]`);
});

test("a Date that a node sent can't be changed, and a copy of it can", () => {
  const { due } = decode('{"due":{"$datetime":"2027-01-05T12:00Z"},"n":1}');
  for (const setter of ["setDate", "setTime", "setUTCHours", "setYear"]) {
    expect(() => due[setter](1)).toThrow(TypeError);
  }
  expect(due).toStrictEqual(new Date("2027-01-05T12:00Z"));
  const later = new Date(due);
  later.setUTCDate(6);
  expect(encode([later])).toBe('[{"$datetime":"2027-01-06T12:00:00.000Z"}]');
});

test("a commit leaves room for the field that is added as it is sent", async () => {
  const socket = new FakeSocket("ws://a:1/v1/ws");
  const client = connect("a:1", { openSocket: () => socket });
  socket.open();
  socket.receive({ op: "hello", protocol: 1, cluster: "c", revision: 1, features: ["follows"] });
  const save = (length) =>
    client.commit({ do: [{ put: ["Doc", 1], set: { text: "x".repeat(length) } }] }).catch((e) => e);
  void save(0);
  const refused = save((16 << 20) - JSON.stringify(socket.sent[0]).length + 1);
  client.close();
  expect([(await refused).code, socket.sent.length]).toEqual(["too_large", 1]);
});
