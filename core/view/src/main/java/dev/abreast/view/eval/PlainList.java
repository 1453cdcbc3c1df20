package dev.abreast.view.eval;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * A list of numbers, strings and booleans that knows its own size in bytes, so that passing a long
 * one along costs nothing.
 */
public final class PlainList extends AbstractList<Object> implements RandomAccess {
  public static final PlainList EMPTY = new PlainList(new Object[0], Sizes.OF_EMPTY_LIST);

  private final Object[] elements;
  private final long bytes;

  private PlainList(Object[] elements, long bytes) {
    this.elements = elements;
    this.bytes = bytes;
  }

  @Override
  public Object get(int index) {
    return elements[index];
  }

  @Override
  public int size() {
    return elements.length;
  }

  /** As {@link Sizes#of}. */
  public long bytes() {
    return bytes + Sizes.roundingOfList(elements.length);
  }

  /** Makes another list from this one, by changes in ascending order of position. */
  public final class Editor {
    private final Object[] edited;
    private long editedBytes = bytes;
    private int read;
    private int written;
    private boolean isPlain = true;

    public Editor(int newSize) {
      edited = new Object[newSize];
    }

    /** Takes a position in the old list. */
    public void remove(int position, int copies) {
      keep(position - read);
      editedBytes -= copies * Sizes.ofElement(elements[read]);
      read += copies;
    }

    /** Takes a position in the new list. */
    public void add(int position, int copies, @Nullable Object value) {
      keep(position - written);
      isPlain &= value instanceof Number || value instanceof String || value instanceof Boolean;
      editedBytes += isPlain ? copies * Sizes.ofElement(value) : 0;
      Arrays.fill(edited, written, written + copies, value);
      written += copies;
    }

    /** The new list, or null if something was added that isn't plain. */
    public @Nullable PlainList finish() {
      keep(edited.length - written);
      return isPlain ? new PlainList(edited, editedBytes) : null;
    }

    private void keep(int count) {
      System.arraycopy(elements, read, edited, written, count);
      read += count;
      written += count;
    }
  }
}
