package dev.abreast.replication.voter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.Stamp;
import dev.abreast.graph.Turn;
import dev.abreast.model.Commit;
import java.util.List;
import org.junit.jupiter.api.Test;

class EntryTest {
  private static final long GIB = 1 << 30;

  @Test
  void aLimitWithNoHeapTellsADevelopmentBuild() {
    assertThat(isUnreleased(FeatureLevel.TWO, GIB, Stamp.NO_LIMIT)).isTrue();
    assertThat(isUnreleased(FeatureLevel.TWO, GIB, GIB)).isFalse();
    assertThat(isUnreleased(FeatureLevel.TWO, Stamp.NO_LIMIT, Stamp.NO_LIMIT)).isFalse();
    assertThat(isUnreleased(FeatureLevel.ONE, Stamp.NO_LIMIT, Stamp.NO_LIMIT)).isFalse();
  }

  @Test
  void theLeadersOwnCopyHasTheTurnThatOthersDecode() {
    for (FeatureLevel level : FeatureLevel.values()) {
      var entry = new Entry(new Stamp(level, 1, 1, GIB, GIB), new Turn(5, 9), List.of());
      assertThat(Entry.decode(entry.encode()).turn()).isEqualTo(entry.turn());
    }
  }

  private static boolean isUnreleased(FeatureLevel level, long limitBytes, long heapBytes) {
    byte[] commit = CommitCodec.encode(new Commit(List.of(), List.of()));

    var entry =
        new Entry(new Stamp(level, 1, 1, limitBytes, heapBytes), Turn.NONE, List.of(commit));
    return Entry.decode(entry.encode()).isUnreleased();
  }
}
