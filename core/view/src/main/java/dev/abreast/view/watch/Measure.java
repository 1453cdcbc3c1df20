package dev.abreast.view.watch;

import dev.abreast.graph.Axis;
import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.Name;
import dev.abreast.model.Ranks;
import dev.abreast.model.TextRanks;
import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/**
 * One value of an element as a number, by which an index can find it.
 *
 * @param stem if not 0, it ranks the strings that agree in so many characters by what follows
 */
public record Measure(Load load, Axis axis, int stem) {
  /** How much of what follows a stem counts. The higher bits are a hash of the stem. */
  private static final int TAIL_BITS = 40;

  private static final int STEM_BITS = 22;
  private static final @Nullable Measure[] RECENT = new Measure[1 << 14];

  public Measure(Load load, Axis axis) {
    this(load, axis, 0);
  }

  /** An equal measure, and mostly the one that other views have, which an event knows at sight. */
  Measure shared() {
    Name name = load.name();
    if (name != null && !name.isShort()) {
      return this;
    }
    int place = HashCommon.mix(hashCode()) & (RECENT.length - 1);
    Measure known = RECENT[place];
    if (known == null || !known.equals(this)) {
      known = this;
      RECENT[place] = known;
    }
    return known;
  }

  public long of(@Nullable Object value) {
    if (stem == 0) {
      return axis.of(value instanceof ForeignKey.Several ? ForeignKey.SEVERAL : value);
    }
    return value instanceof String text && text.length() >= stem ? ofText(text, 0) : Ranks.NULL;
  }

  public boolean isOdd(long measured) {
    return measured == Axis.ODD && axis.hasOddValues();
  }

  /** For a load of a vertex's property or id. */
  public IndexDefinition.Field field() {
    return new IndexDefinition.Field(load.name(), axis);
  }

  long ofText(String text, int filler) {
    long hash = 0;
    for (int i = 0; i < stem; i++) {
      hash = 131 * hash + text.charAt(i);
    }
    long tail = TextRanks.bytesFrom(text, stem, filler) >> (2 * Byte.SIZE);
    return ((HashCommon.mix(hash) >>> (Long.SIZE - STEM_BITS)) << TAIL_BITS) | tail;
  }
}
