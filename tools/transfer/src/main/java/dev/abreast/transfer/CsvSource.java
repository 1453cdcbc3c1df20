package dev.abreast.transfer;

import dev.abreast.model.Change;
import dev.abreast.model.Limits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A CSV file with a vertex or an edge on each row. */
final class CsvSource implements Source {
  /** Leaves room in a request for names, and for characters that JSON spells out. */
  private static final int MAX_ROW_CHARS = Limits.REQUEST_BYTES / 8;

  /** What the rows mean, by their header. */
  interface Layout {
    /** Checks the columns that say which vertex or edge a row is, and counts it. */
    void count(List<String> row);

    Change change(List<String> row);
  }

  private record Columns(Header header, Layout layout) {}

  private final CsvFile csv;
  private final Function<Header, Layout> layoutOf;
  private @Nullable Columns columns;
  private long rows;

  CsvSource(TextFile file, Function<Header, Layout> layoutOf) {
    this.csv = new CsvFile(file);
    this.layoutOf = layoutOf;
  }

  @Override
  public long check() throws IOException {
    csv.read(
        (_, fields) -> {
          Header header = new Header(fields);
          columns = new Columns(header, layoutOf.apply(header));
        },
        (line, row) -> {
          if (Header.chars(row) > MAX_ROW_CHARS) {
            throw new IllegalArgumentException(
                "this row has more than %,d characters".formatted(MAX_ROW_CHARS));
          }
          columns().layout().count(row);
          columns().header().observe(line, row);
          rows++;
        });
    columns().header().settle(csv.file);
    return rows;
  }

  @Override
  public List<String> describe() {
    List<String> lines = new ArrayList<>(List.of("%s: %,d rows".formatted(csv.file.path(), rows)));
    lines.addAll(columns().header().describe());
    return lines;
  }

  @Override
  public void read(Consumer<Batch> out) throws IOException {
    var packer = new Batch.Packer(csv.file::at, out);
    Layout layout = columns().layout();
    csv.read(
        (_, _) -> {},
        (line, row) -> packer.add(line, List.of(layout.change(row)), Header.chars(row)));
    packer.flush();
  }

  private Columns columns() {
    return Objects.requireNonNull(columns);
  }
}
