package dev.abreast.graph;

import static dev.abreast.graph.Graphs.add;
import static dev.abreast.graph.Graphs.link;
import static dev.abreast.graph.Graphs.put;
import static dev.abreast.graph.Graphs.truck;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.abreast.graph.store.StoreSnapshot;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.Limits;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.LocalDate;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Legal commits that would hold up apply, or fill memory, if they cost more than they change. */
class CostTest {
  private static final VertexId HUB = new VertexId("Depot", 0);
  private static final String BODY = "x".repeat(2 << 20);
  private static final int SPOKES = 200_000;

  private Graph graph = new Graph();

  @AfterEach
  void close() {
    graph.close();
  }

  @Test
  void aWriteCostsNothingForALongPropertyBesideIt() {
    EdgeId loop = new EdgeId(HUB, "AT", HUB);
    Update addOne = new Update(Map.of(), Map.of("n", 1L), false, false);
    apply(put(HUB, "body", BODY), new Change.Link(loop, Update.setting(Map.of("body", BODY))));
    assertThat(historyCostOf(add(HUB, "n", 1L))).isLessThan(1024);
    assertThat(historyCostOf(new Change.Link(loop, addOne))).isLessThan(1024);
    assertThat(graph.effectsOf(2)).containsExactly(put(HUB, "n", 1L));
    assertThat(Graphs.contents(graph.pinNewest()).edges().get(loop))
        .isEqualTo(Map.of("body", BODY, "n", 1L));
  }

  @Test
  void aWriteCostsNothingForManyPropertiesBesideIt() {
    Map<String, Object> many = new HashMap<>();
    LongStream.range(0, 100_000).forEach(i -> many.put("p" + i, i));
    apply(new Change.Put(HUB, Update.setting(many)));
    assertThat(historyCostOf(add(HUB, "p777", 1L))).isLessThan(1024);
    many.put("p777", 778L);
    assertThat(Graphs.contents(graph.pinNewest()).vertices().get(HUB)).isEqualTo(many);
  }

  /**
   * At the first level each of these commits copies the body, which would make 2 GiB of history.
   */
  @Test
  void historyKeepsToItsLimitWithinABlockWhileReadsAndACheckpointGoOn() throws IOException {
    graph = new Graph(new GraphOptions(60_000, 64 << 20), FeatureLevel.ONE);
    apply(put(HUB, "body", BODY));
    byte[] small = CommitCodec.encode(Commit.of(add(HUB, "n", 1L)));
    byte[] refused = CommitCodec.encode(Commit.of(add(HUB, "n", 1L), add(HUB, "body", 1L)));
    Checkpoint checkpoint = graph.checkpoint(false);
    LongSummaryStatistics memory = new LongSummaryStatistics();
    graph.apply(
        0,
        new AbstractList<>() {
          @Override
          public byte[] get(int index) {
            memory.accept(graph.stats().memoryBytes());
            assertThat(Graphs.property(graph.pinNewest(), HUB, "n")).isNull();
            return index % 2 == 0 ? small : refused;
          }

          @Override
          public int size() {
            return 1000;
          }
        });
    assertThat(memory.getMax()).isBetween(64L << 20, 84L << 20);
    assertThat(Graphs.property(graph.pinNewest(), HUB, "n")).isEqualTo(500L);
    assertThat(graph.oldestRevision()).isEqualTo(graph.revision());
    try (Graph backup = Graphs.load(Graphs.bytes(checkpoint), GraphOptions.DEFAULT)) {
      assertThat(Graphs.contents(backup.pinNewest()).vertices().get(HUB)).containsOnlyKeys("body");
    }
  }

  /** Walking the hub for each key would take this test many minutes. */
  @Test
  void aHubIsSearchedByKeyWithoutBeingWalkedEachTime() {
    makeHub();
    List<Change> changes = new ArrayList<>();
    List<Guard> guards = new ArrayList<>();
    for (int i = 0; i < 50_000; i++) {
      guards.add(new Guard.Absent(new EdgePattern(null, "AT", HUB, "k" + i)));
      changes.add(new Change.Link(new EdgeId(truck(i), "AT", HUB, "k" + 2 * i), Update.NONE));
      changes.add(new Change.Unlink(new EdgePattern(null, "AT", HUB, "k" + i)));
    }
    assertThat(graph.apply(0, new Commit(guards, changes))).isInstanceOf(Committed.class);
    assertThat(graph.stats().edges()).isEqualTo(SPOKES + 25_000);
    apply(new Change.Unlink(new EdgePattern(null, "AT", HUB, "")));
    assertThat(graph.stats().edges()).isEqualTo(25_000);
  }

