package dev.abreast.view;

import dev.abreast.model.Failure;
import dev.abreast.view.rowview.RowLayout;
import dev.abreast.view.rowview.RowList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The {@link Result} of a {@link RowView}. It is never a failure. */
final class RowResult implements Result {
  private final RowList list;
  private final List<String> columns;
  private final RowLayout layout;

  RowResult(List<String> columns, RowLayout layout, RowList list) {
    this.columns = columns;
    this.layout = layout;
    this.list = list;
  }

  @Override
  public List<String> columns() {
    return columns;
  }

  @Override
  public @Nullable Failure failure() {
    return null;
  }

  @Override
  public int rowCount() {
    return list.size();
  }

  @Override
  public List<List<@Nullable Object>> rows() {
    List<List<@Nullable Object>> rows = new ArrayList<>(list.size());
    for (int row = 0; row < list.size(); row++) {
      rows.add(layout.columns(list, row));
    }
    return rows;
  }

  @Override
  public Diff diffFrom(Result older) {
    if (!(older instanceof RowResult old && layout.equals(old.layout))) {
      return Diff.between(older.rows(), rows());
    }
    var diff = new Diff(new IntArrayList(2), new IntArrayList(2), new ArrayList<>(2));
    layout.diff(old.list, list, diff.removed(), diff.addedAt());
    diff.addedAt().forEach(row -> diff.added().add(layout.columns(list, row)));
    return diff;
  }

  @Override
  public long bytes() {
    return list.bytes();
  }

  @Override
  public long bytesBesides(Set<Object> counted) {
    return counted.add(list) ? bytes() : 0;
  }
}
