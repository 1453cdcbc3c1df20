package dev.abreast.transaction;

import dev.abreast.cypher.value.PathValue;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The steps that the queries of one commit may take, and the memory. A step is about one read of
 * the graph. Memory is what they make, by {@link HeapBytes}, whether or not they keep it.
 */
public final class Budget {
  /** The unit of account. Evaluating one node of an expression costs one. */
  private static final int TICKS_PER_STEP = 8;

  private static final int CHARS_PER_TICK = 2;
  private static final int BYTES_PER_FLAT_STEP = 64;

  /** A text takes at least a tick for this many bytes of UTF-8. */
  static final int TEXT_BYTES_PER_TICK = 3 * CHARS_PER_TICK;

  private long limitTicks;
  private long ticks;
  private long ticksForResults;
  private boolean allowsLongResults;
  private long bytesLeft;
  private boolean lacksMemory;

  /** The budget has run out. This is routine, so it carries no stack trace. */
  public static final class Exhausted extends RuntimeException {
    private static final long serialVersionUID = 1;

    Exhausted() {
      super(null, null, false, false);
    }
  }

  /** A budget of steps alone. */
  public Budget(long steps) {
    this(steps, Long.MAX_VALUE);
  }

  public Budget(long steps, long bytes) {

    bytesLeft = bytes;
    limitTicks = steps * TICKS_PER_STEP;
  }

  /** Sets aside steps that are added to the limit once a statement has rows to return. */
  public void reserveForResults(long steps) {
    ticksForResults = steps * TICKS_PER_STEP;
    allowsLongResults = steps > 0;
  }

  /** Adds those steps, and says whether any were ever set aside. */
  boolean beginResults() {
    limitTicks += ticksForResults;
    ticksForResults = 0;
    return allowsLongResults;
  }

  /** Changes the limit, which counts the steps so far too. */
  public void allow(long steps) {
    limitTicks = steps * TICKS_PER_STEP;
  }

  /**
   * Runs work whose amount the caller must not learn, for a price that covers some steps and the
   * memory that goes with them. Only what it takes beyond those is charged on top.
   */
  void atFlatRate(long price, long steps, Runnable work) {
    charge(price);
    take(price * BYTES_PER_FLAT_STEP);
    long ticksBefore = ticks;
    long bytesBefore = bytesLeft;
    ticks -= steps * TICKS_PER_STEP;
    bytesLeft += Math.min(steps * BYTES_PER_FLAT_STEP, Long.MAX_VALUE - bytesLeft);
    try {
      work.run();
    } finally {
      ticks = Math.max(ticks, ticksBefore);
      bytesLeft = Math.min(bytesLeft, bytesBefore);
    }
  }

  /** Runs some work, or stops it after so many steps. Either way its steps are spent. */
  boolean fitsIn(long steps, Runnable work) {
    long whole = limitTicks;
    limitTicks = Math.min(whole, ticks + steps * TICKS_PER_STEP);
    try {
      work.run();
      return true;
    } catch (Exhausted exhausted) {
      if (lacksMemory || ticks > whole) {
        ticks = Math.max(ticks, whole + 1);
        throw exhausted;
      }
      return false;
    } finally {
      limitTicks = whole;
    }
  }

  public long spent() {
    return Math.min(ticks, limitTicks) / TICKS_PER_STEP;
  }

  long left() {
    return limitTicks / TICKS_PER_STEP - Math.min(ticks, limitTicks) / TICKS_PER_STEP;
  }

  long ticksLeft() {
    return limitTicks - ticks;
  }

  public boolean isExhausted() {
    return ticks > limitTicks;
  }

  /** Whether it is exhausted for want of memory. */
  public boolean lacksMemory() {
    return lacksMemory;
  }

  public long bytesLeft() {
    return bytesLeft;
  }

  /** Pays for memory. */
  public void take(long bytes) {
    requireRoom(bytes);
    bytesLeft -= bytes;
  }

  /**
   * Running out of memory uses up the steps too. So it makes no difference which a voter meets
   * first, as it goes through a listing in its own order.
   */
  public void requireRoom(long bytes) {
    if (bytes > bytesLeft) {
      lacksMemory = true;
      tick(ticksLeft() + 1);
    }
  }

  /** Pays for a value that is new throughout: for going through it once, and for its memory. */
  <T extends @Nullable Object> T weighNew(T value) {
    take(HeapBytes.deep(weigh(value)));
    return value;
  }

  public void charge(long steps) {
    tick(steps * TICKS_PER_STEP);
  }

  void tick(long count) {
    ticks += count;
    if (ticks > limitTicks) {
      throw new Exhausted();
    }
  }

  /** Pays for going through a value once, so that no loop over long values escapes the limit. */
  <T extends @Nullable Object> T weigh(T value) {
    tick(ticksFor(value));
    return value;
  }

  /** The whole steps that it takes to go through a value. */
  public static long stepsFor(@Nullable Object value) {
    return ticksFor(value) / TICKS_PER_STEP;
  }

  static long ticksFor(@Nullable Object value) {
    if (value instanceof String text) {
      return text.length() / CHARS_PER_TICK;
    }
    return HeapBytes.isFree(value) ? 0 : ticksForParts(value);
  }

  private static long ticksForParts(@Nullable Object value) {
    if (value instanceof PropertyMap<?> map) {
      long total = 0;
      for (int i = 0; i < map.size(); i++) {
        total += 2 + ticksFor(map.nameAt(i)) + ticksFor(map.valueAt(i));
      }
      return total;
    }
    return switch (value) {
      case List<?> list -> ticksForAll(list);
      case Map<?, ?> map -> ticksForAll(map.keySet()) + ticksForAll(map.values());
      case PathValue path -> (long) TICKS_PER_STEP * path.vertices().size();
      case null, default -> 0;
    };
  }

  private static long ticksForAll(Collection<?> elements) {
    long total = 0;
    for (Object element : elements) {
      total += 1 + ticksFor(element);
    }
    return total;
  }
}
