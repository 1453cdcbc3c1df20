package dev.abreast.live;

import static dev.abreast.live.Freight.PAIRS;
import static dev.abreast.live.Freight.loads;
import static dev.abreast.live.Freight.truck;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.GraphOptions;
import dev.abreast.graph.Snapshot;
import dev.abreast.live.terms.LiveOptions;
import dev.abreast.model.Member;
import dev.abreast.protocol.Response;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A group lives and moves on, however often its members start over or come to new parts. */
final class StartingOverTest {
  private static final int INBOX = 4;
  private static final LiveOptions.Pacing PACING = new LiveOptions.Pacing(30, 20_000, 50, 1, INBOX);

  @Test
  void slowMembersThatKeepLosingTrackStillMeet() {
    try (var node = new TestNode(TestNode.OPTIONS.withPacing(PACING))) {
      node.commit(truck(1, 0));
      node.commit(loads(0, 30, 1));
      Map<String, Member> members = new TreeMap<>();
      for (long below = 12; below <= 30; below += 6) {
        String query = PAIRS.query().replace("WHERE", "WHERE a.id < $below AND");
        members.put(
            "m" + below,
            new Member(query.replace("count(*)", "sum(b.kg)"), Map.of("below", below)));
      }
      Screen screen = watch(node, members);

      for (int i = 1; i <= 400; i++) {
        node.apply(weigh(2 * INBOX, 100L * i));
        node.threads.run(8);
      }

      assertThat(screen.read()).filteredOn(Response.Delta.class::isInstance).hasSizeGreaterThan(3);
    }
  }

  @Test
  void aMemberThatKeepsComingToOtherPartsLeavesASlowOneItsCut() {
    var pacing = new LiveOptions.Pacing(500, 20_000, 50, 1, 1 << 18);
    try (var node = new TestNode(TestNode.OPTIONS.withPacing(pacing))) {
      node.commit(truck(1, 0), truck(2, 0));
      node.commit(loads(0, 250, 1));
      node.commit(loads(250, 500, 2));
      node.commit(
          each(50, "{'put':['Driver',%1$d]},{'link':[['Driver',%1$d],'DRIVES',['Truck',1]]}"));
      node.commit(each(60, "{'put':['Stop',%d]}"));
      node.commit("{'put':['Fare',0],'set':{'n':0}}");
      var slow =
          new Member("MATCH (f:Fare {id: 0}), (a:Stop), (b:Stop) RETURN sum(f.n * a.id * b.id)");
      var shared =
          new Member(
              "MATCH (:Driver {id: $me})-[:DRIVES]->(:Truck)<-[:ON]-(l:Load) RETURN sum(l.kg)",
              Map.of("me", 0L));
      Screen screen = watch(node, Map.of("slow", slow, "shared", shared));

      for (int i = 1; i <= 60; i++) {
        node.apply(
            "{'put':['Fare',0],'add':{'n':1}}",
            "{'unlink':[['Driver',0],'DRIVES',null]}",
            "{'link':[['Driver',0],'DRIVES',['Truck',%d]]}".formatted(1 + i % 2));
        node.threads.run(40);
      }

      assertThat(screen.read()).filteredOn(Response.Delta.class::isInstance).hasSizeGreaterThan(1);
    }
  }

  @Test
  void aViewThatStartsOverKeepsItsRoomOnAFullNode() {
    var options = new LiveOptions(10_000, 4 << 20, 4 << 20, 200_000_000, PACING);
    try (var node = new TestNode(options)) {
      node.commit(each(500, "{'put':['Load',%1$d],'set':{'kg':%1$d,'n':%1$d}}"));
      Screen large = node.connect();
      int groups = 0;
      while (node.engine.stats().memoryBytes() < options.memoryBytes() / 2) {
        large.subscribe(++groups, distinct("kg", groups));
        node.settle();
      }
      for (int i = 0; node.engine.stats().memoryBytes() < options.memoryBytes(); i++) {
        watch(node, distinct("n", i));
      }

      node.commit(weigh(2 * INBOX, 1000));

      assertThat(IntStream.rangeClosed(1, groups)).allMatch(large::isWatching);
    }
  }

  @Test
  void aGroupOpensAfterRefusedCommitsHaveFilledTheHistory() {
    var graph = new GraphOptions(GraphOptions.DEFAULT.historyMillis(), 1 << 20, Long.MAX_VALUE);
    try (var node = new TestNode(new Random(1), TestNode.OPTIONS, graph)) {
      String text = "x".repeat(1000);
      node.commit(each(1000, "{'put':['Load',%d],'set':{'kg':1,'text':'" + text + "'}}"));
      String refused =
          String.join(",", each(1000, "{'put':['Load',%d],'add':{'kg':1}}"))
              + ",{'link':[['Load',0],'ON',['Truck',404]]}";
      Snapshot pinned = node.pinNewest();
      for (int i = 0; i < 1000 && pinned.isReadable(); i++) {
        node.commit(refused);
      }
      assertThat(pinned.isReadable()).isFalse();

      assertThat(watch(node, Map.of("m", Freight.LOADS)).isWatching(1)).isTrue();
    }
  }

  private static Map<String, Member> distinct(String property, long offset) {
    String query = "MATCH (l:Load) RETURN count(DISTINCT l." + property + " + $offset)";
    return Map.of("m", new Member(query, Map.of("offset", offset)));
  }

  private static String[] weigh(int loads, long kg) {
    return IntStream.range(0, loads)
        .mapToObj(id -> "{'put':['Load',%d],'set':{'kg':%d}}".formatted(id, kg + id))
        .toArray(String[]::new);
  }

  private static String[] each(int count, String change) {
    return IntStream.range(0, count).mapToObj(change::formatted).toArray(String[]::new);
  }

  private static Screen watch(TestNode node, Map<String, Member> members) {
    Screen screen = node.connect();
    screen.subscribe(1, members);
    node.settle();
    screen.read();
    return screen;
  }
}
