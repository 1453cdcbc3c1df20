package dev.abreast.view.hub;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.memory.Scale;
import dev.abreast.view.eval.Registers;
import dev.abreast.view.eval.Tag;
import dev.abreast.view.watch.Load;
import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * One property of a {@link Hub}'s edges, by position, as far as any view has read it. It keeps
 * numbers, and short texts while those are few. Any thread may use it: all that read one position
 * find the same value.
 */
final class EdgeValues {
  static final int EDGE_BYTES = 1 + Long.BYTES;

  private static final int TEXTS = Scale.of(1024, 2);
  private static final int MOST_CHARS = 40;
  private static final int PROBES = 8;
  private static final VarHandle BYTES = MethodHandles.arrayElementVarHandle(byte[].class);

  final Load load;

  /** Each is a tag plus 1, or 0 until its bits are written. Those of a text are its index. */
  private final byte[] tags;

  private final long[] bits;
  private final AtomicReferenceArray<@Nullable String> texts = new AtomicReferenceArray<>(TEXTS);

  EdgeValues(Load load, int edges) {
    this.load = load;
    tags = new byte[edges];
    bits = new long[edges];
  }

  boolean has(int position) {
    return (byte) BYTES.getAcquire(tags, position) != 0;
  }

  /** Puts a value that it {@linkplain #has has} into a slot. */
  void read(int position, Registers row, int slot) {
    byte tag = (byte) (tags[position] - 1);
    if (tag == Tag.OBJECT) {
      row.setObject(slot, requireNonNull(texts.get((int) bits[position])));
    } else {
      row.setBits(slot, tag, bits[position]);
    }
  }

  /** Keeps the value in a slot, if it can. */
  void offer(int position, Registers row, int slot) {
    boolean isObject = row.tag(slot) == Tag.OBJECT;
    long own = isObject ? indexOf(row.object(slot)) : row.bits(slot);
    if (!isObject || own >= 0) {
      bits[position] = own;
      BYTES.setRelease(tags, position, (byte) (row.tag(slot) + 1));
    }
  }

  /** Negative unless the value is a text for which there is room. */
  private int indexOf(Object value) {
    for (int probe = 0;
        probe < PROBES && value instanceof String text && text.length() <= MOST_CHARS;
        probe++) {
      int index = (HashCommon.mix(text.hashCode()) + probe) & (TEXTS - 1);
      if (text.equals(texts.get(index))
          || texts.compareAndSet(index, null, text)
          || text.equals(texts.get(index))) {
        return index;
      }
    }
    return -1;
  }
}
