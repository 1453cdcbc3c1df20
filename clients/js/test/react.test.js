import { createElement } from "react";
import { act, create } from "react-test-renderer";
import { expect, test } from "vitest";
import { connect } from "../src/index.js";
import { useGroup } from "../src/react.js";
import { FakeSocket } from "./fake-socket.js";

globalThis.IS_REACT_ACT_ENVIRONMENT = true;

function Panel({ client, me }) {
  const { state, error } = useGroup(client, { m: { query: "Q", params: { me } } });
  return error?.code ?? (state ? `${me}: ${state.members.m.rows}` : "loading");
}

test("the hook follows its members by value, and never shows another group's rows", async () => {
  const socket = new FakeSocket("ws://a:1/v1/ws");
  const client = connect("a:1", { openSocket: () => socket });
  socket.open();
  socket.receive({ op: "hello", protocol: 1, cluster: "c", revision: 1 });
  const show = (me) => createElement(Panel, { client, me });
  const ops = () => socket.sent.splice(0).map(({ op }) => op);

  const page = await act(() => create(show(1)));
  const { id } = socket.sent[0];
  expect([page.toJSON(), ops()]).toEqual(["loading", ["subscribe"]]);

  const members = { m: { columns: ["x"], rows: [[7]] } };
  await act(() => socket.receive({ op: "snapshot", id, revision: 1, time: 1, members }));
  await act(() => page.update(show(1)));
  expect([page.toJSON(), ops()]).toEqual(["1: 7", []]);

  await act(() => page.update(show(2)));
  const next = socket.sent[1].id;
  expect([page.toJSON(), ops()]).toEqual(["loading", ["unsubscribe", "subscribe"]]);

  await act(async () => socket.receive({ op: "error", id: next, code: "bad_query", message: "" }));
  expect(page.toJSON()).toBe("bad_query");
  client.close();
});