  @Test
  void guardsThatSearchForValuesAreChargedForAllTheEdgesThatMatch() {
    makeHub();
    Guard search =
        new Guard.Exists(new EdgePattern(null, "AT", HUB), Collections.singletonMap("n", null));
    int allowed = Limits.EDGES_COMPARED_IN_COMMIT / SPOKES + 1;
    assertThat(graph.apply(0, new Commit(Collections.nCopies(allowed, search), List.of())))
        .isInstanceOf(Committed.class);
    Commit tooMany = new Commit(Collections.nCopies(50_000, search), List.of());
    long waitMillis = ((Failure) graph.apply(0, tooMany)).retryAfterMillis();
    Failure failure = (Failure) graph.apply(waitMillis, tooMany);
    assertThat(failure.code()).isEqualTo(ErrorCode.TOO_LARGE);
    assertThat(failure.index()).isEqualTo(allowed);
  }

  /** If each comparison read its edge's value, this would decode two terabytes. */
  @Test
  void aSearchForAShortValueReadsNoLongOne() {
    apply(put(HUB));
    for (int i = 0; i <= 20; i++) {
      Update update = Update.setting(i < 20 ? Map.of("p", BODY) : Map.of("p", 1.0, "q", BODY));
      apply(put(truck(i)), new Change.Link(new EdgeId(HUB, "AT", truck(i)), update));
    }
    EdgePattern any = new EdgePattern(HUB, "AT", null);
    List<Guard> guards = new ArrayList<>(List.of(new Guard.Exists(any, Map.of("p", BODY))));
    guards.addAll(Collections.nCopies(50_000, new Guard.Exists(any, Map.of("p", 1L))));
    assertThat(graph.apply(0, new Commit(guards, List.of()))).isInstanceOf(Committed.class);
  }

  @Test
  void aSearchForALongValueIsChargedForItsLength() {
    makeHub();
    Guard search = new Guard.Exists(new EdgePattern(null, "AT", HUB), Map.of("n", BODY));
    Failure failure = (Failure) graph.apply(0, new Commit(List.of(search), List.of()));
    assertThat(failure.code()).isEqualTo(ErrorCode.TOO_LARGE);
  }

  @Test
  void deletesCannotPutTheWholeGraphInHistoryAtOnce() {
    int fit = Limits.REWRITTEN_BYTES_IN_COMMIT / BODY.length() - 1;
    List<Change> deletes = new ArrayList<>();
    for (int i = 0; i < fit + 50; i++) {
      apply(put(truck(i), "body", BODY));
      deletes.add(new Change.Delete(truck(i)));
    }
    Failure atOnce = (Failure) graph.apply(0, new Commit(List.of(), deletes));
    assertThat(List.of(atOnce.code(), atOnce.index())).containsExactly(ErrorCode.TOO_LARGE, fit);

    List<byte[]> entry = deletes.stream().map(it -> CommitCodec.encode(Commit.of(it))).toList();
    List<Outcome> outcomes = graph.apply(0, entry).outcomes();
    assertThat(outcomes.subList(0, 32)).allMatch(Committed.class::isInstance);
    assertThat(outcomes.subList(32, outcomes.size()))
        .allMatch(it -> it instanceof Failure failure && failure.code() == ErrorCode.OVERLOADED);

    apply(deletes.subList(32, 32 + fit).toArray(Change[]::new));
    assertThat(graph.stats().vertices()).isEqualTo(18);
  }

  @Test
  void aDeleteWithTooManyEdgesIsRefusedBeforeItRemovesAny() {
    makeHub();
    apply(link(HUB, "AT", HUB), link(HUB, "AT", truck(1)));
    List<Change> changes = new ArrayList<>(List.of(new Change.Delete(HUB)));
    changes.addAll(Collections.nCopies(Limits.CHANGES_IN_COMMIT - SPOKES - 2, put(truck(1))));
    long history = graph.stats().historyBytes();
    assertThat(graph.apply(0, new Commit(List.of(), changes))).isInstanceOf(Failure.class);
    assertThat(graph.stats().historyBytes()).isEqualTo(history);
    changes.removeLast();
    assertThat(graph.apply(0, new Commit(List.of(), changes))).isInstanceOf(Committed.class);
    assertThat(graph.stats().edges()).isZero();
  }

  @Test
  void visitsToAVertexWithThousandsOfTypesAreBounded() {
    apply(put(HUB), put(truck(1)));
    apply(LongStream.range(0, 3000).mapToObj(i -> link(HUB, "T" + i, HUB)).toArray(Change[]::new));
    List<Change> visits = Collections.nCopies(500_000, add(HUB, "n", 1L));
    Failure failure = (Failure) graph.apply(0, new Commit(List.of(), visits));
    assertThat(failure.code()).isEqualTo(ErrorCode.TOO_LARGE);
    assertThat(failure.index()).isEqualTo(Limits.EDGE_LISTS_PASSED_IN_COMMIT / 5000);
    apply(new Change.Delete(HUB));
    assertThat(graph.stats().edges()).isZero();
  }

