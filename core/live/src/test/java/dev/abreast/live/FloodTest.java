package dev.abreast.live;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.GraphOptions;
import dev.abreast.live.terms.LiveOptions;
import dev.abreast.live.terms.LiveStats;
import dev.abreast.model.Member;
import dev.abreast.view.operator.Tuning;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Routing never costs the product of the writes and of the views or edges that each reaches. */
final class FloodTest {
  private static final int VIEWS = 300;
  private static final int WRITES = 1000;

  /** A batch is merged past this excess, and it is a flood past 64 times as much. */
  private static final int INBOX = 2048;

  private static final int FEW = 30;

  private static final List<String> SELECTIVE =
      List.of(
          "MATCH (l:Load) WHERE l.n + 0 = $i RETURN l.id",
          "MATCH (l:Load) WHERE l.m + 0 = $i RETURN l.id",
          "MATCH (l:Load {n: $i}) RETURN l.id, l.m",
          "MATCH (:Load {id: $i})-[:AT]->(b:Bay) RETURN b.id, b.n",
          "MATCH (:Bay {id: 0})<-[:AT]-(l:Load) WHERE l.n + 0 = $i RETURN l.id");

  /** A row view would watch a lone vertex itself, and so start none of the relays counted here. */
  @AutoClose
  private final TestNode node =
      new TestNode(
          TestNode.OPTIONS.withPacing(
              new LiveOptions.Pacing(
                  500, 4_000, 5_000, 16, INBOX, 128, 2_000, Tuning.DEFAULT.withRows(0, 0))));

  private final Screen screen = node.connect();

  @Test
  void manyWritesOfOneCommitToAVertexAreOneChange() {
    watchDepot();
    long before = routing().candidates() + routing().events();

    node.commit(each(WRITES, _ -> count("Depot")));

    assertThat(screen.rows(1, "m0")).containsExactly(List.of((long) WRITES));
    assertThat(routing().candidates() + routing().events() - before).isLessThan(2 * VIEWS);
  }

  @Test
  void manyCommitsToAPopularVertexAreMerged() {
    watchDepot();
    long before = routing().candidates();

    IntStream.range(0, WRITES).forEach(_ -> node.apply(count("Depot")));
    node.settle();

    assertThat(screen.rows(VIEWS, "m0")).containsExactly(List.of((long) WRITES));
    assertThat(routing().candidates() - before).isLessThan(VIEWS * WRITES / 2);
    assertThat(node.engine.stats().resyncs()).isZero();
  }

  @Test
  void aVertexThatHasBecomeAHubIsNotWalkedForEachWrite() {
    watchHub();
    long before = routing().relayedEdges();

    IntStream.range(0, WRITES).forEach(_ -> node.apply(count("Bay")));
    node.settle();

    assertThat(screen.rows(1, "bay")).containsExactly(List.of((long) WRITES));
    assertThat(routing().relayedEdges() - before).isBetween((long) WRITES, 50L * WRITES);
  }

  @Test
  void aHubThatComesAgainInEachPieceOfACommitIsWalkedOnce() {
    watchHub();
    long before = routing().relayedEdges();

    node.commit(each(4 * WRITES, i -> parcel(i, 0) + "," + count("Bay")));

    assertThat(screen.rows(1, "bay")).containsExactly(List.of(4L * WRITES));
    assertThat(routing().relayedEdges() - before).isEqualTo(WRITES);
  }

  @Test
  void viewsThatABulkCommitFloodsStartOverAndOthersAreLeftAlone() {
    int parcels = 4 * WRITES;
    node.commit(
        each(parcels, i -> "{'put':['Parcel',%d],'set':{'grams':-1,'zone':1}}".formatted(i)));
    watch("MATCH (p:Parcel) WHERE p.grams > $i RETURN count(*)");
    Screen other = node.connect();
    other.subscribe(1, Map.of("zones", new Member("MATCH (p:Parcel) RETURN sum(p.zone)")));
    node.settle();
    long candidates = routing().candidates();
    long advances = node.engine.stats().advances();

    node.commit(
        each(parcels, i -> "{'put':['Parcel',%d],'set':{'grams':%d}}".formatted(i, VIEWS + i)));

    assertThat(screen.rows(VIEWS, "m0")).containsExactly(List.of((long) parcels));
    assertThat(routing().candidates() - candidates).isLessThan(VIEWS * parcels / 4);
    assertThat(node.engine.stats().advances() - advances).isEqualTo(VIEWS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"p.grams + 0 = $i", "p.grams > 1000 + $i"})
  void aBulkCommitThatConcernsNoViewStartsNoneOver(String condition) {
    node.commit(each(5 * WRITES, i -> parcel(i, i < WRITES ? 5000 : 400)));
    watch("MATCH (p:Parcel) WHERE " + condition + " RETURN count(*)");
    long advances = node.engine.stats().advances();

    node.commit(each(WRITES, i -> parcel(WRITES + i, 500)));

    assertThat(node.engine.stats().advances()).isEqualTo(advances);
  }

