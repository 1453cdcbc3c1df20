package dev.abreast.view.row;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.memory.Scale;
import dev.abreast.view.eval.Registers;
import dev.abreast.view.eval.Tag;
import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/**
 * A set of rows, which are found, added and loaded straight from {@link Registers}. A row is known
 * by its values and by a <b>key</b>, which is a long that most tables leave at 0. It has a small
 * number, and some <b>words</b>: longs that start at 0. A number stays until its row is removed,
 * and is then given again before any higher one is.
 *
 * <p>All rows lie in one array, in columns that are only as wide as their values need. Beyond a few
 * rows that array also holds a hash index. An empty table has no array.
 */
public class FlatTable extends Cells {
  public static final int NONE = -1;

  /** Up to this many rows are searched one by one. */
  private static final int FEW = Scale.of(8, 1);

  /**
   * The first column has the next row of the same bucket, plus 1. In a row that was removed, it has
   * the complement of that for the next removed row. A row that is in no bucket has itself.
   */
  private static final int LINK = 0;

  private static final int KEY = 1;
  private static final int FIRST_WORD = 2;
  private static final int[] NO_SLOTS = {};
  private static final Registers NO_VALUES = new Registers(0);

  private final int firstValue;

  /** The column after the values that a row is known by. */
  private final int firstCarried;

  private int size;

  /** Every number in use is below this. */
  private int limit;

  private int lastRemoved = NONE;
  private @Nullable ObjectStore objects;
  private long reportedBytes;
  private long reportedSpareBytes;

  /** Each row has so many values and so many words. */
  public FlatTable(int values, int words) {
    this(values, 0, words);
  }

  /** After its values, each row carries so many more, which it is not known by. */
  public FlatTable(int values, int carried, int words) {
    super(FIRST_WORD + words + values + carried);
    firstValue = FIRST_WORD + words;
    firstCarried = firstValue + values;
  }

  public final int size() {
    return size;
  }

  /** The number of the row in these slots, or {@link #NONE}. */
  public final int find(Registers row, int[] slots) {
    return find(0, row, slots);
  }

  /** The same, in a table whose rows have no values. */
  public final int find(long key) {
    return find(key, NO_VALUES, NO_SLOTS);
  }

  public final int find(long key, Registers row, int[] slots) {
    if (capacity() <= FEW) {
      for (int number = 0; number < limit; number++) {
        if (number(number, LINK) >= 0 && matches(number, key, row, slots)) {
          return number;
        }
      }
      return NONE;
    }
    int number = extra(bucket(key, hash(row, slots))) - 1;
    while (number != NONE && !matches(number, key, row, slots)) {
      number = (int) number(number, LINK) - 1;
    }
    return number;
  }

  /** The number of the row in these slots. It is new if {@link #size} has grown. */
  public final int findOrAdd(Registers row, int[] slots) {
    return findOrAdd(0, row, slots);
  }

  public final int findOrAdd(long key) {
    return findOrAdd(key, NO_VALUES, NO_SLOTS);
  }

  public final int findOrAdd(long key, Registers row, int[] slots) {
    int number = find(key, row, slots);
    return number != NONE ? number : add(key, row, slots);
  }

  /** Adds a row that is not there. The slots hold its values, and then those that it carries. */
  public final int add(long key, Registers row, int[] slots) {
    int number = addUnlisted(key, row, slots);
    list(number);
    return number;
  }

  /** The same, but {@link #find} may miss the row until it is {@linkplain #list listed}. */
  final int addUnlisted(long key, Registers row, int[] slots) {
    if (size == capacity() || !fits(key, row, slots)) {
      makeRoomFor(key, row, slots, size == capacity());
    }
    int number = lastRemoved;
    if (number == NONE) {
      number = limit++;
    } else {
      lastRemoved = (int) ~number(number, LINK) - 1;
      for (int column = LINK; column < firstValue; column++) {
        setNumber(number, column, 0);
      }
    }
    size++;
    setNumber(number, KEY, key);
    store(number, row, slots);
    setNumber(number, LINK, number + 1L);
    return number;
  }

  /** Puts a row into the index, unless it is there. */
  final void list(int number) {
    if (isListed(number)) {
      return;
    }
    if (capacity() > FEW) {
      link(number, bucketOf(number));
    } else {
      setNumber(number, LINK, 0);
    }
  }

  private boolean isListed(int number) {
    return number(number, LINK) != number + 1;
  }

