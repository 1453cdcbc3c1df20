package dev.abreast.live.push;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.live.budget.WorkMemory;
import org.junit.jupiter.api.Test;

class EncodedCacheTest {
  @Test
  void theOldestJsonGoesWhenTheCacheIsFullOrTimePasses() {
    var cache = new EncodedCache(25_000, new WorkMemory(1 << 20, () -> 0));
    var first = cache.keep(new byte[10_000]);
    var second = cache.keep(new byte[10_000]);
    var third = cache.keep(new byte[10_000]);
    assertThat(first.json()).isNull();
    assertThat(second.json()).isNotNull();
    assertThat(cache.bytes()).isBetween(20_000L, 25_000L);

    cache.expire(60_000);
    assertThat(third.json()).isNull();
    assertThat(cache.bytes()).isZero();
  }
}
