import { expect, test, vi } from "vitest";
import { cardsOf } from "../../../node/server/src/main/resources/page/nodes.js";
import { onOneLine } from "../../../node/server/src/main/resources/page/script.js";

vi.mock("../../../node/server/src/main/resources/page/dom.js", () => ({}));

const peer = (node, role) => {
  const figures = { revision: 1, lag_ms: 0, consoles: 0, groups: 0 };
  return { node, url: `http://${node}:1`, role, ready: true, ...figures };
};

function cards(own, heard) {
  const status = {
    ...own,
    voters: ["a:1", "b:1", "c:1"],
    lost_replicas: [{ node: "r", url: "http://r:1" }],
    summary: { voters: heard, worst_replicas: [] },
  };
  return cardsOf(status, new Map());
}

const healthByName = (...given) => cards(...given).map(({ name, health }) => `${name} ${health}`);

test("each node has one card, and only those that a leader misses are down", () => {
  const [a, b] = [peer("a", "leader"), peer("b", "follower")];

  expect(healthByName(b, [a, b])).toEqual(["r down", "c:1 down", "a well", "b well"]);
  expect(healthByName(b, [a])).toEqual(["r down", "c:1 down", "b well", "a well"]);
  expect(healthByName(b, [])).toEqual(["r unknown", "a:1 unknown", "c:1 unknown", "b well"]);
});

test("only the card of a node that is down says that it is not heard from", () => {
  const [a, b] = [peer("a", "leader"), peer("b", "follower")];
  const saying = (text, heard) =>
    cards(b, heard).flatMap(({ name, lines }) => (lines.join().includes(text) ? [name] : []));

  expect(saying("not heard", [a, b])).toEqual(["c:1"]);
  expect(saying("no longer heard", [a, b])).toEqual(["r"]);
  expect(saying("leader, ready", [a, b])).toEqual(["a"]);
  expect(saying("heard", [])).toEqual([]);
});

test("a node that has yet to catch up shows no figure for its lag", () => {
  const lagOf = (lag_ms) => cards({ ...peer("a", "leader"), lag_ms }, []).at(-1).lines[1];

  expect(lagOf(12)).toBe("revision 1, lag 12 ms");
  expect(lagOf(365 * 86_400_000 + 12)).toBe("revision 1, lag unknown");
});

test("a query on one line has no comment, and keeps its texts", () => {
  expect(onOneLine("// it's new\nRETURN 'a//b', /* x */\n  $n;\n")).toBe("RETURN 'a//b', $n");
});
