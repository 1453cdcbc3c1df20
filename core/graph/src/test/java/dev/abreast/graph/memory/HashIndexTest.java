package dev.abreast.graph.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class HashIndexTest {
  private static final int HASH = 12_345;

  private final HashIndex index = new HashIndex(new Memory(), 0);

  /** Real threads hit this too rarely, so the writer runs inside the reader's search. */
  @Test
  void aSearchFindsItsValueThoughItsPageIsRebuiltAndReusedMeanwhile() {
    index.add(HASH, 1);
    index.add(HASH, 2);
    AtomicBoolean hasGrown = new AtomicBoolean();
    int found =
        index.find(
            HASH,
            value -> {
              for (int i = 3; !hasGrown.get() && i < 100_000; i++) {
                index.add((int) Hashes.combine(0, i), i);
              }
              hasGrown.set(true);
              return value == 2;
            });
    assertThat(found).isEqualTo(2);
  }
}
