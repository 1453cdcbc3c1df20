package dev.abreast.cypher.value;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * A long parameter or literal of numbers and strings, in which {@code IN} finds a value by binary
 * search. A query may test every row against it. Immutable, and safe for any thread.
 */
public final class SearchableList extends AbstractList<Object> implements RandomAccess {
  private static final int LEAST_SIZE = 16;

  private final List<?> elements;
  private volatile Object @Nullable [] sorted;

  private SearchableList(List<?> elements) {
    this.elements = elements;
  }

  /** An equal list, which is searchable if that is possible and worth it. */
  public static List<?> ifUseful(List<?> list) {
    return list.size() >= LEAST_SIZE && list.stream().allMatch(SearchableList::equalsItself)
        ? new SearchableList(list)
        : list;
  }

  @Override
  public Object get(int index) {
    return elements.get(index);
  }

  @Override
  public int size() {
    return elements.size();
  }

  /** Cypher's {@code wanted IN this}. */
  @Nullable Boolean search(@Nullable Object wanted) {
    if (wanted == null) {
      return null;
    }
    Object[] values = sorted;
    if (values == null) {
      values = elements.toArray();
      Arrays.sort(values, Order.ASCENDING);
      sorted = values;
    }
    return Arrays.binarySearch(values, wanted, Order.ASCENDING) >= 0;
  }

  /** For such values, a tie in the order is equality. It is not for null or NaN. */
  private static boolean equalsItself(@Nullable Object value) {
    return value instanceof Long
        || value instanceof String
        || (value instanceof Double real && !real.isNaN());
  }
}
