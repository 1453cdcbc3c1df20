// A program makes three modifies of one member in a row, without waiting. The second lacks a parameter, so a node would refuse it with `bad_query`.
// Both clients merge it into the third, and tell its caller of success. The manual says that the call at fault fails.
// Good: the second call fails, and the other two succeed. CONTROL=1 waits for each call before it makes the next.
// Its scene depends on timing.
const { CONTROL, javaProgram, jsClient, log, mustBeReady, run, startNode } = require("../lib");

const PROGRAM = `import dev.abreast.client.*;
import dev.abreast.model.*;
import dev.abreast.model.Member;
void main(String[] args) {
  try (Client client = Client.connect(args[0])) {
    Group group = client.watch(Map.of("m", new Member("RETURN $x", Map.of("x", 1))), state -> {});
    group.sync().join();
    var calls = new ArrayList<CompletableFuture<String>>();
    for (String name : List.of("x", "y", "x")) {
      var call = group.modify(Map.of("m", new Member("RETURN $x", Map.of(name, 2))), List.of());
      calls.add(call.handle((_, e) -> e == null ? "ok" : ((AbreastException) e).code().wireName()));
      if (args[1].equals("1")) calls.getLast().join();
    }
    IO.println(calls.stream().map(CompletableFuture::join).collect(Collectors.joining(",")));
  }
}`;

run(async () => {
  const { connect } = await jsClient();
  const n = startNode(0, [0]);
  const calls = [];
  await mustBeReady(n);
  const client = connect(n.url);
  const group = client.watch({ m: { query: "RETURN $x", params: { x: 1 } } }, () => {});
  await group.sync();
  for (const name of ["x", "y", "x"]) {
    calls.push(
      group.modify({ set: { m: { query: "RETURN $x", params: { [name]: 2 } } } }).then(
        () => "ok",
        (e) => e.code,
      ),
    );
    if (CONTROL) await calls.at(-1);
  }
  const outcomes = {
    js: (await Promise.all(calls)).join(),
    java: await javaProgram(PROGRAM, [n.url, CONTROL ? "1" : "0"]).next(),
  };
  client.close();
  log("the outcomes of a sound, a faulty and a sound modify:", outcomes);
  return Object.values(outcomes).every((text) => text === "ok,bad_query,ok");
});
