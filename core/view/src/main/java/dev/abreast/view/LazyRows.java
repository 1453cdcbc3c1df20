package dev.abreast.view;

import java.util.AbstractSequentialList;
import java.util.Collections;
import java.util.List;
import java.util.ListIterator;
import org.jspecify.annotations.Nullable;

/** A result's rows, which are copied anew for each pass over them, and not kept. */
final class LazyRows extends AbstractSequentialList<List<@Nullable Object>> {
  private final Result result;

  LazyRows(Result result) {
    this.result = result;
  }

  @Override
  public ListIterator<List<@Nullable Object>> listIterator(int index) {
    return Collections.unmodifiableList(result.rows()).listIterator(index);
  }

  @Override
  public int size() {
    return result.rowCount();
  }
}
