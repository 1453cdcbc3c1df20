package dev.abreast.view.row;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Pulls the state of several views into the processor's cache, a level of references at a time. An
 * advance would wait for its cache misses one after another. In a loop that does nothing but load,
 * they overlap, and cost about a twentieth as much.
 */
public final class ReadAhead {
  /** Something with parts that an advance is likely to read. */
  public interface Holder {
    /** Adds those parts, and must not look into them. */
    void offerParts(ReadAhead ahead);
  }

  private static final int LINE_BYTES = 64;

  /** An advance reads only a little of a longer array, and there is no telling where. */
  private static final int MAX_BYTES = 1200;

  private static final int MAX_PARTS = 4;

  private @Nullable Object[] objects;
  private int count;

  @SuppressWarnings("UnusedVariable") // Storing the sum keeps the compiler from skipping the loads.
  private static long loaded;

  private ReadAhead(int room) {
    objects = new Object[room];
  }

  public static void of(List<?> holders) {
    ReadAhead ahead = new ReadAhead(32 * holders.size());
    holders.forEach(ahead::add);
    long sum = 0;
    for (int start = 0, end; start < ahead.count; start = end) {
      end = ahead.count;
      sum += ahead.fetch(start, end);
      for (int i = start; i < end; i++) {
        sum += ahead.open(ahead.objects[i]);
      }
    }
    if (sum == Long.MIN_VALUE) {
      loaded = sum;
    }
  }

  /** Takes a {@link Holder}, an array, or any other object, of which only the start is fetched. */
  public void add(@Nullable Object part) {
    if (part != null) {
      objects = count < objects.length ? objects : Arrays.copyOf(objects, 2 * count);
      objects[count++] = part;
    }
  }

  /** Nothing here may branch on what it loads, or a wrong guess would make it wait. */
  private int fetch(int start, int end) {
    int sum = 0;
    for (int i = start; i < end; i++) {
      Object object = objects[i];
      sum += object == null ? 0 : object.getClass().getModifiers();
    }
    return sum;
  }

  private long open(@Nullable Object object) {
    long sum = 0;
    if (object instanceof byte[] bytes) {
      for (int at = lastOf(bytes.length, Byte.BYTES); at >= 0; at -= LINE_BYTES) {
        sum += bytes[at];
      }
    } else if (object instanceof long[] longs) {
      for (int at = lastOf(longs.length, Long.BYTES); at >= 0; at -= LINE_BYTES / Long.BYTES) {
        sum += longs[at];
      }
    } else if (object instanceof int[] ints) {
      for (int at = lastOf(ints.length, Integer.BYTES); at >= 0; at -= LINE_BYTES / Integer.BYTES) {
        sum += ints[at];
      }
    } else if (object instanceof Object[] parts) {
      for (int at = parts.length <= MAX_PARTS ? parts.length - 1 : -1; at >= 0; at--) {
        add(parts[at]);
      }
    } else if (object instanceof Holder holder) {
      holder.offerParts(this);
    }
    return sum;
  }

  private static int lastOf(int length, int bytesEach) {
    return length <= MAX_BYTES / bytesEach ? length - 1 : -1;
  }
}