  @Test
  void findingLabelsAmongManyPropertiesCountsAsSteps() {
    Map<String, Object> many = new HashMap<>();
    LongStream.range(0, 50_000).forEach(i -> many.put("p" + i, i));
    apply(new Change.Put(HUB, Update.setting(many)), cypher("MATCH (d:Depot) SET d:Open"));
    String tests = "MATCH (d:Depot) SET d.n = size([i IN range(1, %d) WHERE d:Open])";
    apply(cypher(tests.formatted(10)));
    assertThat(graph.apply(60_000, Commit.of(cypher(tests.formatted(1000)))))
        .isInstanceOfSatisfying(
            Failure.class,
            refused -> assertThat(refused.code()).isEqualTo(ErrorCode.TOO_EXPENSIVE));
  }

  @Test
  void aCommitThatCannotUseALongListDoesNotDecodeIt() {
    int length = 3_000_000;
    apply(put(HUB, "list", Collections.nCopies(length, 1000L)), put(HUB, "short", List.of(1L)));
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    for (Commit commit :
        List.of(
            new Commit(List.of(new Guard.Exists(HUB, Map.of("list", List.of(1L)))), List.of()),
            Commit.of(cypher("MATCH (d:Depot) SET d.n = size(d.list)")),
            Commit.of(cypher("MATCH (d:Depot) SET d.n = size(keys(d))")))) {
      // The first run loads classes, and makes room for a copy of the stored bytes.
      assertThat(graph.apply(1000, commit)).isInstanceOf(Failure.class);
      long before = threads.getCurrentThreadAllocatedBytes();
      assertThat(graph.apply(1000, commit)).isInstanceOf(Failure.class);
      assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(8L * length);
    }
    apply(cypher("MATCH (d:Depot) SET d.n = size(d.short)"));
  }

  @Test
  void aCommitThatCannotUseALongTextDoesNotCopyIt() {
    apply(put(HUB, "body", "é".repeat(7_500_000)));
    // A new thread has no room for a copy yet.
    try (var thread = Executors.newSingleThreadExecutor()) {
      assertThat(CompletableFuture.supplyAsync(() -> allocatedToWeigh(HUB), thread).join())
          .isLessThan(1 << 20);
    }
  }

  @Test
  void aThreadCopiesTheLongListsOfAllVerticesToOnePlace() {
    List<String> body = Collections.nCopies(7500, "é".repeat(1000));
    List<VertexId> trucks = List.of(truck(0), truck(1), truck(2), truck(3));
    trucks.forEach(truck -> apply(put(truck, "body", body)));
    long collections;
    long allocated;
    int tries = 0;
    // The collector may take that place, so a pass that it has spoiled is repeated.
    do {
      System.gc();
      collections = collectionsSoFar();
      var _ = allocatedToWeigh(truck(0));
      allocated = trucks.stream().mapToLong(this::allocatedToWeigh).sum();
    } while (collectionsSoFar() != collections && allocated >= 1 << 20 && ++tries < 5);
    assertThat(allocated).isLessThan(1 << 20);
  }

  private static long collectionsSoFar() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .mapToLong(GarbageCollectorMXBean::getCollectionCount)
        .sum();
  }

  /** The heap that it takes to find a vertex's body too long for a commit's first run. */
  private long allocatedToWeigh(VertexId id) {
    var now = (StoreSnapshot) graph.pinNewest();
    int vertex = now.findVertex(Name.of(id.label()), id.id());
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    boolean isTooLong = now.hasMoreElements(now.propertiesOfVertex(vertex), "body", 200_000, 56);
    long allocated = threads.getCurrentThreadAllocatedBytes() - before;
    assertThat(isTooLong).isTrue();
    return allocated;
  }

  @Test
  void aLongListIsReadWholeInLittleMoreThanItsStoredBytes() {
    List<Object> kinds = List.of(1000L, -0.5, true, "é", LocalDate.of(2027, 1, 5), 1L << 60);
    List<Object> list = new ArrayList<>();
    Collections.nCopies(100_000, kinds).forEach(list::addAll);
    List<Object> uneven = new ArrayList<>(list);
    uneven.add("x".repeat(1000));
    apply(put(HUB, "list", list), put(HUB, "uneven", uneven));
    Snapshot now = graph.pinNewest();
    int hub = now.findVertex(Name.of(HUB.label()), HUB.id());
    assertThat(now.vertexProperties(hub)).isEqualTo(Map.of("list", list, "uneven", uneven));

    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    Object read = now.vertexProperty(hub, Name.of("list"));
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(16L * list.size());
    assertThat(read).hasSameHashCodeAs(list);
  }

  private static Change cypher(String statement) {
    return new Change.Cypher(new Member(statement));
  }

  private void makeHub() {
    List<Change> changes = new ArrayList<>(List.of(put(HUB)));
    for (int id = 0; id < SPOKES; id++) {
      changes.addAll(List.of(put(truck(id)), link(truck(id), "AT", HUB)));
    }
    graph.apply(0, new Commit(List.of(), changes));
  }

  private long historyCostOf(Change change) {
    long before = graph.stats().historyBytes();
    apply(change);
    return graph.stats().historyBytes() - before;
  }

  private void apply(Change... changes) {
    assertThat(graph.apply(0, Commit.of(changes))).isInstanceOf(Committed.class);
  }
}
