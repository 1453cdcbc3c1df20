import { expect, test, vi } from "vitest";
import { cardsOf } from "../../../node/server/src/main/resources/page/nodes.js";
import { onOneLine } from "../../../node/server/src/main/resources/page/script.js";

vi.mock("../../../node/server/src/main/resources/page/dom.js", () => ({}));

const peer = (node, role) => {
  const figures = { revision: 1, lag_ms: 0, consoles: 0, groups: 0 };
  return { node, url: `http://${node}:1`, role, ready: true, ...figures };
};

function healthByName(own, heard) {
  const status = {
    ...own,
    voters: ["a:1", "b:1", "c:1"],
    lost_replicas: [{ node: "r", url: "http://r:1" }],
    summary: { voters: heard, worst_replicas: [] },
  };
  return cardsOf(status, new Map()).map(({ name, health }) => `${name} ${health}`);
}

test("each node has one card, and only those that a leader misses are down", () => {
  const [a, b] = [peer("a", "leader"), peer("b", "follower")];

  expect(healthByName(b, [a, b])).toEqual(["r down", "c:1 down", "a well", "b well"]);
  expect(healthByName(b, [a])).toEqual(["r down", "c:1 down", "b well", "a well"]);
  expect(healthByName(b, [])).toEqual(["r unknown", "a:1 unknown", "c:1 unknown", "b well"]);
});

test("a query on one line has no comment, and keeps its texts", () => {
  expect(onOneLine("// it's new\nRETURN 'a//b', /* x */\n  $n;\n")).toBe("RETURN 'a//b', $n");
});
