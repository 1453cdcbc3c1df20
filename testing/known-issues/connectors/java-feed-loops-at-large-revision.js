// A staged commit puts 1,050,000 small vertices at one revision: legal (5,000,000 may), and 21 MiB as JSON, well below the feed's 64 MiB. The node sends it,
// and the JavaScript client hands it on. The Java client reads a feed with the requests' limit of 1,000,000 changes, takes the message for a broken
// protocol, reconnects, and asks for it again, for ever. The feed neither moves nor fails, and each round drops the connection under the client's groups and commits.
// Good: the Java feed gives that revision and the next. CONTROL=1 stages 950,000 changes. JAVA_HOME must be a JDK 25.
const { E, log, cluster, connect, run } = require("../lib/harness");
const { java } = require("../lib/clients");

const PROGRAM = `import dev.abreast.client.*; import dev.abreast.model.*; import java.util.concurrent.atomic.*;
void main(String[] args) throws Exception {
  var connects = new AtomicInteger(); var last = new AtomicLong(); var most = new AtomicLong();
  try (Client client = Client.builder(List.of(args[0])).onConnection(c -> { if (c.status() == ConnectionState.Status.CONNECTED) connects.incrementAndGet(); }).connect()) {
    ChangeFeed feed = client.changes(0, r -> { last.set(r.revision()); most.accumulateAndGet(r.changes().size(), Math::max); });
    for (int i = 0; i < 300 && last.get() < Long.parseLong(args[1]) && !feed.ended().isDone(); i++) Thread.sleep(100);
    IO.println(last.get() + " " + most.get() + " " + connects.get() + " " + feed.ended().isDone() + " " + client.connection().cause());
  }
}`;

run(async () => {
  const [n] = await cluster({ java: "-Xmx2g" });
  const c = await connect();
  const total = E("CONTROL") ? 950_000 : 1_050_000;
  const step = 50_000;
  for (let part = 0; part * step < total; part++) {
    const r = await c.commit(
      [...Array(step).keys()].map((i) => ({ put: ["V", part * step + i] })),
      { stage: { name: "load", part, last: (part + 1) * step >= total } },
    );
    if (r.op !== "committed") throw Error(JSON.stringify(r));
  }
  const { revision } = await c.must([{ put: ["After", 1] }]);
  const [last, most, connects, ended, ...cause] = (
    await java(PROGRAM, [n.url, revision], ["-Xmx2g"]).next()
  ).split(" ");
  log(
    `the cluster is at revision ${revision}. Within 30 s the Java feed reached ${last}; its largest revision had ${most} changes; ended: ${ended}; connections made: ${connects}; cause: ${cause.join(" ")}`,
  );
  log("revisions that the feed never gave:", revision - last);
  return +last === revision;
});
