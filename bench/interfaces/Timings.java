import dev.abreast.client.Client;
import dev.abreast.client.CommitBuilder;
import dev.abreast.client.Group;
import dev.abreast.model.Commit;
import dev.abreast.model.Member;
import dev.abreast.model.VertexId;

/** Times the Java client against a cluster that holds the freight graph. timings.mjs does the same. */
void main(String[] urls) {
  try (Client client = Client.builder(List.of(urls)).followHints(false).connect()) {
    String lookUp = "MATCH (:Dispatcher {id: $me})-[:OWNS]->(l)-[:ON]->(t) RETURN l.id, t.id";
    time("commit", 1000, i -> client.commit(touch(0, i)).join());
    time("fresh read", 1000, i -> client.query(Map.of("m", new Member(lookUp, Map.of("me", i % 50L)))).join());
    time("50,000 commits at once", 3, _ ->
        IntStream.range(0, 50_000).mapToObj(i -> client.commit(touch(i, i))).toList().forEach(CompletableFuture::join));
    for (long rows : new long[] {10_000, 100_000}) {
      String loads = "UNWIND range(0, $rows - 1) AS id MATCH (l:Load {id: id}) RETURN id, l.ref, l.eta";
      var members = Map.of("m", new Member(loads, Map.of("rows", rows)));
      time("read %,d rows".formatted(rows), 5, _ -> {
        if (client.query(members).join().rows("m").size() != rows) {
          throw new AssertionError("rows are missing");
        }
      });
      try (Group group = client.watch(members, _ -> {})) {
        time("commit until shown in %,d rows".formatted(rows), 100, i -> {
          client.commit(touch(5, i)).join();
          if (!Long.valueOf(i).equals(group.sync().join().rows("m").get(5).get(2))) {
            throw new AssertionError("the commit is not shown");
          }
        });
      }
    }
  }
}

Commit touch(int load, long eta) {
  return new CommitBuilder().put(new VertexId("Load", load), l -> l.set("eta", eta)).build();
}

/** Prints the median of so many rounds, after as many to warm up. */
void time(String what, int rounds, IntConsumer round) {
  double[] millis =
      IntStream.range(0, 2 * rounds)
          .mapToDouble(i -> {
            long start = System.nanoTime();
            round.accept(i);
            return (System.nanoTime() - start) / 1e6;
          })
          .toArray();
  Arrays.sort(millis, rounds, millis.length);
  IO.println("Java %s: %.1f ms".formatted(what, millis[rounds + rounds / 2]));
}
