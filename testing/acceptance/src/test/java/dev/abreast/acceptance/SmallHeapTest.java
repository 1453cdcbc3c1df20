package dev.abreast.acceptance;

import static dev.abreast.acceptance.Wire.http;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Messages that are many times their length as objects, on a node with a heap of 256 MiB. */
class SmallHeapTest extends InShell {
  private static final int CLIENTS = 6;
  private static final int ROUNDS = Integer.getInteger("abreast.fuzz.rounds", 6);
  private static final long SEED = Long.getLong("abreast.fuzz.seed", 1);

  private static final List<IntFunction<String>> VALUES =
      List.of(
          i -> "0",
          i -> i + ".5",
          i -> "\"\"",
          i -> "\"€" + "x".repeat(1 << (i % 20)) + "\"",
          i -> "[]",
          i -> "[[[[[[0]]]]]]",
          i -> "{}",
          i -> "{\"n\":" + i + "}",
          i -> "{\"a\":{\"b\":0,\"c\":0},\"k" + i + "\":[]}");

  private Shell.Program node;

  @BeforeEach
  void startNode() throws Exception {
    node = shell.smallVoter(port);
  }

  @Test
  void everyGeneratedRequestIsAnsweredAndItsMemoryComesBack() throws Exception {
    together(client -> () -> sendGenerated(new Random(SEED * CLIENTS + client)));

    Shell.await(() -> http(port, "/metrics", null).body().contains("abreast_request_bytes 0.0"));
    assertThat(http(port, "/v1/commit", "{\"do\":[]}").statusCode()).isEqualTo(200);
  }

  @Test
  void queriesThatAllGrowWithinOneSliceAreRefused() throws Exception {
    String query = "UNWIND range(1, 100000) AS i WITH i LIMIT 100000 RETURN range(i, i + 50000)";
    String body = "{\"members\":{\"m\":{\"query\":\"" + query + "\"}}}";

    together(_ ->
        () -> {
          assertThat(http(port, "/v1/query", body).statusCode()).isIn(422, 429);
          return null;
        });

    assertThat(http(port, "/v1/commit", "{\"do\":[]}").statusCode()).isEqualTo(200);
  }

  @Test
  void readsOfLongListsTakeTurns() throws Exception {
    commit("{'put':['A',1],'set':{'list':[" + "1000,".repeat(600_000) + "0]}}");
    for (String list : List.of("a.list", "reverse(range(a.id, 2000000))")) {
      String query = "MATCH (a:A) RETURN size(" + list + ")";
      String body = "{\"members\":{\"m\":{\"query\":\"" + query + "\"}}}";
      together(_ ->
          () -> {
            for (int round = 0; round < ROUNDS; round++) {
              var answer = http(port, "/v1/query", body);
              assertThat(answer.statusCode()).as(answer.body()).isIn(200, 422);
            }
            return null;
          });
    }
  }

  @Test
  void feedsOfOneLargeCommitTakeTurns() throws Exception {
    int edges = 150_000;
    long after = 0;
    for (int from = 0; from < edges; from += 10_000) {
      String changes =
          IntStream.range(from, from + 10_000)
              .mapToObj("{'put':['U',%d]},{'link':[['U',%<d],'F',['Hub',0]]}"::formatted)
              .collect(joining(",", "{'put':['Hub',0]},", ""));
      after = commit(changes);
    }
    commit("{'unlink':[null,'F',['Hub',0]]}");
    String request = "{\"op\":\"changes\",\"id\":1,\"after\":" + after + "}";

    together(_ ->
        () -> {
          try (Wire mirror = new Wire(port)) {
            mirror.expect("hello");
            mirror.send(request).expect("subscribed");
            assertThat(mirror.expect("changed").at("/revisions/0/do").size()).isEqualTo(edges);
          }
          return null;
        });
  }