  /** Has a row carry other values. The slots are as for {@link #add}. */
  public final void replace(int number, Registers row, int[] slots) {
    if (!fits(0, row, slots)) {
      makeRoomFor(0, row, slots, false);
    }
    dropObjects(number);
    store(number, row, slots);
  }

  public final long key(int number) {
    return number(number, KEY);
  }

  /** Puts a row's values into slots. */
  public final void load(int number, Registers row, int[] slots) {
    for (int i = 0; i < slots.length; i++) {
      load(number, i, row, slots[i]);
    }
  }

  /** Puts one of a row's values into a slot. */
  public final void load(int number, int index, Registers row, int slot) {
    int column = firstValue + index;
    byte tag = tagAt(number, column);
    if (tag == Tag.OBJECT) {
      row.setObject(slot, objectAt(number, column));
    } else {
      row.setBits(slot, tag, bitsAt(number, column, tag));
    }
  }

  /** One of a row's values as an object, which this may have to make. */
  public final @Nullable Object get(int number, int index) {
    int column = firstValue + index;
    byte tag = tagAt(number, column);
    return tag == Tag.OBJECT
        ? objectAt(number, column)
        : Registers.box(tag, bitsAt(number, column, tag));
  }

  /** The bits of one of a row's values, which is no object. */
  public final long bits(int number, int index) {
    return bitsAt(number, firstValue + index, tagAt(number, firstValue + index));
  }

  /** Whether a row has this key and the values in these slots. */
  public final boolean matches(int number, long key, Registers row, int[] slots) {
    if (key(number) != key) {
      return false;
    }
    for (int i = 0; i < slots.length; i++) {
      int column = firstValue + i;
      byte tag = row.tag(slots[i]);
      if (tagAt(number, column) != tag
          || (tag == Tag.OBJECT
              ? !objects().holds(place(number, column), row.object(slots[i]))
              : bitsAt(number, column, tag) != row.bits(slots[i]))) {
        return false;
      }
    }
    return true;
  }

  public final void remove(int number) {
    if (--size == 0) {
      clear();
      return;
    }
    if (capacity() > FEW && isListed(number)) {
      unlink(number);
    }
    dropObjects(number);
    setNumber(number, LINK, ~(lastRemoved + 1));
    lastRemoved = number;
  }

  /** Removes all rows. */
  public final void clear() {
    drop();
    size = 0;
    limit = 0;
    lastRemoved = NONE;
    objects = null;
  }

  public final long word(int number, int word) {
    return number(number, FIRST_WORD + word);
  }

  public final void setWord(int number, int word, long value) {
    int column = FIRST_WORD + word;
    if (!fits(column, Tag.INTEGER, value)) {
      int[] forms = forms();
      forms[column] = formOf(Tag.INTEGER, value);
      reshape(forms, limit, capacity(), buckets(capacity()));
    }
    setNumber(number, column, value);
  }

  /** Returns the sum, and throws an {@link ArithmeticException} if that overflows. */
  public final long addToWord(int number, int word, long change) {
    long sum = Math.addExact(word(number, word), change);
    setWord(number, word, sum);
    return sum;
  }

  /** The least number in use above this one, or {@link #NONE}, which also begins the round. */
  public final int after(int number) {
    for (int next = number + 1; next < limit; next++) {
      if (number(next, LINK) >= 0) {
        return next;
      }
    }
    return NONE;
  }

  /** By how much the heap that its rows take has changed since the last call. */
  public final long takeGrowth() {
    long before = reportedBytes;
    reportedBytes = usedArrayBytes() + (objects == null ? 0 : objects.valueBytes());
    return reportedBytes - before;
  }

  /** The same for the rest of its arrays: room for more rows, and what the collector adds. */
  public final long takeSpareGrowth() {
    long before = reportedSpareBytes;
    long ofObjects = objects == null ? 0 : objects.spareBytes();
    reportedSpareBytes = size == 0 ? 0 : arrayBytes() + otherBytes() + ofObjects - usedArrayBytes();
    return reportedSpareBytes - before;
  }

  /** What a subclass keeps beside the rows, while there are any. */
  long otherBytes() {
    return 0;
  }

  private long usedArrayBytes() {
    return (long) size * rowBytes();
  }

  private ObjectStore objects() {
    return requireNonNull(objects);
  }

  private int place(int number, int column) {
    return (int) number(number, column);
  }

