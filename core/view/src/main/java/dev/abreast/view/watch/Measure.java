package dev.abreast.view.watch;

import dev.abreast.graph.Keys;
import dev.abreast.model.Ranks;
import org.jspecify.annotations.Nullable;

/** One value of an element as a number, by which an index can find it. */
public record Measure(Load load, Kind kind) {
  /** The {@link Kind#NUMBER} of a value that no span may rule out. */
  public static final long ODD = Long.MIN_VALUE;

  /** Arithmetic on numbers below this neither overflows nor rounds by a whole unit. */
  public static final double TAME = 0x1p52;

  /** How a value becomes a number. */
  public enum Kind {
    /** By {@link Ranks}, for comparisons. */
    RANK,
    /** Equal for values that are equal in Cypher. */
    HASH,
    /** As a rank for a {@linkplain #TAME tame} number, and else {@link #ODD}. */
    NUMBER
  }

  public long of(@Nullable Object value) {
    return switch (kind) {
      case RANK -> Ranks.of(value);
      case HASH -> value == null ? Ranks.NULL : Keys.hashOfValue(value);
      case NUMBER ->
          value instanceof Number number && Math.abs(number.doubleValue()) < TAME
              ? Ranks.of(value)
              : ODD;
    };
  }

  public boolean isOdd(long measured) {
    return measured == ODD && kind == Kind.NUMBER;
  }
}
