package dev.abreast.view.row;

import dev.abreast.graph.memory.Scale;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that one view keeps, in one array of bytes and one of references, so that waking the view
 * takes few cache misses. A {@link Layout} gives out the positions of its numbers and its
 * <b>places</b>. A place holds nothing, an object, or some bytes. A few bytes lie in the shelf's
 * own array once it has been {@linkplain #tidy tidied}, and many stay an array of their own.
 */
public class Shelf {
  /** In place of the place of a table that its owner holds on to. */
  public static final int NOWHERE = -1;

  static final int PLACE_BYTES = Integer.BYTES;

  private static final int FEW_BYTES = Scale.of(1024, 96);
  private static final int LINE_BYTES = 64;
  private static final int FETCHED_BYTES = 16 * LINE_BYTES;
  private static final byte[] NO_BYTES = {};
  private static final @Nullable Object[] NO_OBJECTS = {};

  /**
   * A place is an int: 0, the complement of an index among the objects, or where its bytes start.
   * Those follow their length.
   */
  private byte[] bytes = NO_BYTES;

  private @Nullable Object[] objects = NO_OBJECTS;
  private int objectCount;
  private int fixedLength;
  private boolean isUntidy;

  /** While it is being filled: the tables that have taken ample room. */
  @Nullable List<FlatTable> roomy;

  /** Of its tables: what their rows take, and what their whole arrays do. */
  long rowBytes;

  long arrayBytes;

  /** All else that has been counted. */
  long otherBytes;

  /** Where the steps of one plan keep things. It doesn't change once a shelf has it. */
  public static final class Layout {
    private final IntArrayList places = new IntArrayList();
    private int length;

    public int newInt() {
      return take(Integer.BYTES);
    }

    public int newLong() {
      return take(Long.BYTES);
    }

    public int newPlace() {
      places.add(length);
      return take(PLACE_BYTES);
    }

    /** The place of a {@link FlatTable}, which also has the next one for its objects. */
    public int newTable() {
      int place = newPlace();
      var _ = newPlace();
      return place;
    }

    /** The position after all that it has given out. */
    public int length() {
      return length;
    }

    private int take(int count) {
      length += count;
      return length - count;
    }
  }

  /** Forgets everything, and has so many bytes of zeros for numbers and places. */
  public final void reset(int length) {
    bytes = length == 0 ? NO_BYTES : new byte[length];
    fixedLength = length;
    objects = NO_OBJECTS;
    objectCount = 0;
    isUntidy = false;
    roomy = null;
    rowBytes = 0;
    arrayBytes = 0;
    otherBytes = 0;
  }

  /** Has its tables grow in long strides, and give back their spare room when it is next tidied. */
  public final void beginFilling() {
    roomy = new ArrayList<>(0);
  }

  /** Whether it has no numbers and no places. */
  public final boolean isBare() {
    return bytes.length == 0;
  }

  /** The heap that its contents take, without {@link #spareBytes}. */
  public final long heldBytes() {
    return rowBytes + otherBytes;
  }

  /** Its tables' room for more rows, and what the collector adds to large arrays. */
  public final long spareBytes() {
    return arrayBytes - rowBytes;
  }

  /** Counts heap that no table counts by itself. */
  public final void count(long change) {
    otherBytes += change;
  }

  /** Reads from its first cache lines, so that their misses overlap, and returns a sum of that. */
  public final int fetch() {
    int sum = objects.length;
    for (int at = 0; at < FETCHED_BYTES && at < bytes.length; at += LINE_BYTES) {
      sum += bytes[at];
    }
    return sum;
  }

  public final int intAt(int position) {
    return (int) Packer.INTS.get(bytes, position);
  }

  public final void setInt(int position, int value) {
    Packer.INTS.set(bytes, position, value);
  }

  public final long longAt(int position) {
    return (long) Packer.LONGS.get(bytes, position);
  }

  public final void setLong(int position, long value) {
    Packer.LONGS.set(bytes, position, value);
  }

  /** What a place holds. Bytes may be a copy, and may be followed by others that mean nothing. */
  public final @Nullable Object get(int place) {
    int entry = intAt(place);
    if (entry <= 0) {
      return entry == 0 ? null : objects[~entry];
    }
    return Arrays.copyOfRange(bytes, entry, entry + lengthAt(entry));
  }

  /** Replaces what a place holds. No table that is open on the place may be used afterwards. */
  @SuppressWarnings("ReferenceEquality") // Storing a reference in an old object is not free.
  public final void put(int place, @Nullable Object value) {
    int entry = intAt(place);
    isUntidy |= entry > 0 || isFew(value);
    if (entry < 0) {
      if (objects[~entry] != value) {
        objects[~entry] = value;
      }
    } else if (value == null) {
      setInt(place, 0);
    } else {
      if (objectCount == objects.length) {
        objects = Arrays.copyOf(objects, 2 * objectCount + 8);
      }
      objects[objectCount] = value;
      setInt(place, ~objectCount++);
      isUntidy = true;
    }
  }

  /** The same for a value that changes often. Bytes overwrite the old ones, if they fit. */
  public final void update(int place, @Nullable Object value) {
    int entry = intAt(place);
    if (!(value instanceof byte[] fresh)) {
      put(place, value);
    } else if (entry > 0 && fresh.length <= lengthAt(entry)) {
      System.arraycopy(fresh, 0, bytes, entry, fresh.length);
    } else {
      put(place, Arrays.copyOf(fresh, fresh.length + fresh.length / 8));
    }
  }

  /** Gathers the few bytes of each place, unless nothing has moved. No table may be open. */
  public final void tidy(Layout layout) {
    if (roomy != null) {
      roomy.forEach(FlatTable::trim);
      roomy = null;
    }
    if (isUntidy) {
      isUntidy = false;
      gather(layout.places, fixedLength);
    }
  }

  /** The array with a place's bytes, or null if it has none. */
  final byte @Nullable [] arrayOf(int place) {
    int entry = intAt(place);
    return entry > 0 ? bytes : entry == 0 ? null : (byte[]) objects[~entry];
  }

  /** Where they start in that. */
  final int startOf(int place) {
    return Math.max(0, intAt(place));
  }

  private void gather(IntArrayList places, int length) {
    int allBytes = length;
    int allObjects = 0;
    for (int i = 0; i < places.size(); i++) {
      int entry = intAt(places.getInt(i));
      int few = fewBytes(entry);
      allBytes += few == 0 ? 0 : Character.BYTES + few;
      allObjects += few == 0 && entry < 0 && objects[~entry] != null ? 1 : 0;
    }
    byte[] gathered = new byte[allBytes];
    @Nullable Object[] others = allObjects == 0 ? NO_OBJECTS : new Object[allObjects];
    System.arraycopy(bytes, 0, gathered, 0, length);
    objectCount = 0;
    for (int i = 0, end = length; i < places.size(); i++) {
      int place = places.getInt(i);
      int few = fewBytes(intAt(place));
      int entry = 0;
      if (few != 0) {
        Packer.CHARS.set(gathered, end, (char) few);
        entry = end + Character.BYTES;
        System.arraycopy(arrayOf(place), startOf(place), gathered, entry, few);
        end = entry + few;
      } else if (get(place) != null) {
        others[objectCount] = get(place);
        entry = ~objectCount++;
      }
      Packer.INTS.set(gathered, place, entry);
    }
    bytes = gathered;
    objects = others;
  }

  /** How many bytes a place with this entry has, if they are few, and else 0. */
  private int fewBytes(int entry) {
    if (entry >= 0) {
      return entry == 0 ? 0 : lengthAt(entry);
    }
    return objects[~entry] instanceof byte[] own && isFew(own) ? own.length : 0;
  }

  private static boolean isFew(@Nullable Object value) {
    return value instanceof byte[] own && own.length <= FEW_BYTES;
  }

  private int lengthAt(int start) {
    return (char) Packer.CHARS.get(bytes, start - Character.BYTES);
  }
}