  @Test
  void viewsThatAreCheapToStartOverAreNotSiftedThroughAFlood() {
    node.commit(parcel(0, 0));
    watch("MATCH (p:Parcel) WHERE p.grams + 0 = $i RETURN count(*)");
    long candidates = routing().candidates();

    node.commit(each(4 * WRITES, i -> parcel(1 + i, i == 3 * WRITES ? 0 : -1)));

    assertThat(screen.rows(1, "m0")).containsExactly(List.of(2L));
    assertThat(routing().candidates() - candidates).isLessThan(VIEWS * WRITES);
  }

  @Test
  void viewsWhoseDataGrewWhileTheySleptAreNotTakenForCheap() {
    node.commit(parcel(0, 0));
    watch("MATCH (p:Parcel) WHERE p.grams + 0 = $i RETURN count(*)");
    for (int from = 1; from < 5 * WRITES; from += 250) {
      int first = from;
      node.commit(each(250, i -> parcel(first + i, -1)));
    }
    long advances = node.engine.stats().advances();

    node.commit(each(WRITES, i -> parcel(1 + i, -2)));

    assertThat(node.engine.stats().advances()).isEqualTo(advances);
  }

  @Test
  void norAreTheyIfOtherDataWentMeanwhile() {
    node.commit(each(5 * WRITES, "{'put':['Old',%d]}"::formatted));
    node.commit(parcel(0, 0));
    watch("MATCH (p:Parcel) WHERE p.grams + 0 = $i RETURN count(*)");
    node.commit(each(5 * WRITES, "{'delete':['Old',%d]}"::formatted));
    for (int from = 1; from < 5 * WRITES; from += 250) {
      int first = from;
      node.commit(each(250, i -> parcel(first + i, -1)));
    }
    long advances = node.engine.stats().advances();
    node.commit(each(WRITES, i -> parcel(1 + i, -2)));
    assertThat(node.engine.stats().advances()).isEqualTo(advances);
  }

  @Test
  void dearConditionsAreLeftToTheirViewsOnceTheyHaveCostABatchMuch() {
    int notes = 100;
    node.commit(each(notes, "{'put':['Parcel',%d],'set':{'note':''}}"::formatted));
    for (int i = 1; i <= FEW; i++) {
      String query = "MATCH (p:Parcel) WHERE p.note =~ $words RETURN p.id";
      String words = "(?i).*(urgent|late|no " + i + "x).*";
      screen.subscribe(i, Map.of("m", new Member(query, Map.of("words", words))));
    }
    node.settle();
    long before = routing().sifts();
    String note = "{'put':['Parcel',%d],'set':{'note':'" + "soon ".repeat(50) + "no %1$dx'}}";
    node.commit(each(notes, i -> note.formatted(notes - 1 - i)));
    assertThat(routing().sifts() - before).isBetween(1L, (long) FEW * notes / 2);
    assertThat(screen.rows(7, "m")).containsExactly(List.of(7L));

    long advances = node.engine.stats().advances();
    node.commit(note.formatted(notes));
    assertThat(node.engine.stats().advances()).isEqualTo(advances);
  }

  @Test
  void aViewThatIsLeftToTestChangesMayPassTheLimitOfAFirstEvaluation() {
    node.commit("{'put':['Parcel',0],'set':{'note':''}}");
    String query =
        "MATCH (p:Parcel) WHERE p.note =~ 'urgent|late|lost|damaged|refused' RETURN p.id";
    screen.subscribe(1, Map.of("m", new Member(query)));
    node.settle();
    String note = "{'put':['Parcel',%d],'set':{'note':'" + "soon ".repeat(45) + "'}}";
    node.commit(each(8 * WRITES, note::formatted));
    node.commit("{'put':['Parcel',7],'set':{'note':'late'}}");
    assertThat(screen.isWatching(1)).isTrue();
    assertThat(screen.rows(1, "m")).containsExactly(List.of(7L));
  }

