package dev.abreast.transfer;

import dev.abreast.model.Change;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Limits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A CSV table with a vertex or an edge on each row. */
final class CsvSource implements Source {
  /** Leaves room in a request for names, and for characters that JSON spells out. */
  private static final int MAX_ROW_CHARS = Limits.REQUEST_BYTES / 8;

  /** What the rows mean, by their header. */
  interface Layout {
    /** Checks the columns that say which vertex or edge a row is, and counts it. */
    void count(Row row);

    /** Checks the table as a whole, once every row has been counted. */
    default void settle() {}

    default List<String> describe() {
      return List.of();
    }

    default @Nullable EdgeId edge(Row row) {
      return null;
    }

    /** Is called once for each row, in order, after all tables of vertices have been counted. */
    default boolean isSkippedDuplicate(Row row) {
      return false;
    }

    /** Whether a row that is skipped as a repeated vertex is left out here. */
    default boolean followsSkippedRows() {
      return true;
    }

    /** Once all are counted: whether some rows lack a key, and so not say which edge they mean. */
    default boolean hasKeylessRows() {
      return false;
    }

    /** Whether rows are merged, and a plain {@code id} is their key. */
    default boolean mergesById() {
      return false;
    }

    /** Is called once for each row, in order. A row that is skipped has no change. */
    Optional<Change> change(Row row);

    /** Whether a row with no change may have one in another run, as the graph decides that. */
    default boolean leavesGap(Row row) {
      return false;
    }
  }

  private record Columns(Header header, Layout layout) {}

  private final CsvTable table;
  private final SkippedRows skipped;
  private final Function<Header, Layout> layoutOf;
  private @Nullable Columns columns;
  private List<String> notes = List.of();
  private long rows;

  /** The file that {@link #read} is in, whose lines its batches name. */
  private @Nullable TextFile packing;

  private Batch.@Nullable Packer packer;

  CsvSource(CsvTable table, SkippedRows skipped, Function<Header, Layout> layoutOf) {
    this.skipped = skipped;
    this.table = table;
    this.layoutOf = layoutOf;
  }

  @Override
  public long check() throws IOException {
    notes =
        readRows(
            fields -> {
              Header header = new Header(fields);
              columns = new Columns(header, layoutOf.apply(header));
            },
            row -> {
              if (row.chars() > MAX_ROW_CHARS) {
                throw new IllegalArgumentException(
                    "this row has more than %,d characters".formatted(MAX_ROW_CHARS));
              }
              columns().header().observe(row);
              columns().layout().count(row);
              rows++;
            });
    columns().header().settle();
    columns().layout().settle();
    return rows;
  }

  @Override
  public List<String> describe() {
    List<String> lines = new ArrayList<>(List.of("%s: %,d rows".formatted(table, rows)));
    lines.addAll(columns().layout().describe());
    lines.addAll(columns().header().describe());
    notes.forEach(note -> lines.add("  note: " + note));
    return lines;
  }

  @Override
  public void read(Consumer<Batch> out) throws IOException {
    Layout layout = columns().layout();
    readRows(
        _ -> {},
        row -> {
          Optional<Change> change = layout.change(row);
          int overhead = columns().header().overheadBytes(row);
          if (change.isPresent()) {
            packerFor(row.file(), out)
                .add(row.line(), List.of(change.get()), row.chars(), overhead);
          } else if (layout.leavesGap(row)) {
            packerFor(row.file(), out).addGap(row.line(), row.chars(), overhead);
          }
        });
    flush();
  }

  List<String> fileNames() {
    return table.fileNames();
  }

  boolean hasKeylessRows() {
    return columns().layout().hasKeylessRows();
  }

  boolean mergesById() {
    return columns().layout().mergesById();
  }

  void forEachEdge(BiConsumer<Row, EdgeId> out) throws IOException {
    Layout layout = columns().layout();
    readRows(
        _ -> {},
        row -> {
          EdgeId edge = layout.edge(row);
          if (edge != null) {
            out.accept(row, edge);
          }
        });
  }

  /** After {@link #check}: leaves the duplicates out of this source and its foreign keys. */
  void skipDuplicates() throws IOException {
    Layout layout = columns().layout();
    table.read(
        _ -> {},
        row -> {
          if (layout.isSkippedDuplicate(row)) {
            skipped.add(row);
          }
        });
  }

  private List<String> readRows(Consumer<List<String>> onHeader, Consumer<Row> onRow)
      throws IOException {
    return table.read(
        onHeader,
        row -> {
          if (!(skipped.contains(row) && columns().layout().followsSkippedRows())) {
            onRow.accept(row);
          }
        });
  }

  private Batch.Packer packerFor(TextFile file, Consumer<Batch> out) {
    if (packer == null || !file.equals(packing)) {
      flush();
      packing = file;
      packer = new Batch.Packer(file::at, out);
    }
    return packer;
  }

  private void flush() {
    if (packer != null) {
      packer.flush();
      packer = null;
    }
  }

  private Columns columns() {
    return Objects.requireNonNull(columns);
  }
}
