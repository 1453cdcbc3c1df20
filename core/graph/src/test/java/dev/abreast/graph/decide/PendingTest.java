package dev.abreast.graph.decide;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.Graph;
import dev.abreast.graph.Stamp;
import dev.abreast.graph.Turn;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class PendingTest {
  private static final long FIRST = 1000;

  @AutoClose private final Graph graph = new Graph();
  private final Pending pending = new Pending(graph, turn(FIRST));

  @Test
  void theOverlayLetsGoOfLongValuesOnceTheyHaveApplied() {
    List<WeakReference<Object>> values = new ArrayList<>();
    Update update = Update.setting(Map.of("text", "x".repeat(50_000)));
    Stamp stamp = new Stamp(FeatureLevel.NEWEST, 0, 0, Stamp.NO_LIMIT);
    for (long number = FIRST; number < FIRST + 100; number++) {
      var page = new VertexId("Page", number);
      byte[] commit = CommitCodec.encode(Commit.of(new Change.Put(page, update)));
      pending.add(commit, null, 0);
      values.add(overlaidText(page));
      graph.apply(stamp, turn(number), List.of(commit), () -> {});
      pending.trim(false);
    }
    System.gc();

    assertThat(values).filteredOn(value -> !value.refersTo(null)).hasSizeLessThan(10);
  }

  private Turn turn(long number) {
    return new Turn(graph.standing().position(), number);
  }

  private WeakReference<Object> overlaidText(VertexId page) {
    Source data = requireNonNull(pending.overlaid()).data();
    return new WeakReference<>(
        requireNonNull(data.property(requireNonNull(data.find(page)), "text")));
  }
}
