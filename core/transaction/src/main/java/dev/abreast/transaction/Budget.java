package dev.abreast.transaction;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.Dither;
import dev.abreast.cypher.value.PathValue;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The steps that the queries of one commit may take, and the memory. A step is about one read of
 * the graph. Memory is what they make, by {@link HeapBytes}, whether or not they keep it.
 *
 * <p>A query that may come to hidden elements does all its reading <b>behind a veil</b>. That work
 * has an account of its own, whose limits are {@linkplain Dither drawn}. The exact limits then
 * count only the texts, the changes and the results, all of which the caller may see. Memory has
 * one drawn limit for both accounts together, which is never below the exact one.
 */
public final class Budget {
  /** The unit of account. Evaluating one node of an expression costs one. */
  private static final int TICKS_PER_STEP = 8;

  private static final int CHARS_PER_TICK = 2;

  /** About as long as the time of the shortest commit varies. */
  private static final int LEAST_BLUR_STEPS = 1000;

  /** A text takes at least a tick for this many bytes of UTF-8. */
  static final int TEXT_BYTES_PER_TICK = 3 * CHARS_PER_TICK;

  /** The most by which the drawn limit on memory is above the exact one. */
  private static final double STRETCH = 0.25;

  private final long mostBytes;
  private long limitTicks;
  private long ticks;
  private long bytesLeft;
  private boolean lacksMemory;

  /** The least limit behind the veil. */
  private long veiledSteps;

  /** Null until the veil is first needed. */
  private @Nullable Veil veil;

  /** What was drawn, and the account that is not being charged now. */
  private static final class Veil {
    double luck;
    boolean isDown;
    long limitTicks;
    long ticks;

    /** What the work behind the veil has left of the stretch. Below 0, it has taken more. */
    long spareBytes;

    /** While it is down: what the exact limit alone leaves. */
    long exactBytesLeft;
  }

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
    mostBytes = bytes;
    bytesLeft = bytes;
    allow(steps, steps);
  }

  /**
   * Changes the limits, which count the steps so far too. That behind the veil will be between once
   * and twice the given one.
   */
  public void allow(long steps, long leastVeiledSteps) {
    limitTicks = steps * TICKS_PER_STEP;
    veiledSteps = leastVeiledSteps;
  }

  /** Charges all work to the veiled account, until {@link #liftVeil}. */
  void lowerVeil(Dither dither) {
    if (veil == null) {
      veil = new Veil();
      veil.luck = dither.draw();
      veil.spareBytes =
          Math.min((long) (mostBytes * STRETCH * veil.luck), Long.MAX_VALUE - mostBytes);
    }
    veil.exactBytesLeft = bytesLeft - Math.min(0, veil.spareBytes);
    bytesLeft = veil.exactBytesLeft + veil.spareBytes;
    veil.limitTicks = (long) (veiledSteps * TICKS_PER_STEP * (1 + veil.luck));
    swapWith(veil);
  }

  void liftVeil() {
    Veil lifted = requireNonNull(veil);
    lifted.spareBytes = bytesLeft - lifted.exactBytesLeft;
    bytesLeft = Math.min(bytesLeft, lifted.exactBytesLeft);
    swapWith(lifted);
  }

  boolean isVeiled() {
    return veil != null && veil.isDown;
  }

  private void swapWith(Veil other) {
    long oldLimit = limitTicks;
    long oldTicks = ticks;
    limitTicks = other.limitTicks;
    ticks = other.ticks;
    other.limitTicks = oldLimit;
    other.ticks = oldTicks;
    other.isDown = !other.isDown;
  }

  /**
   * The steps of both accounts, for sharing out time. A caller can tell how long it is made to
   * wait, so those behind the veil are right only on average.
   */
  public long cost() {
    if (veil == null) {
      return spent();
    }
    long veiled = Math.min(veil.ticks, veil.limitTicks) / TICKS_PER_STEP;
    long error = (long) ((veil.luck - 0.5) * Math.max(veiled, LEAST_BLUR_STEPS));
    return Math.max(0, spent() + veiled + error);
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

  /** Those of the account that is being charged. */
  public long spent() {
    return Math.min(ticks, limitTicks) / TICKS_PER_STEP;
  }

  long left() {
    return limitTicks / TICKS_PER_STEP - spent();
  }

  long ticksLeft() {
    return limitTicks - ticks;
  }

  public boolean isExhausted() {
    return ticks > limitTicks || hasTakenTooLong();
  }

  /** Whether it is exhausted behind the veil. */
  public boolean hasTakenTooLong() {
    return veil != null && veil.ticks > veil.limitTicks;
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