  @ParameterizedTest
  @ValueSource(ints = {INBOX, 10 * WRITES})
  void aViewMayTakeTheWorkThatItsSieveWasSpared(int inbox) {
    var pacing = new LiveOptions.Pacing(500, 4_000, 5_000, 16, inbox);
    var options = new LiveOptions(9, 1 << 28, 1 << 26, 1 << 21, pacing);
    try (var small = new TestNode(options)) {
      Screen search = small.connect();
      small.commit("{'put':['Parcel',0],'set':{'note':''}}");
      String query = "MATCH (p:Parcel) WHERE p.note =~ '(?i).*(urgent|late).*' RETURN p.id";
      search.subscribe(1, Map.of("m", new Member(query)));
      small.settle();
      String note = "{'put':['Parcel',%d],'set':{'note':'" + "soon ".repeat(30) + "'}}";
      for (int i = 0; i < 10; i++) {
        int first = i * WRITES;
        small.commit(each(WRITES, id -> note.formatted(first + id)));
      }
      small.commit(each(6 * WRITES, id -> note.formatted(-1 - id)));
      small.commit("{'put':['Parcel',7],'set':{'note':'late'}}");

      assertThat(search.isWatching(1)).isTrue();
      assertThat(search.rows(1, "m")).containsExactly(List.of(7L));
    }
  }

