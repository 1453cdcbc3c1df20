package dev.abreast.graph.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HashIndexTest {
  private static final int HASH = 12_345;

  private final HashIndex index = new HashIndex(new Memory(), 0);

  /** An index that expects too few gets them all too, and can grow further. */
  @ParameterizedTest
  @ValueSource(ints = {0, 50_000, 53_247})
  void threadsFillAnIndexTogether(int expected) {
    int count = 53_247;
    var filled = new HashIndex(new Memory(), expected);
    HashIndex.Filling filling = filled.startFilling();
    IntStream.rangeClosed(1, count).parallel().forEach(i -> filling.add(hashOf(i), i));
    filling.count(0, filling.pages());
    filling.finish();
    IntStream.rangeClosed(count + 1, 2 * count).forEach(i -> filled.add(hashOf(i), i));

    for (int i = 1; i <= 2 * count; i++) {
      int value = i;
      assertThat(filled.find(hashOf(i), found -> found == value)).isEqualTo(i);
      filled.remove(hashOf(i), i);
      assertThat(filled.find(hashOf(i), found -> found == value)).isZero();
    }
  }

  private static int hashOf(int value) {
    return (int) Hashes.combine(0, value);
  }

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
