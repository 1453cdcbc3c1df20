package dev.abreast.view.row;

import static java.util.Objects.requireNonNull;

import dev.abreast.view.eval.Registers;
import dev.abreast.view.eval.Tag;
import dev.abreast.view.eval.ValueHash;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A set of rows, which are found, added and loaded straight from {@link Registers}. A row is known
 * by its values and by a <b>key</b>, which is a long that most tables leave at 0. It has a small
 * number, and some <b>words</b>: longs that start at 0. A number stays until its row is removed,
 * and is then given again before any higher one is.
 *
 * <p>The rows lie on a {@link Shelf}, which counts their memory, in columns that are only as wide
 * as their values need. Beyond a few rows there is a hash index too. This object is only a way to
 * them, and can be made anew for each advance. One place has one such object in use at a time.
 */
public class FlatTable extends ObjectCells {
  public static final int NONE = -1;

  /**
   * The first column has the next row of the same bucket, plus 1. In a row that was removed, it has
   * the complement of that for the next removed row. A row that is in no bucket has itself.
   */
  private static final int LINK = 0;

  private static final int KEY = 1;
  private static final int FIRST_WORD = 2;

  /** A table of a few rows with no more room for packed values keeps its bytes when it empties. */
  private static final int SMALL_ROOM = 128;

  /** Columns of handles and of objects begin wide enough for these, as they would soon be. */
  private static final int USUAL_HANDLE = 1 << 20;

  private static final int USUAL_OBJECT = 1 << 10;

  /** On a shelf that is being filled, a table grows this many times larger, up to so many rows. */
  private static final int STRIDE = 4;

  private static final int MOST_ROWS_IN_STRIDES = 8192;

  private static final int[] NO_SLOTS = {};
  private static final Registers NO_VALUES = new Registers(0);

  private final int firstValue;

  /** The column after the values that a row is known by. */
  private final int firstCarried;

  private boolean isRoomy;

  /** Each row has so many values and so many words. */
  public FlatTable(Shelf shelf, int place, int values, int words) {
    this(shelf, place, values, 0, words);
  }

  /**
   * After its values, each row carries so many more, which it is not known by. Those that it is not
   * added with are for {@linkplain #attach attachments}.
   */
  public FlatTable(Shelf shelf, int place, int values, int carried, int words) {
    super(shelf, place, FIRST_WORD + words + values + carried);
    firstValue = FIRST_WORD + words;
    firstCarried = firstValue + values;
  }

  /** Whether a word stays 0 in all the rows of many tables, and so should begin with no bytes. */
  protected boolean isRare(int word) {
    return false;
  }

  public final int size() {
    return fact(SIZE);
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
    return findIn(hash(key, row, slots), key, row, slots);
  }

  /** The number of the row in these slots. It is new if {@link #size} has grown. */
  public final int findOrAdd(Registers row, int[] slots) {
    return findOrAdd(0, row, slots);
  }

  public final int findOrAdd(long key) {
    return findOrAdd(key, NO_VALUES, NO_SLOTS);
  }

  public final int findOrAdd(long key, Registers row, int[] slots) {
    return findOrAdd(key, row, slots, slots);
  }

  /** The same, where a new row takes its values and then those that it carries from more slots. */
  public final int findOrAdd(long key, Registers row, int[] slots, int[] withCarried) {
    boolean isHashed = capacity() > FEW;
    long hash = hash(key, row, slots);
    int number = findIn(hash, key, row, slots);
    if (number == NONE) {
      number = addUnlisted(key, row, withCarried);
      if (isHashed) {
        link(number, hash);
      } else {
        list(number);
      }
    }
    return number;
  }

  /**
   * Adds a row that is not there. {@link #find} may miss it until it is {@linkplain #list listed}.
   */
  final int addUnlisted(long key, Registers row, int[] slots) {
    if (capacity() == 0) {
      create(key, row, slots);
    } else if (size() == capacity()) {
      grow();
    }
    int number = fact(LAST_REMOVED) - 1;
    if (number == NONE) {
      number = fact(LIMIT);
      setFact(LIMIT, number + 1);
    } else {
      setFact(LAST_REMOVED, (int) ~number(number, LINK));
      zero(number);
    }
    countRow(1);
    setNumber(number, LINK, number + 1L);
    if (key != 0) {
      setNumber(number, KEY, key);
    }
    for (int i = 0; i < slots.length; i++) {
      store(number, firstValue + i, row, slots[i]);
    }
    return number;
  }

