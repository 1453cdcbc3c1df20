package dev.abreast.view.row;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Hashes rows that aren't packed. {@link Long#hashCode} is the same for all {@code n << 32 | n}.
 */
final class RowHashes {
  private RowHashes() {}

  static int of(@Nullable Object[] values) {
    long hash = 0;
    for (Object value : values) {
      hash = with(hash, value);
    }
    return (int) hash;
  }

  private static long with(long hash, @Nullable Object value) {
    if (value instanceof Long integer) {
      return HashCommon.mix(hash + integer + 1);
    }
    if (!(value instanceof List<?> list)) {
      return HashCommon.mix(hash + Objects.hashCode(value) + 1);
    }
    long sum = hash;
    for (Object element : list) {
      sum = with(sum, element);
    }
    return sum;
  }
}
