import { expect, test, vi } from "vitest";
import { connect } from "../src/index.js";
import { FakeSocket } from "./fake-socket.js";

test("a node that places no clients keeps its share of them", () => {
  const random = vi.spyOn(Math, "random");
  const homes = [0.1, 0.5, 0.9].map((drawn) => {
    random.mockReturnValue(drawn);
    const sockets = [];
    const client = connect("a:1", {
      openSocket: (url) => sockets[sockets.push(new FakeSocket(url)) - 1],
    });
    sockets[0].open();
    const nodes = ["http://b:1", "http://c:1"];
    sockets[0].receive({ op: "hello", protocol: 1, cluster: "c", revision: 1, nodes });
    client.close();
    return sockets.at(-1).node;
  });
  random.mockRestore();

  expect(homes.sort()).toEqual(["http://a:1", "http://b:1", "http://c:1"]);
});
