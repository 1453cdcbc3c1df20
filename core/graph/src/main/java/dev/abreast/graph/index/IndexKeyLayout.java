package dev.abreast.graph.index;

import dev.abreast.graph.Interval;
import dev.abreast.graph.Keys;
import dev.abreast.graph.Terms;
import dev.abreast.graph.layout.Values;
import dev.abreast.graph.memory.Hashes;
import dev.abreast.graph.memory.KeyedHash;
import dev.abreast.graph.memory.Scale;
import dev.abreast.model.Ranks;
import dev.abreast.model.TextRanks;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How an index makes a vertex's key of the values of its fields. */
public sealed interface IndexKeyLayout
    permits IndexKeyLayout.ByHash, IndexKeyLayout.InOrder, ZOrder {
  /** Fills in an entry, or returns false if the index leaves such a vertex out. */
  boolean file(@Nullable Object first, @Nullable Object second, int vertex, IndexEntry out);

  /**
   * Four bytes of a hash, so a reader checks what it finds. No budget counts the vertices that it
   * passes over, so the hash is keyed, and NaN, which equals nothing, is left out.
   */
  record ByHash() implements IndexKeyLayout {
    private static final int SHRUNK_BITS = 3;

    @Override
    public boolean file(@Nullable Object value, @Nullable Object none, int vertex, IndexEntry out) {
      long hash = Hashes.combine(KeyedHash.KEY, Keys.hashOfValue(value, KeyedHash.KEY));
      out.start(Scale.hash(hash, SHRUNK_BITS), Integer.BYTES).finish(vertex);
      return value != null && Values.equal(value, value);
    }
  }

  /**
   * A value's rank. That of a string ends in its first bytes, and the key goes on with more. In an
   * index of groups, a hash of the group's values comes before it.
   */
  record InOrder() implements IndexKeyLayout {
    private static final int ABOVE_ALL_TEXT = 0xFF;

    @Override
    public boolean file(@Nullable Object value, @Nullable Object none, int vertex, IndexEntry out) {
      start(
              Terms.ODD.equals(value) ? Ranks.NULL : Ranks.of(value),
              value instanceof String text ? text : null,
              out)
          .finish(vertex);
      return true;
    }

    /** Fills in the entry of a number on an axis other than that of ranks. */
    static void fileAt(long number, int vertex, IndexEntry out) {
      start(number, null, out).finish(vertex);
    }

    /** Moves an entry that is in no group into the one with these values, if there are any. */
    static void group(List<? extends @Nullable Object> values, IndexEntry entry) {
      if (!values.isEmpty()) {
        entry.prefix(Scale.hash(Keys.hashOfGroup(values), ByHash.SHRUNK_BITS), Integer.BYTES);
      }
    }

    static IndexEntry first(Interval interval, IndexEntry out) {
      return start(interval.low(), interval.first(), out).finish(0);
    }

    static IndexEntry last(Interval interval, IndexEntry out) {
      start(interval.high(), interval.last(), out).key.writeByte(ABOVE_ALL_TEXT);
      return out.finish(0);
    }

    private static IndexEntry start(long rank, @Nullable String text, IndexEntry out) {
      if (text == null) {
        return out.start(rank ^ Long.MIN_VALUE, Long.BYTES);
      }
      out.start(Ranks.of("") ^ Long.MIN_VALUE, 1);
      for (int i = 0; i < Math.min(text.length(), TextRanks.MOST_CHARS); i++) {
        int code = TextRanks.code(text.charAt(i));
        for (int left = TextRanks.bytesOf(code) - 1; left >= 0; left--) {
          out.key.writeByte(code >> (left * Byte.SIZE));
        }
      }
      return out;
    }
  }
}
