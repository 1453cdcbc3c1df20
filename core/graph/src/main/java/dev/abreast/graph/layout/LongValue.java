package dev.abreast.graph.layout;

import static java.util.stream.Collectors.toSet;

import dev.abreast.graph.Keys;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.memory.KeyedHash;
import dev.abreast.graph.version.Cells;
import dev.abreast.model.TextRanks;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Stands for a long text or list, with all that indexes and constraints ask of it. So a commit that
 * leaves the value alone need not read it. Only the writer uses one, and only until its next write.
 */
public final class LongValue {
  private final Cells parts;
  private final int cell;
  private final long keyedHash;
  private final boolean equalsItself;
  private final Object sample;
  private @Nullable String shown;

  /** Values that have been found equal come to share this number. */
  private long kin;

  LongValue(Cells parts, int cell, long serial) {
    this.parts = parts;
    this.cell = cell;
    kin = serial;
    Object whole = whole();
    keyedHash = Keys.hashOfValue(whole, KeyedHash.KEY);
    equalsItself = Values.equal(whole, whole);
    sample = shorten(whole);
  }

  /** How many bytes it takes in the graph. */
  public int length() {
    return parts.lengthOf(cell);
  }

  /** As {@link Keys#hashOfValue(Object, long)}. */
  public long hash(long seed) {
    return seed == KeyedHash.KEY ? keyedHash : Keys.hashOfValue(whole(), seed);
  }

  /** Any other value itself. For a long one, a short one with the same types and the same rank. */
  public static @Nullable Object sampleOf(@Nullable Object value) {
    return value instanceof LongValue known ? known.sample : value;
  }

  /** How a message shows it, which is worked out once. */
  public String shown(Function<Object, String> show) {
    if (shown == null) {
      shown = show.apply(whole());
    }
    return shown;
  }

  /** As {@link Values#equal}. */
  boolean isEqualTo(@Nullable Object other) {
    if (!(other instanceof LongValue that)) {
      return keyedHash == Keys.hashOfValue(other, KeyedHash.KEY) && Values.equal(whole(), other);
    }
    if (kin != that.kin && keyedHash == that.keyedHash && Values.equal(whole(), that.whole())) {
      kin = Math.min(kin, that.kin);
      that.kin = kin;
    }
    return kin == that.kin && equalsItself;
  }

  /** Any other value itself. A long one is read. */
  public static @Nullable Object wholeOf(@Nullable Object value) {
    return value instanceof LongValue known ? known.whole() : value;
  }

  private Object whole() {
    Bytes in = parts.read(cell, Cells.NEWEST, new Bytes()).seek(0);
    return Values.read(in.readVarint() & Values.TAG_MASK, in);
  }

  private static Object shorten(Object value) {
    if (value instanceof List<?> list) {
      Map<Object, Object> byType = new HashMap<>();
      list.forEach(element -> byType.computeIfAbsent(typeOf(element), _ -> shorten(element)));
      return List.copyOf(byType.values());
    }
    return value instanceof String text
        ? text.substring(0, Math.min(text.length(), TextRanks.MOST_CHARS))
        : value;
  }

  private static Object typeOf(Object value) {
    return value instanceof List<?> list
        ? list.stream().map(LongValue::typeOf).collect(toSet())
        : value.getClass();
  }
}