  /** Puts a row into the index, unless it is there. */
  final void list(int number) {
    if (isListed(number)) {
      return;
    }
    if (capacity() > FEW) {
      link(number, hashOfRow(number));
    } else {
      setNumber(number, LINK, 0);
    }
  }

  /** Has a row carry other values. The slots hold its own values first. */
  public final void replace(int number, Registers row, int[] slots) {
    for (int i = firstCarried - firstValue; i < slots.length; i++) {
      if (!matches(number, firstValue + i, row, slots[i])) {
        dropObject(number, firstValue + i);
        store(number, firstValue + i, row, slots[i]);
      }
    }
  }

  /**
   * Has a row carry an object in place of one value, or nothing. {@link #get} gives it back, or a
   * copy if it is an array of bytes, which must be short.
   */
  public final void attach(int number, int index, @Nullable Object attachment) {
    dropObject(number, firstValue + index);
    if (attachment != null) {
      setObject(
          number,
          firstValue + index,
          attachment,
          attachment instanceof byte[] ? null : Packer.ofOwnValue(attachment));
    }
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
      row.setObject(slot, requireNonNull(objectAt(number, column)));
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
    for (int i = 0; i < slots.length; i++) {
      if (!matches(number, firstValue + i, row, slots[i])) {
        return false;
      }
    }
    return key(number) == key;
  }

  private boolean matches(int number, int column, Registers row, int slot) {
    byte tag = row.tag(slot);
    return tag == Tag.OBJECT
        ? holdsObject(number, column, row.object(slot))
        : holds(number, column, tag, row.bits(slot));
  }

  public final void remove(int number) {
    if (size() == 1 && (capacity() > FEW || fact(ROOM) > SMALL_ROOM)) {
      clear();
      return;
    }
    if (capacity() > FEW && isListed(number)) {
      unlink(number);
    }
    for (int column = hasObjects() ? firstValue : columns; column < columns; column++) {
      dropObject(number, column);
    }
    countRow(-1);
    setNumber(number, LINK, ~fact(LAST_REMOVED));
    setFact(LAST_REMOVED, number + 1);
  }

  /** Removes all rows. */
  public final void clear() {
    dropKept();
    drop();
  }

  public final long word(int number, int word) {
    return number(number, FIRST_WORD + word);
  }

  public final void setWord(int number, int word, long value) {
    setNumber(number, FIRST_WORD + word, value);
  }

  /** Returns the sum, and throws an {@link ArithmeticException} if that overflows. */
  public final long addToWord(int number, int word, long change) {
    long sum = Math.addExact(word(number, word), change);
    setWord(number, word, sum);
    return sum;
  }

  /** Whether a number is in use. */
  public final boolean has(int number) {
    return number < fact(LIMIT) && number(number, LINK) >= 0;
  }

  /** The least number in use above this one, or {@link #NONE}, which also begins the round. */
  public final int after(int number) {
    for (int next = number + 1, limit = fact(LIMIT); next < limit; next++) {
      if (number(next, LINK) >= 0) {
        return next;
      }
    }
    return NONE;
  }

  private int findIn(long hash, long key, Registers row, int[] slots) {
    if (capacity() <= FEW) {
      int number = fact(LIMIT) - 1;
      while (number != NONE && !(matches(number, key, row, slots) && number(number, LINK) >= 0)) {
        number--;
      }
      return number;
    }
    int number = bucket(indexOf(hash)) - 1;
    while (number != NONE && !matches(number, key, row, slots)) {
      number = (int) number(number, LINK) - 1;
    }
    return number;
  }

  private boolean isListed(int number) {
    return number(number, LINK) != number + 1;
  }