  @Test
  void pushesWhoseJsonIsManyTimesTheirRowsAreSentOrRefused() throws Exception {
    for (int i = 0; i < 80; i++) {
      commit("{'put':['Doc',%d],'set':{'text':'%s'}}".formatted(i, "\\u0001".repeat(100_000)));
    }
    String request =
        "{'op':'subscribe','id':1,'members':{'m':{'query':'MATCH (d:Doc) RETURN d.text, d.id + #'}}}";

    together(client ->
        () -> {
          try (Wire console = new Wire(port)) {
            console.send(request.replace("#", String.valueOf(client)).replace('\'', '"'));
            JsonNode answer =
                console.next(m -> m.has("members") || m.has("code") || m.has("status"));
            String kind = answer.path("code").asString(answer.path("op").asString());
            // A console that finds room for the JSON learns that its copy would never fit.
            if (kind.equals("too_large")) {
              assertThat(answer.path("message").asString()).contains("of memory for queries");
            } else {
              assertThat(kind).as(node.err()).isIn("snapshot", "overloaded");
            }
          }
          return null;
        });

    assertThat(http(port, "/v1/commit", "{\"do\":[]}").statusCode()).isEqualTo(200);
  }

  private Void sendGenerated(Random random) throws Exception {
    try (Wire client = new Wire(port)) {
      client.expect("hello");
      for (int id = 1; id <= ROUNDS; id++) {
        long asked = id;
        client.send(("{" + request(random) + ",'id':" + id + "}").replace('\'', '"'));
        JsonNode answer = client.next(m -> m.path("id").asLong(0) == asked || m.has("status"));
        assertThat(answer.path("op").asString()).as(node.out() + node.err()).isNotEqualTo("closed");
        assertThat(answer.path("code").asString(""))
            .isIn("", "overloaded", "too_large", "too_expensive", "bad_request");
      }
    }
    return null;
  }

  private static String request(Random random) {
    int chars = (15 << 20) >> random.nextInt(5);
    IntFunction<String> value = VALUES.get(random.nextInt(VALUES.size()));
    String members = "'members':{'m':{'query':'RETURN $p IS NULL','params':{'p':%s}}}";
    return switch (random.nextInt(8)) {
      case 0, 1 -> "'op':'query'," + members.formatted("[" + many(chars, value) + "]");
      case 2 ->
          "'op':'subscribe',"
              + members.formatted("{" + many(chars, i -> "'" + i + "':" + value.apply(i)) + "}");
      case 3 -> "'op':'modify','drop':[" + many(chars, i -> "'" + i + "'") + "]";
      case 4 -> "'op':'commit','do':[" + many(chars, i -> "{'delete':['A'," + i + "]}") + "]";
      case 5 -> "'op':'commit','if':[" + many(chars, i -> "{'absent':['A'," + i + "]}") + "]";
      case 6 -> "'op':'commit','do':[{'put':['B',1],'set':{'p':[" + many(chars, value) + "]}}]";
      default -> "'op':'explain','members':{" + many(chars, i -> "'" + i + "':{'query':''}") + "}";
    };
  }

  private static String many(int chars, IntFunction<String> item) {
    var text = new StringBuilder(item.apply(0));
    for (int i = 1; text.length() < chars; i++) {
      text.append(',').append(item.apply(i));
    }
    return text.toString();
  }

  private long commit(String changes) throws Exception {
    var answer = http(port, "/v1/commit", ("{'do':[" + changes + "]}").replace('\'', '"'));
    assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
    return Wire.json(answer.body()).path("revision").asLong();
  }

  private static void together(IntFunction<Callable<Void>> client) throws Exception {
    try (var threads = Executors.newFixedThreadPool(CLIENTS)) {
      List<Future<Void>> running = new ArrayList<>();
      IntStream.range(0, CLIENTS).forEach(i -> running.add(threads.submit(client.apply(i))));
      for (Future<Void> one : running) {
        one.get();
      }
    }
  }
}
