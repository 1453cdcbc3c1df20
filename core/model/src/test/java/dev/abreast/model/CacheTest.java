package dev.abreast.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CacheTest {
  private final Cache<String, Integer> cache = new Cache<>(1000);

  @Test
  void keysThatNeverComeBackHoldAQuarterOfTheRoomAtAllTimes() {
    for (int i = 0; i < 500; i++) {
      use("once", i);
      use("once", i);
      assertThat(held("once", i + 1)).isEqualTo(Math.min(i + 1, 25));
    }
  }

  @Test
  void allCachesAreEmptiedTogether() {
    useAll("once", 10);

    Cache.clearAll();

    assertThat(held("once", 10)).isZero();
  }

  @Test
  void keysThatComeBackOutlastAFloodOfOthers() {
    useAll("often", 70);
    useAll("once", 100);
    useAll("often", 70);

    useAll("flood", 10_000);

    assertThat(held("often", 70)).isEqualTo(70);
  }

  @Test
  void aKeyInUseStaysWhileTooManyOthersComeBack() {
    use("hot", 0);
    useAll("once", 100);
    use("hot", 0);

    for (int i = 0; i < 1000; i++) {
      use("cold", i % 200);
      assertThat(cache.get("hot0")).isEqualTo(0);
    }

    assertThat(held("cold", 200)).isBetween(70L, 99L);
  }

  @Test
  void theNewestStaysHoweverHeavy() {
    cache.put("heavy", 1, 5000);
    cache.put("heavy", 2, 5000);
    assertThat(cache.get("heavy")).isEqualTo(2);

    use("light", 0);

    assertThat(cache.get("heavy")).isNull();
  }

  @Test
  void clearingFreesAllOfTheRoom() {
    useAll("old", 25);
    cache.clear();
    useAll("new", 25);

    assertThat(held("old", 25)).isZero();
    assertThat(held("new", 25)).isEqualTo(25);
  }

  private void use(String kind, int number) {
    if (cache.get(kind + number) == null) {
      cache.put(kind + number, number, 10);
    }
  }

  private void useAll(String kind, int count) {
    IntStream.range(0, count).forEach(number -> use(kind, number));
  }

  private long held(String kind, int count) {
    return IntStream.range(0, count).filter(number -> cache.get(kind + number) != null).count();
  }
}
