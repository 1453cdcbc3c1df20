package dev.abreast.live;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.live.terms.LiveOptions;
import dev.abreast.model.Member;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** On a full node, long advances of large results take turns. Brief ones don't wait for them. */
final class FullNodeDelayTest {
  private static final long MEMORY_BYTES = 16 << 20;

  @Test
  void aCheapGroupPassesCostlyOnes() {
    checkPassing(LiveOptions.Pacing.DEFAULT, 200, 200, true);
  }

  @Test
  void soItDoesAtItsFirstChange() {
    checkPassing(LiveOptions.Pacing.DEFAULT, 200, 200, false);
  }

  @Test
  void soItDoesIfAFewRowsOfALargeResultChange() {
    checkPassing(new LiveOptions.Pacing(1, 4_000, 500, 16, 1 << 18), 4000, 2, true);
  }

  private static void checkPassing(
      LiveOptions.Pacing pacing, int rows, int changedRows, boolean hasChanged) {
    var options = new LiveOptions(1000, MEMORY_BYTES, 4 << 20, 200_000_000, pacing);
    try (var node = new TestNode(options)) {
      node.commit(texts("Load", rows, 200));
      node.commit(texts("Doc", 600, 1000));
      node.commit(texts("Other", 10, 10_000));
      node.commit("{'put':['Rate',1],'set':{'n':1}}");
      Screen cheap = watch(node, "MATCH (l:Load) WHERE l.id <> $k RETURN l.text", 1);
      String sum = "reduce(s = d.id, x IN range(1, 1000) | s + x * r.n) + $k";
      List<Screen> costly =
          IntStream.range(0, 6)
              .mapToObj(
                  k -> watch(node, "MATCH (r:Rate {id: 1}), (d:Doc) RETURN d.text, " + sum, k))
              .toList();
      int fillers = 1;
      while (watch(node, "MATCH (o:Other) WHERE o.id <> $k RETURN o.text", fillers).isWatching(1)) {
        fillers++;
      }
      if (hasChanged) {
        node.commit(texts("Load", changedRows, 201));
      }

      node.apply("{'put':['Rate',1],'set':{'n':2}}");
      long rated = node.revision();
      node.threads.run((int) (40 * LiveOptions.Pacing.DEFAULT.sliceWork() / pacing.sliceWork()));
      node.apply(texts("Load", changedRows, 202));
      runUntil(node, () -> caughtUp(List.of(cheap), node.revision()) == 1);

      assertThat(caughtUp(costly, rated)).isZero();
      node.settle();
      assertThat(caughtUp(costly, rated)).isEqualTo(costly.size());
    }
  }

  private static void runUntil(TestNode node, BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      assertThat(node.threads.step()).isTrue();
    }
  }

  private static long caughtUp(List<Screen> screens, long revision) {
    return screens.stream().filter(screen -> screen.state(1).revision() >= revision).count();
  }

  private static Screen watch(TestNode node, String query, long k) {
    Screen screen = node.connect();
    screen.subscribe(1, Map.of("m", new Member(query, Map.of("k", -1 - k))));
    node.settle();
    return screen;
  }

  private static String[] texts(String label, int count, int length) {
    return IntStream.range(0, count)
        .mapToObj(
            i -> "{'put':['%s',%d],'set':{'text':'%<d%s'}}".formatted(label, i, "x".repeat(length)))
        .toArray(String[]::new);
  }
}
