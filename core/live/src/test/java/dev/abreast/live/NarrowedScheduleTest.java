package dev.abreast.live;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.GraphOptions;
import dev.abreast.live.terms.LiveOptions;
import dev.abreast.model.Member;
import dev.abreast.oracle.Seeds;
import dev.abreast.view.operator.Tuning;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * As {@link RandomScheduleTest}, for ranked row views whose bounds move while later commits are
 * being routed. Its graph is too small for those.
 */
final class NarrowedScheduleTest {
  private static final int STEPS = 400;
  private static final int LOADS = 30;

  static LongStream seeds() {
    return Seeds.of(24);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void everyPushEqualsTheOracle(long seed) {
    var random = new Random(seed * 0x9E3779B97F4A7C15L);
    var history = new GraphOptions(random.nextInt(4) == 0 ? 500 : 60_000, 1 << 30);
    try (var node = new TestNode(random, options(random), history)) {
      for (int id = 0; id < 2; id++) {
        node.apply("{'put':['Bay'," + id + "]}", "{'put':['Firm'," + id + "],'set':{'open':true}}");
      }
      for (int id = 0; id < LOADS; id++) {
        node.apply(newLoad(id, random));
      }
      var clients = new RandomClients(seed, node::connect);
      clients.useOnly(queries());
      int pace = 1 << random.nextInt(1, 7);
      for (int step = 0; step < STEPS; step++) {
        int roll = random.nextInt(20);
        if (roll < 12) {
          node.wallMillis += random.nextInt(20);
          node.apply(write(random));
        } else if (roll < 16) {
          clients.act(node.revision());
        } else if (roll < 18) {
          node.tick();
        } else {
          node.threads.pools().forEach(pool -> pool.paused = random.nextInt(8) == 0);
        }
        node.threads.run(random.nextInt(pace));
      }
      node.threads.pools().forEach(pool -> pool.paused = false);
      clients.unstall();
      node.settle();
      clients.checkUpToDate(node.history);
      assertThat(node.engine.stats().deltas()).isPositive();
    }
  }

  private static LiveOptions options(Random random) {
    int hubEdges = random.nextBoolean() ? 1 : 1024;
    var tuning = new Tuning(1, 2, 8, 1, hubEdges, 1000, 1000, 1000, 0, 1000, 3, 0, 1000, 2);
    return TestNode.OPTIONS.withPacing(
        new LiveOptions.Pacing(
            1L << random.nextInt(12),
            1L << random.nextInt(4, 16),
            1L << random.nextInt(3, 11),
            random.nextInt(1, 6),
            1 << random.nextInt(2, 12),
            random.nextInt(1, 5),
            random.nextInt(3) == 0 ? 1 : 2000,
            tuning));
  }

  private static List<Member> queries() {
    List<Member> all = new ArrayList<>();
    for (String rest : List.of("", " WHERE l.m > 0", "-[:BY]->(f:Firm) WHERE f.open")) {
      for (String page : List.of(" LIMIT 1", " DESC LIMIT 2", " SKIP 1 LIMIT 2")) {
        for (int bay = 0; bay < 2; bay++) {
          all.add(
              new Member(
                  "MATCH (:Bay {id: %d})<-[:AT]-(l:Load)%s RETURN l.id, l.m ORDER BY l.n%s"
                      .formatted(bay, rest, page)));
        }
      }
    }
    return all;
  }

  private static String[] write(Random random) {
    int id = random.nextInt(LOADS);
    String load = "['Load'," + id + "]";
    String change =
        switch (random.nextInt(8)) {
          case 0 -> "{'delete':" + load + "}";
          case 1 -> "{'unlink':[%s,'%s',null]}".formatted(load, id % 2 == 0 ? "AT" : "BY");
          case 2 -> "{'put':['Firm',%d],'set':{'open':%b}}".formatted(id % 2, id % 5 > 1);
          case 3 -> "{'put':%s,'set':{'m':%d}}".formatted(load, random.nextInt(3));
          default -> "{'put':%s,'set':{'n':%d}}".formatted(load, random.nextInt(20));
        };
    return random.nextInt(4) == 0 ? newLoad(id, random) : new String[] {change};
  }

  private static String[] newLoad(int id, Random random) {
    return new String[] {
      "{'put':['Load',%d],'set':{'n':%d,'m':1}}".formatted(id, random.nextInt(20)),
      "{'link':[['Load',%d],'AT',['Bay',%d]]}".formatted(id, random.nextInt(2)),
      "{'link':[['Load',%d],'BY',['Firm',%d]]}".formatted(id, random.nextInt(2))
    };
  }
}
