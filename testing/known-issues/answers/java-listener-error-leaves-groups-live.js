// A Java client has two groups. The first one's listener throws an Error once (a failed `assert`, a class that can't load; Kotlin's checked exceptions do the same)
// when it is told that its state is stale. The client guards itself only against a RuntimeException, so the rest of its operations never hear of the lost connection:
// the second group stays marked live through the outage. It also keeps its count of modifies, so its next modify never completes and is taken for an
// ordinary push: the state has truck 3's rows under the query for truck 2. Good: a listener's fault harms nothing else, as in JavaScript.
// CONTROL=1 throws a RuntimeException. JAVA_HOME must be a JDK 25.
const { E, sleep, log, cluster, connect, run, PORT } = require("../lib/harness");
const { java, proxy } = require("../lib/clients");

const PROGRAM = `import dev.abreast.client.*; import dev.abreast.model.*; import java.util.concurrent.*; import java.util.concurrent.atomic.*;
Map<String, Member> truck(long id) { return Map.of("m", new Member("MATCH (t:Truck {id: $id}) RETURN t.id, t.status", Map.of("id", id))); }
void main(String[] args) throws Exception {
  try (Client client = Client.builder(List.of(args[0])).followHints(false).connect()) {
    var thrown = new AtomicBoolean();
    Group first = client.watch(truck(1), state -> { if (!state.isLive() && !thrown.getAndSet(true)) { if (args[1].equals("1")) throw new IllegalStateException(); throw new AssertionError(); } });
    Group second = client.watch(truck(1), _ -> {}); first.sync(1).join(); second.modify(truck(2), List.of()).join();
    IO.println("ready"); IO.readln();
    IO.println(second.state().get().isLive() + " " + client.connection().status() + " " + second.state().get().rows("m")); IO.readln();
    boolean done = second.modify(truck(3), List.of()).thenApply(_ -> true).completeOnTimeout(false, 15, TimeUnit.SECONDS).join(); GroupState state = second.state().get();
    IO.println(done + " rows " + state.rows("m") + " under the parameters " + state.queries().get("m").params() + ", live: " + state.isLive());
  }
}`;

run(async () => {
  const [n] = await cluster({ java: "-Xmx512m" });
  const c = await connect();
  const front = proxy(PORT + 20, n.port);
  await c.must([1, 2, 3].map((id) => ({ put: ["Truck", id], set: { status: "idle" } })));
  const program = java(PROGRAM, [front.url, E("CONTROL", 0)]);
  await program.next();
  front.to = undefined;
  front.cut();
  await c.must([{ put: ["Truck", 2], set: { status: "busy" } }]);
  await sleep(8000);
  program.say();
  const during = await program.next();
  log(
    "8 s after the connection was lost and truck 2 became busy, the second group is live:",
    during,
  );
  front.to = n.port;
  program.say();
  const after = await program.next();
  log("with the node back, a modify to truck 3 completed within 15 s:", after);
  const wrong = during.startsWith("true") + after.startsWith("false");
  log("wrong, of 2:", wrong);
  return !wrong;
});
