// A new client is greeted with Ann's token, and is told to settle on another node, which is paused. It keeps its first connection while it tries that node for 500 ms.
// Meanwhile its token source, which had been slow and was asked again, gives Bob's token. The client presents that only to the node that it is trying.
// It then goes back to the first connection, which is still Ann's: it shows Ann's rows as live, and its commits are made in Ann's name, until the next renewal half an hour later.
// Good: 3 s after the source gave Bob's token, both clients show Bob's rows and write as Bob. CONTROL=1 gives Bob's token 2 s later, once the client has settled.
// Depends on timing.
const WebSocket = require("ws");
const {
  CONTROL,
  define,
  javaProgram,
  jsClient,
  log,
  mustBeReady,
  poll,
  proxy,
  run,
  secured,
  sleep,
  startNode,
  token,
  until,
} = require("../lib");

const PROGRAM = `import dev.abreast.client.*;
import dev.abreast.model.*;
import dev.abreast.model.Member;

void main(String[] args) throws Exception {
  var asked = new LinkedBlockingQueue<CompletableFuture<String>>();
  var builder = Client.builder(List.of(args[0])).near(args[1]).tokens(() -> {
    var answer = new CompletableFuture<String>();
    asked.add(answer);
    return answer;
  });
  try (Client client = builder.connect()) {
    Group group = client.watch(Map.of("me", Member.named("me", Map.of())), state -> {});
    var first = asked.take();
    var second = asked.take();
    IO.println("asked twice");
    first.complete(IO.readln());
    second.complete(IO.readln());
    IO.readln();
    client.commit(new CommitBuilder().named("sign", Map.of("id", "java")).build()).join();
    GroupState state = group.sync().join();
    IO.println(state.rows("me").get(0).get(0) + " " + state.isLive());
  }
}`;

run(async () => {
  const { connect } = await jsClient();
  const front = proxy();
  const voter = startNode(0, [0], secured());
  const replica = startNode(1, [0], secured("--client-url", front.url));
  front.to = replica.port;
  await mustBeReady([voter, replica]);
  await define(voter, {
    me: { query: "RETURN $auth.sub" },
    sign: { console: true, do: [{ cypher: "CREATE (:Note {id: $id, by: $auth.sub})" }] },
  });
  const reader = connect(voter.url, { token: voter.token, followHints: false });
  const sendsOn = (key) =>
    new Promise((resolve, reject) => {
      const ws = new WebSocket(`ws://${voter.at}/v1/ws?near=${key}`, {
        headers: { authorization: `Bearer ${voter.token}` },
      });
      ws.on("error", reject).once("message", (text) => {
        const { stay, nodes } = JSON.parse(text);
        ws.close();
        resolve(!stay && nodes?.[0] === front.url);
      });
    });
  let near = 0;
  if (!(await until(() => sendsOn(++near), 20000))) throw Error("no key is placed on the replica");

  const answers = [];
  const client = connect(voter.url, {
    near: `${near}`,
    token: () => new Promise((resolve) => answers.push(resolve)),
  });
  const group = client.watch({ me: { name: "me" } }, () => {});
  const program = javaProgram(PROGRAM, [voter.url, `${near}`]);
  const results = [];
  if (!(await until(() => answers.length >= 2, 15000)))
    throw Error("the source was not asked again");
  async function scene(id, give, finish) {
    if (!(await until(() => sendsOn(near), 10000))) throw Error("the replica is not offered");
    let wasDialled = false;
    front.onDial = () => {
      front.onDial = undefined;
      replica.signal("SIGSTOP");
      wasDialled = true;
    };
    give(0, token("console", "ann"));
    if (!(await poll(() => wasDialled, 15000, 20))) throw Error("the client was not sent on");
    await sleep(CONTROL ? 2000 : 50);
    give(1, token("console", "bob"));
    await sleep(1000);
    replica.signal("SIGCONT");
    await sleep(2000);
    const shown = await finish();
    const by = (
      await reader.query({ m: { query: "MATCH (n:Note {id: $id}) RETURN n.by", params: { id } } })
    ).members.m.rows[0][0];
    results.push({
      isRight: !shown.startsWith("ann true") && by === "bob",
      text: `${id} shows the rows of ${shown.replace(" ", " with live ")}, and wrote as ${by}`,
    });
  }
  await scene(
    "js",
    (i, given) => answers[i](given),
    async () => {
      await client.commit({ name: "sign", params: { id: "js" } });
      const state = await group.sync();
      return `${state.members.me.rows[0][0]} ${state.live}`;
    },
  );
  await program.next();
  await scene(
    "java",
    (_, given) => program.say(given),
    () => {
      program.say();
      return program.next();
    },
  );
  client.close();
  reader.close();
  log(`3 s after the source gave Bob's token: ${results.map((r) => r.text).join("; ")}`);
  return results.every((r) => r.isRight);
});
