package dev.abreast.live;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.live.terms.LiveOptions;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Member;
import dev.abreast.protocol.Response;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The old results that groups keep while they wait for a slow member have a bound. */
final class SlowMembersTest {
  private static final int GROUPS = 100;
  private static final int TEXT_BYTES = 100_000;
  private static final long MEMORY_BYTES = 4 << 20;
  private static final Member BOARD = new Member("MATCH (b:Board {id: 0}) RETURN b.text");
  private static final Member NOTES = new Member("MATCH (n:Note) RETURN n.id, n.n, n.text");

  @Test
  void groupsThatWaitAtManyRevisionsAreEndedOnceTheirOldResultsHaveNoRoom() {
    List<Boolean> lived = play(i -> board(i + 1));

    assertThat(lived.getFirst()).isTrue();
    assertThat(lived.stream().filter(each -> each).count())
        .isBetween(MEMORY_BYTES / 4 / TEXT_BYTES, MEMORY_BYTES / TEXT_BYTES);
  }

  @Test
  void groupsThatKeepTheSameOldResultAllGoOn() {
    assertThat(play(i -> board(i == GROUPS - 1 ? 1 : 0))).containsOnly(true);
  }

  @Test
  void longRowsThatLieBesideAChangedOneAreCountedOnce() {
    assertThat(play("{'put':['Note',0],'set':{'n':%d}}"::formatted)).containsOnly(true);
  }

  /** Says which groups are there in the end. */
  private static List<Boolean> play(IntFunction<String> change) {
    var pacing = new LiveOptions.Pacing(1 << 14, 1 << 24, 5_000, 16, 1 << 18);
    try (var node = new TestNode(new LiveOptions(1000, MEMORY_BYTES, 1 << 20, 1 << 27, pacing))) {
      node.commit(board(0));
      for (int i = 0; i < 30; i++) {
        node.commit("{'put':['Note',%d],'set':{'text':'%s'}}".formatted(i, "x".repeat(4000)));
      }
      List<Screen> screens = IntStream.range(0, GROUPS).mapToObj(i -> watch(node, i)).toList();
      node.workers.isQuick = true;
      node.slowLane.paused = true;
      for (int i = 0; i < GROUPS; i++) {
        node.commit("{'put':['Knob',%d],'set':{'n':150}}".formatted(i));
        node.commit(change.apply(i));
        node.pass(200);
      }
      node.slowLane.paused = false;
      node.pass(200);

      for (Screen screen : screens) {
        if (screen.isWatching(1)) {
          node.history.checkUnchangedAt(node.revision(), screen.state(1));
        } else {
          assertThat(((Response.Refused) screen.read().getLast()).failure().code())
              .isEqualTo(ErrorCode.OVERLOADED);
        }
      }
      return screens.stream().map(screen -> screen.isWatching(1)).toList();
    }
  }

  private static Screen watch(TestNode node, long knob) {
    String slow =
        "MATCH (k:Knob {id: $knob}) UNWIND range(1, k.n) AS a UNWIND range(1, k.n) AS b"
            + " RETURN sum(a + b)";
    Screen screen = node.connect();
    screen.subscribe(
        1, Map.of("board", BOARD, "notes", NOTES, "slow", new Member(slow, Map.of("knob", knob))));
    node.settle();
    return screen;
  }

  private static String board(int version) {
    return "{'put':['Board',0],'set':{'text':'%d%s'}}".formatted(version, "x".repeat(TEXT_BYTES));
  }
}