  private void store(int number, int column, Registers row, int slot) {
    byte tag = row.tag(slot);
    if (tag == Tag.OBJECT) {
      setObject(number, column, row.object(slot), Packer.ofValue(row.object(slot)));
    } else {
      setCell(number, column, tag, row.bits(slot));
    }
  }

  /** Makes the bytes for a first row. */
  private void create(long key, Registers row, int[] slots) {
    int[] forms = new int[columns];
    forms[LINK] = formOf(Tag.INTEGER, 1);
    forms[KEY] = formOf(Tag.INTEGER, key);
    for (int column = FIRST_WORD; column < firstValue; column++) {
      forms[column] = formOf(Tag.INTEGER, isRare(column - FIRST_WORD) ? 0 : 1);
    }
    Arrays.fill(forms, firstValue + slots.length, columns, formOf(Tag.OBJECT, 0));
    int room = 0;
    for (int i = 0; i < slots.length; i++) {
      byte tag = row.tag(slots[i]);
      long usual = tag == Tag.OBJECT ? USUAL_OBJECT : tag == Tag.HANDLE ? USUAL_HANDLE : 0;
      forms[firstValue + i] = formOf(tag, row.bits(slots[i]) | usual);
      room += tag == Tag.OBJECT ? packedBytes(row.object(slots[i])) : 0;
    }
    create(forms, room);
  }

  private void grow() {
    int size = size();
    List<FlatTable> roomy = shelf.roomy;
    int wanted = size < FEW ? Math.min(FEW, STRIDE * size) : size + 4 + size / 4;
    if (roomy != null && size >= FEW) {
      wanted = size < MOST_ROWS_IN_STRIDES ? STRIDE * size : size + size / 2;
      if (!isRoomy) {
        isRoomy = true;
        roomy.add(this);
      }
    }
    resize(wanted);
  }

  /** Gives back most of the room that no row has had. */
  final void trim() {
    isRoomy = false;
    int wanted = fact(LIMIT) + 2 + fact(LIMIT) / 16;
    if (size() > 0 && wanted + wanted / 8 < capacity()) {
      resize(wanted);
    }
  }

  private void resize(int wanted) {
    int room = Math.toIntExact((long) fact(USED) * wanted / fact(LIMIT));
    reshape(LINK, formOf(Tag.INTEGER, wanted), wanted, Math.max(room, fact(WRITTEN)));
    for (int number = after(NONE); wanted > FEW && number != NONE; number = after(number)) {
      if (isListed(number)) {
        link(number, hashOfRow(number));
      }
    }
  }

  private int indexOf(long hash) {
    return (int) (((hash >>> Integer.SIZE) * capacity()) >>> Integer.SIZE);
  }

  /** It means nothing while the table has no index. */
  private long hash(long key, Registers row, int[] slots) {
    if (capacity() <= FEW) {
      return 0;
    }
    long hash = ValueHash.fold(0, key);
    for (int slot : slots) {
      byte tag = row.tag(slot);
      long word = tag == Tag.OBJECT ? hashOf(row.object(slot)) : row.bits(slot);
      hash = ValueHash.fold(hash, ValueHash.wordOf(tag, word));
    }
    return hash;
  }

  private long hashOfRow(int number) {
    long hash = ValueHash.fold(0, key(number));
    for (int column = firstValue; column < firstCarried; column++) {
      byte tag = tagAt(number, column);
      long word = tag == Tag.OBJECT ? hashAt(number, column) : bitsAt(number, column, tag);
      hash = ValueHash.fold(hash, ValueHash.wordOf(tag, word));
    }
    return hash;
  }

  private void link(int number, long hash) {
    int index = indexOf(hash);
    setNumber(number, LINK, bucket(index));
    setBucket(index, number + 1);
  }

  private void unlink(int number) {
    int index = indexOf(hashOfRow(number));
    int next = (int) number(number, LINK);
    int earlier = bucket(index) - 1;
    if (earlier == number) {
      setBucket(index, next);
      return;
    }
    while (number(earlier, LINK) != number + 1) {
      earlier = (int) number(earlier, LINK) - 1;
    }
    setNumber(earlier, LINK, next);
  }
}
