package dev.abreast.live;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.CommitCodec;
import dev.abreast.live.budget.Room;
import dev.abreast.live.console.Console;
import dev.abreast.live.console.Outlet;
import dev.abreast.live.terms.Caller;
import dev.abreast.live.terms.LiveOptions;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Definition;
import dev.abreast.model.Member;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.Response;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One console's subject that takes all it can of what a node has for everyone. */
final class SharesTest {
  private static final Member SMALL = Member.named("echo", Map.of("text", ""));
  private static final Member SLOW = Member.named("slow");
  private static final Member LONG = Member.named("echo", Map.of("text", "x".repeat(2000)));

  @Test
  void itLeavesGroupsForOthersAndGetsItsShareBackAsItsOwnEnd() {
    try (var node = defined(TestNode.OPTIONS.withMaxGroups(90))) {
      var ann = new Page(node, true);
      assertThat(ann.open(100, SMALL)).isBetween(60, 61);
      assertThat(new Page(node, true).open(10, SMALL)).isEqualTo(10);

      for (long id = 0; id < 30; id++) {
        ann.console.handle(new Request.Unsubscribe(id));
      }
      assertThat(ann.open(20, SMALL)).isEqualTo(20);
    }
  }

  @Test
  void itLeavesMemoryForOthersRequests() {
    try (var node = defined(LiveOptions.forHeap(16 << 20))) {
      var ann = new Page(node, true);
      int served = ann.open(1000, LONG);
      assertThat(served).isBetween(200, 999);
      assertThat(new Page(node, true).open(20, LONG)).isEqualTo(20);

      ann.console.close();
      assertThat(ann.console.account.groupBytes).hasValue(0);
      assertThat(ann.console.account.groups).hasValue(0);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itsOwnSlowGroupsKeepNobodyElseOut(boolean isConsole) {
    try (var node = defined(TestNode.OPTIONS)) {
      var ann = new Page(node, isConsole);
      assertThat(ann.open(300, SLOW)).isEqualTo(300);
      fallBehind(node);

      assertThat(new Page(node, true).isTurnedAway()).isFalse();
      assertThat(ann.isTurnedAway()).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 9})
  void theSlowGroupsOfAFewClientsLeaveSomeRoomForOthers(int clients) {
    try (var node = defined(TestNode.OPTIONS)) {
      List<Page> late = Stream.generate(() -> new Page(node, false)).limit(clients).toList();
      late.forEach(page -> page.open(60, SLOW));
      fallBehind(node);

      assertThat(late).allMatch(Page::isTurnedAway);
      List<Page> others = Stream.generate(() -> new Page(node, true)).limit(101).toList();
      assertThat(others.subList(0, 100)).noneMatch(Page::isTurnedAway);
      assertThat(others.getLast().isTurnedAway()).isTrue();
    }
  }

  @Test
  void aBusyNodeEndsTheLateGroupsOfAFewClientsAndNotTheNewerOnesOfOthers() {
    try (var node = defined(TestNode.OPTIONS)) {
      List<Page> late = Stream.generate(() -> new Page(node, false)).limit(3).toList();
      for (int i = 0; i < 180; i++) {
        late.get(i % late.size()).open(1, slowSum(i));
      }
      var other = new Page(node, false);
      assertThat(other.open(20, SMALL)).isEqualTo(20);
      fallBehind(node);

      workHard(node);

      assertThat(other.console.account.groups).hasValue(20);
      assertThat(node.engine.stats().groups()).isLessThan(180);
    }
  }

  @Test
  void theSlowGroupsOfManySubjectsStillCloseTheNode() {
    try (var node = defined(TestNode.OPTIONS)) {
      for (int subject = 0; subject < 10; subject++) {
        new Page(node, true).open(30, SLOW);
      }
      fallBehind(node);

      assertThat(new Page(node, true).isTurnedAway()).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBusyNodeEndsLateGroupsUnlessAllWaitForTheSameView(boolean isShared) {
    try (var node = defined(TestNode.OPTIONS)) {
      for (long subject = 0; subject < 150; subject++) {
        new Page(node, false).open(1, slowSum(isShared ? 0 : subject));
      }
      fallBehind(node);

      workHard(node);

      assertThat(node.engine.stats().groups() == 150).isEqualTo(isShared);
    }
  }

  private static Member slowSum(long variant) {
    return new Member(
        "MATCH (h:Hub) UNWIND range(h.id, $last) AS i RETURN sum(i)",
        Map.of("last", 20_000 + variant));
  }

  private static void workHard(TestNode node) {
    for (int tick = 0; tick < 200; tick++) {
      node.engine.onTimer(new Room.Effort(0.5, false));
      node.settle();
    }
  }

  private static void fallBehind(TestNode node) {
    node.workers.paused = true;
    node.slowLane.paused = true;
    byte[] change =
        CommitCodec.encode(Commit.of(new Change.Put(new VertexId("Hub", 1), Update.NONE)));
    node.engine.context.graph.apply(TestNode.START_MILLIS, List.of(change));
    node.engine.onRevision();
    node.settle();
    node.pass(4600);
  }

  @Test
  void aBackEndMayHaveEveryGroup() {
    try (var node = defined(TestNode.OPTIONS.withMaxGroups(90))) {
      assertThat(new Page(node, false).open(100, SMALL)).isEqualTo(90);
    }
  }

  @Test
  void aSharedViewOutlastsTheGreedOfItsFirstUser() {
    long limit = 32 << 20;
    var options = new LiveOptions(9999, limit, limit, 1 << 20, TestNode.OPTIONS.pacing());
    try (var node = new TestNode(options)) {
      var board = Map.of("m", new Member("MATCH (n:Notice) RETURN n.text"));
      Screen ann = node.connect();
      Screen bob = node.connect();
      ann.subscribe(0, board);
      node.settle();
      bob.subscribe(0, board);
      for (long id = 1; id < 2800; id++) {
        var member = new Member("MATCH (n:Note) RETURN n.text + $n", Map.of("n", "" + id));
        ann.subscribe(id, Map.of("m", member));
      }
      node.settle();

      for (int i = 0; i < 10; i++) {
        String put = "{'put':['%s',%d],'set':{'text':'%s'}}";
        node.commit(put.formatted("Note", i, ("" + i).repeat(1000)));
        node.commit(put.formatted("Notice", i, ("" + i).repeat(20_000)));
        node.commit(put.formatted("Notice", 100 + i, ("" + i).repeat(2000)));
      }

      assertThat(ann.read()).hasAtLeastOneElementOfType(Response.Refused.class);
      assertThat(bob.read()).doesNotHaveAnyElementsOfTypes(Response.Refused.class);
      assertThat(bob.rows(0, "m")).hasSize(20);
    }
  }

  private static TestNode defined(LiveOptions options) {
    var node = new TestNode(options);
    var echo = new Definition.Query(new Member("RETURN size($text)"), true);
    var slow =
        new Definition.Query(
            new Member("MATCH (h:Hub) UNWIND range(h.id, 20000) AS i RETURN sum(i)"), true);
    node.engine.context.graph.apply(
        TestNode.START_MILLIS,
        List.of(CommitCodec.defining(Map.of("echo", echo, "slow", slow.marked()), false)));
    node.engine.onRevision();
    return node;
  }

  /** A connection with a subject of its own, which counts its snapshots. */
  private static final class Page implements Outlet {
    final Console console;
    private final TestNode node;
    private long nextId;
    private int snapshots;
    private String last = "";

    Page(TestNode node, boolean isConsole) {
      this.node = node;
      console = node.engine.lane(Runnable::run).open(this);
      console.setCaller(new Caller(Map.of(), isConsole));
    }

    /** How many of them are served. */
    int open(int groups, Member member) {
      snapshots = 0;
      for (int i = 0; i < groups; i++) {
        console.handle(new Request.Subscribe(nextId++, Map.of("m", member)));
      }
      node.settle();
      return snapshots;
    }

    boolean isTurnedAway() {
      last = "";
      console.handle(new Request.Subscribe(nextId++, Map.of("m", SMALL)));
      return last.contains("cannot keep");
    }

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public void send(byte[] bytes, int offset, int length) {
      last = new String(bytes, offset, length, StandardCharsets.UTF_8);
      snapshots += last.contains("\"snapshot\"") ? 1 : 0;
    }

    @Override
    public void flush() {}
  }
}