  private Object objectAt(int number, int column) {
    return objects().get(place(number, column));
  }

  private void store(int number, Registers row, int[] slots) {
    for (int i = 0; i < slots.length; i++) {
      byte tag = row.tag(slots[i]);
      long bits = row.bits(slots[i]);
      if (tag == Tag.OBJECT) {
        objects = objects == null ? new ObjectStore() : objects;
        bits = objects.add(row.object(slots[i]));
      }
      setCell(number, firstValue + i, tag, bits);
    }
    if (objects != null && objects.isWasteful((long) limit * (columns - firstValue))) {
      moveObjects(objects);
    }
  }

  private void moveObjects(ObjectStore old) {
    var fresh = new ObjectStore();
    for (int number = after(NONE); number != NONE; number = after(number)) {
      for (int column = firstValue; column < columns; column++) {
        if (tagAt(number, column) == Tag.OBJECT) {
          setCell(number, column, Tag.OBJECT, fresh.takeOver(old, place(number, column)));
        }
      }
    }
    objects = fresh;
  }

  private void dropObjects(int number) {
    for (int column = firstValue; objects != null && column < columns; column++) {
      if (tagAt(number, column) == Tag.OBJECT) {
        objects.remove(place(number, column));
      }
    }
  }

  /** Bits that are as wide as those that a value's cell will have. */
  private static long widest(Registers row, int slot) {
    return row.tag(slot) == Tag.OBJECT ? Integer.MAX_VALUE : row.bits(slot);
  }

  private boolean fits(long key, Registers row, int[] slots) {
    boolean fits = fits(KEY, Tag.INTEGER, key);
    for (int i = 0; fits && i < slots.length; i++) {
      fits = fits(firstValue + i, row.tag(slots[i]), widest(row, slots[i]));
    }
    return fits;
  }

  private void makeRoomFor(long key, Registers row, int[] slots, boolean grows) {
    int wanted = grows ? size + 1 + Math.min(2 * size, 2 + size / 2) : capacity();
    int[] forms = size == 0 ? new int[columns] : forms();
    for (int column = 0; column < columns; column++) {
      int form =
          column >= firstValue
              ? formOf(row.tag(slots[column - firstValue]), widest(row, slots[column - firstValue]))
              : formOf(Tag.INTEGER, column == LINK ? wanted : column == KEY ? key : 1);
      forms[column] = size == 0 ? form : widerForm(forms[column], form);
    }
    reshape(forms, limit, wanted, buckets(wanted));
    for (int number = 0; grows && wanted > FEW && number < limit; number++) {
      if (isListed(number)) {
        link(number, bucketOf(number));
      }
    }
  }

  private int[] forms() {
    int[] forms = new int[columns];
    for (int column = 0; column < columns; column++) {
      forms[column] = form(column);
    }
    return forms;
  }

  private static int buckets(int capacity) {
    return capacity > FEW ? capacity : 0;
  }

  private int bucket(long key, long hashOfValues) {
    long hash = HashCommon.mix(HashCommon.mix(key) + hashOfValues);
    return (int) (((hash >>> Integer.SIZE) * capacity()) >>> Integer.SIZE);
  }

  private static long hash(Registers row, int[] slots) {
    long hash = 0;
    for (int slot : slots) {
      boolean isObject = row.tag(slot) == Tag.OBJECT;
      hash = Registers.fold(hash, isObject ? ObjectStore.hashOf(row.object(slot)) : row.bits(slot));
    }
    return hash;
  }

  private int bucketOf(int number) {
    long hash = 0;
    for (int column = firstValue; column < firstCarried; column++) {
      byte tag = tagAt(number, column);
      long word =
          tag == Tag.OBJECT ? objects().hash(place(number, column)) : bitsAt(number, column, tag);
      hash = Registers.fold(hash, word);
    }
    return bucket(key(number), hash);
  }

  private void link(int number, int bucket) {
    setNumber(number, LINK, extra(bucket));
    setExtra(bucket, number + 1);
  }

  private void unlink(int number) {
    int bucket = bucketOf(number);
    int next = (int) number(number, LINK);
    int earlier = extra(bucket) - 1;
    if (earlier == number) {
      setExtra(bucket, next);
      return;
    }
    while (number(earlier, LINK) != number + 1) {
      earlier = (int) number(earlier, LINK) - 1;
    }
    setNumber(earlier, LINK, next);
  }
}
