package dev.abreast.live;

import static dev.abreast.live.Freight.fuelOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.live.budget.Account;
import dev.abreast.live.terms.LiveOptions;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Member;
import dev.abreast.protocol.Response;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The rules that save a node's memory must not hit those that they are not meant for. */
final class TightRoomTest {
  private static final long LIMIT = 32 << 20;

  private final LiveOptions options =
      new LiveOptions(9999, LIMIT, LIMIT, 1 << 20, TestNode.OPTIONS.pacing());

  @Test
  void largePushesGetThroughInTurnThoughTheSocketFillsWhileTheyAreEncoded() {
    try (var node = new TestNode(options)) {
      node.commit("{'put':['Note',1],'set':{'text':'%s'}}".formatted("x".repeat(200)));
      String query = "MATCH (n:Note) UNWIND range(1, 12000) AS i RETURN i, n.text, ";
      Screen slow = node.connect();
      slow.setWritable(false);
      // Neither group fits the cache of encoded results.
      slow.subscribe(1, Map.of("a", new Member(query + 1), "b", new Member(query + 2)));
      slow.subscribe(2, Map.of("a", new Member(query + 3), "b", new Member(query + 4)));
      node.settle();
      var memory = node.engine.context.memory;
      memory.charge(0, LIMIT - memory.bytes());
      slow.read();

      for (long pushes : new long[] {0, 1, 1}) {
        node.slowLane.paused = true;
        slow.setWritable(true);
        node.settle();
        slow.setWritable(false);
        node.slowLane.paused = false;
        node.pass(2000);

        assertThat(slow.read().stream().filter(Response.Snapshot.class::isInstance).count())
            .isEqualTo(pushes);
      }
    }
  }

  @Test
  void aSharedViewOutlastsAFirstUserThatTurnsGreedyWhileItAdvances() {
    try (var node = new TestNode(options)) {
      var board = Map.of("m", new Member("MATCH (n:Notice) UNWIND range(1, 20000) AS i RETURN i"));
      var annsAccount = new Account();
      Screen ann = node.connect();
      Screen bob = node.connect();
      ann.chargeTo(annsAccount);
      ann.subscribe(0, board);
      node.settle();
      bob.subscribe(0, board);
      node.settle();

      node.workers.paused = true;
      node.slowLane.paused = true;
      node.commit("{'put':['Notice',1]}");
      node.engine.context.memory.charge(annsAccount, 0, LIMIT / 8 * 7);
      node.workers.paused = false;
      node.slowLane.paused = false;
      node.settle();

      assertThat(bob.read()).doesNotHaveAnyElementsOfTypes(Response.Refused.class);
      assertThat(bob.rows(0, "m")).hasSize(20_000);
    }
  }

  @Test
  void guardsAreStillRefusedByANodeThatIsCutOff() {
    try (var node = new TestNode(options)) {
      node.cluster.silenceMillis = 5000;
      Screen guards = node.connect();
      guards.chargeTo(Account.forGuards());

      guards.subscribe(1, Map.of("m", fuelOf(1)));
      node.settle();

      assertThat(guards.readOnly(Response.Refused.class).failure().code())
          .isEqualTo(ErrorCode.UNAVAILABLE);
    }
  }
}