  @Test
  void aViewThatIsLeftToTestChangesGetsNoMoreWorkForAnythingElse() {
    try (var roomy = new TestNode()) {
      Screen search = roomy.connect();
      roomy.commit(each(10 * WRITES, "{'put':['Parcel',%d]}"::formatted));
      String query =
          "MATCH (p:Parcel) WHERE p.note =~ '(?i).*(urgent|late).*'"
              + " RETURN sum(reduce(s = 0, x IN range(1, p.n) | s + x))";
      search.subscribe(1, Map.of("m", new Member(query)));
      roomy.settle();
      String note = "{'put':['Parcel',%d],'set':{'note':'" + "soon ".repeat(30) + "%s','n':10000}}";

      // The matches come last, when the sieves have given up. They take some 50 million steps.
      roomy.commit(each(6 * WRITES, i -> note.formatted(i, i < 4 * WRITES ? "" : "late")));

      assertThat(search.isWatching(1)).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {200_000_000, 20_000_000})
  void aJoinThatIsLeftToTestChangesLivesThroughManyThatMatchNoRow(long limit) {
    try (var roomy =
        new TestNode(new LiveOptions(9, 1 << 28, 1 << 26, limit, LiveOptions.Pacing.DEFAULT))) {
      Screen search = roomy.connect();
      roomy.commit(each(WRITES, "{'put':['Town',%1$d],'set':{'name':'town %1$d.'}}"::formatted));
      String parcel = "{'put':['Parcel',%d],'set':{'to':'town 7.','note':'%s'}}";
      roomy.commit(parcel.formatted(-1, "late"));
      String query =
          "MATCH (t:Town) OPTIONAL MATCH (p:Parcel)"
              + " WHERE p.to CONTAINS t.name AND p.note =~ '(?i).*(urgent|late).*'"
              + " WITH t, count(p) AS n WHERE n > 0 RETURN t.id, n";
      search.subscribe(1, Map.of("m", new Member(query)));
      roomy.settle();

      roomy.commit(each(20 * WRITES, id -> parcel.formatted(id, "soon ".repeat(30))));

      assertThat(search.isWatching(1)).isTrue();
      roomy.commit(parcel.formatted(-2, "urgent"));
      assertThat(search.rows(1, "m")).containsExactly(List.of(7L, 2L));
    }
  }

  /** With few notes it starts over for the matches, and with many it could not afford to. */
  @ParameterizedTest
  @ValueSource(ints = {12, 24})
  void aSearchThatHasGrownBehindItsSieveLivesThroughManyMatches(int thousands) {
    long limit = thousands == 12 ? 200_000_000 : 20_000_000;
    try (var small =
        new TestNode(new LiveOptions(9, 1 << 28, 1 << 26, limit, LiveOptions.Pacing.DEFAULT))) {
      Screen search = small.connect();
      small.commit("{'put':['Parcel',-1],'set':{'note':''}}");
      String query = "MATCH (p:Parcel) WHERE p.note =~ '(?i).*(urgent|late).*' RETURN count(*)";
      search.subscribe(1, Map.of("m", new Member(query)));
      small.settle();
      String note = "{'put':['Parcel',%d],'set':{'note':'%s'}}";
      for (int i = 0; i < thousands; i++) {
        int first = i * WRITES;
        small.commit(each(WRITES, id -> note.formatted(first + id, "soon ".repeat(40))));
      }

      small.commit(each(2 * WRITES, id -> note.formatted(-2 - id, "late")));

      assertThat(search.isWatching(1)).isTrue();
      assertThat(search.rows(1, "m")).containsExactly(List.of(2L * WRITES));
    }
  }

  @Test
  void aViewThatStartsOverToSaveRoutingMayPassTheLimitOfAFirstEvaluation() {
    String truck = "{'put':['Truck',%1$d],'set':{'n':%1$d}}";
    node.commit(each(400, truck::formatted));
    node.commit(parcel(0, 0));
    Screen other = node.connect();
    String join =
        "MATCH (t:Truck) MATCH (p:Parcel) WHERE p.grams % 1000 < 450 AND p.grams % 1000 = t.n"
            + " RETURN count(*)";
    other.subscribe(1, Map.of("m", new Member(join)));
    watch("MATCH (p:Parcel) WHERE p.grams + 0 = $i RETURN count(*)");
    node.settle();

    IntStream.range(0, 60)
        .forEach(k -> node.apply(each(WRITES, i -> parcel(1 + k * WRITES + i, 500))));
    node.settle();

    assertThat(other.isWatching(1)).isTrue();
    assertThat(other.rows(1, "m")).containsExactly(List.of(1L));
  }

  @Test
  void watchersThatAreTooManyToCopyDoNotStartOverIfThatIsDearer() {
    var pacing = new LiveOptions.Pacing(500, 4_000, 5_000, 16, 64, 2, 50, Tuning.DEFAULT);
    try (var small = new TestNode(TestNode.OPTIONS.withPacing(pacing))) {
      small.commit(each(2 * WRITES, i -> parcel(i, i < WRITES ? -1 : 5000)));
      Screen console = small.connect();
      int sums = 30;
      for (int i = 1; i <= VIEWS + sums; i++) {
        String query =
            i <= VIEWS
                ? "MATCH (p:Parcel) WHERE p.grams > $i RETURN count(*)"
                : "MATCH (p:Parcel) RETURN sum(p.grams + $i)";
        console.subscribe(i, Map.of("m", new Member(query, Map.of("i", (long) i))));
      }
      small.settle();
      long advances = small.engine.stats().advances();

      small.commit(each(WRITES, i -> parcel(i, -2)));

      assertThat(small.engine.stats().advances() - advances).isEqualTo(sums);
    }
  }

  @Test
  void aViewThatAFloodPassesByFollowsItToTheEnd() {
    node.commit(each(4 * WRITES, i -> parcel(i, -1)));
    watch("MATCH (p:Parcel) WHERE p.grams > $i RETURN count(*)");
    Screen other = node.connect();
    other.subscribe(1, Map.of("m", new Member("MATCH (p:Parcel) WHERE p.grams < -1 RETURN p.id")));
    node.settle();

    node.commit(each(4 * WRITES, i -> parcel(i, i == 4 * WRITES - 1 ? -2 : VIEWS + i)));

    assertThat(other.rows(1, "m")).containsExactly(List.of(4L * WRITES - 1));
  }

  /** Each view is concerned by few of the writes, so one that is not told of a flood goes wrong. */
  @ParameterizedTest
  @MethodSource("dev.abreast.live.RandomSharingTest#seeds")
  void everyPushEqualsTheOracleWhateverIsMergedOrFlooded(long seed) {
    var random = new Random(seed * 0x9E3779B97F4A7C15L);
    var pacing =
        new LiveOptions.Pacing(
            1L << random.nextInt(8),
            1L << random.nextInt(4, 12),
            64,
            2,
            1 << random.nextInt(2, 6),
            random.nextInt(1, 5),
            50,
            Tuning.small(seed));
    try (var small =
        new TestNode(random, TestNode.OPTIONS.withPacing(pacing), GraphOptions.DEFAULT)) {
      List<Screen> screens = new ArrayList<>();
      for (int step = 0; step < 60; step++) {
        small.apply(each(1 << random.nextInt(7), _ -> anyChange(random)));
        if (step % 4 == 0) {
          screens.add(small.connect());
          String query = SELECTIVE.get(random.nextInt(SELECTIVE.size()));
          screens
              .getLast()
              .subscribe(1, Map.of("m", new Member(query, Map.of("i", random.nextLong(FEW)))));
        }
        small.threads.run(random.nextInt(16));
      }
      small.settle();
      screens.forEach(each -> small.history.checkUnchangedAt(small.revision(), each.state(1)));
    }
  }

  /** Members that lose track at different times start over at their group's cut, in the past. */
  @ParameterizedTest
  @MethodSource("dev.abreast.live.RandomSharingTest#seeds")
  void everyPushEqualsTheOracleWhereverMembersStartOver(long seed) {
    var random = new Random(seed * 0x9E3779B97F4A7C15L);
    var pacing =
        new LiveOptions.Pacing(4, 64, 8, 1, 1 << random.nextInt(1, 5), 2, 50, Tuning.small(seed));
    try (var small =
        new TestNode(random, TestNode.OPTIONS.withPacing(pacing), GraphOptions.DEFAULT)) {
      List<Screen> screens = new ArrayList<>();
      for (int step = 0; step < 100; step++) {
        small.apply(each(1 << random.nextInt(5), _ -> anyChange(random)));
        if (step % 20 == 0) {
          Map<String, Member> members = new HashMap<>();
          for (String query : SELECTIVE) {
            members.put("m" + members.size(), new Member(query, Map.of("i", random.nextLong(3))));
          }
          members.put("sum", new Member("MATCH (l:Load) RETURN sum(l.n)"));
          members.put("bays", new Member("MATCH (:Load)-[:AT]->(b:Bay) RETURN sum(b.n)"));
          screens.add(small.connect());
          screens.getLast().subscribe(1, members);
        }
        small.threads.run(random.nextInt(32));
      }
      small.settle();
      screens.forEach(each -> small.history.checkUnchangedAt(small.revision(), each.state(1)));
    }
  }

  private static String anyChange(Random random) {
    int load = random.nextInt(FEW);
    int bay = random.nextInt(random.nextBoolean() ? 2 : FEW);
    return switch (random.nextInt(8)) {
      case 0 -> "{'delete':['Load',%d]}".formatted(load);
      case 1, 2 -> "{'put':['Load',%d]},{'put':['Bay',%d]},".formatted(load, bay) + at(load, bay);
      case 3, 4 -> "{'put':['Bay',%d],'set':{'n':%d}}".formatted(bay, random.nextInt(FEW));
      default ->
          "{'put':['Load',%d],'set':{'%s':%d}}"
              .formatted(load, random.nextBoolean() ? "n" : "m", random.nextInt(FEW));
    };
  }

  /** The view is planned while each load has a bay of its own. */
  private void watchHub() {
    node.commit(
        each(WRITES, i -> "{'put':['Load',%1$d]},{'put':['Bay',%1$d]},".formatted(i) + at(i, i)));
    screen.subscribe(
        1, Map.of("bay", new Member("MATCH (:Load {id: 7})-[:AT]->(b:Bay) RETURN b.loads")));
    node.settle();
    node.commit(each(WRITES, i -> "{'unlink':[['Load',%d],'AT',null]},".formatted(i) + at(i, 0)));
  }

  private void watchDepot() {
    node.commit("{'put':['Depot',0]}");
    watch("MATCH (d:Depot {id: 0}) WHERE coalesce(d.loads, 0) <> $i + 0.5 RETURN d.loads");
  }

  private void watch(String query) {
    for (int i = 1; i <= VIEWS; i++) {
      screen.subscribe(i, Map.of("m0", new Member(query, Map.of("i", i - 1L))));
    }
    node.settle();
  }

  private LiveStats.Routing routing() {
    return node.engine.stats().routing();
  }

  private static String parcel(int id, int grams) {
    return "{'put':['Parcel',%d],'set':{'grams':%d}}".formatted(id, grams);
  }

  private static String count(String label) {
    return "{'put':['%s',0],'add':{'loads':1}}".formatted(label);
  }

  private static String at(int load, int bay) {
    return "{'link':[['Load',%d],'AT',['Bay',%d]]}".formatted(load, bay);
  }

  private static String[] each(int count, IntFunction<String> change) {
    return IntStream.range(0, count).mapToObj(change).toArray(String[]::new);
  }
}
