import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { expect, test } from "vitest";
import { connect } from "../src/index.js";
import { OpenCommits } from "../src/open-commits.js";
import { FakeSocket } from "./fake-socket.js";

const turn = () => new Promise((resolve) => setTimeout(resolve));

test("a wait ends with the last commit before it, in whichever order they end", async () => {
  const commits = new OpenCommits();
  const ended = [];
  const ends = [0, 1, 2].map((n) => {
    const end = commits.add();
    commits.settled().then(() => ended.push(n));
    return end;
  });
  ends[1]();
  await turn();
  expect(ended).toEqual([]);
  ends[0]();
  await turn();
  expect(ended).toEqual([0, 1]);
});

test("a commit that has ended is not kept behind an open one", async () => {
  setFlagsFromString("--expose-gc");
  const socket = new FakeSocket("ws://a:1/v1/ws");
  const client = connect("a:1", { openSocket: () => socket });
  socket.open();
  socket.receive({ op: "hello", protocol: 1, cluster: "c", revision: 1 });
  const first = client.commit({ do: [] }).catch(() => {});
  const refusal = client.commit({ do: [] }).catch((error) => new WeakRef(error));
  socket.receive({ op: "error", id: socket.sent[1].id, code: "bad_value", message: "" });
  const kept = await refusal;
  await turn();
  runInNewContext("gc")();
  expect(kept.deref()).toBeUndefined();
  client.close();
  await first;
});
