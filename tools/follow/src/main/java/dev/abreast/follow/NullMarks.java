package dev.abreast.follow;

import static java.util.Objects.requireNonNull;

import dev.abreast.model.Change;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives the rows of one table the {@linkplain Table#nullMarksOf marks} that a release before 0.9.2
 * did not write. Without its mark, a client's edge at a row would pass for the row's own.
 *
 * <p>A row that the backlog leaves alone is at the graph's place as it is in the snapshot. Another
 * gets its marks with its update, and nothing shows what its key was: see {@link DoubtedEdges}.
 */
final class NullMarks {
  private final Table table;
  private final GraphReader graph;
  private final Consumer<List<Change>> out;
  private final List<String> names;

  /** By their rows' keys, the marks that are due. */
  private final Map<Object, List<String>> page = new LinkedHashMap<>();

  NullMarks(Table table, GraphReader graph, Consumer<List<Change>> out) {
    this.table = table;
    this.graph = graph;
    this.out = out;
    names = List.copyOf(table.nullMarks().values());
  }

  /** {@code connection} is in the snapshot up to which {@code backlog} goes. */
  void write(Connection connection, StreamedRows backlog) throws SQLException {
    if (backlog.isTruncated()) {
      return;
    }
    Rows.read(
        connection,
        table,
        row -> {
          List<String> due =
              table.nullMarks().entrySet().stream()
                  .filter(mark -> row[mark.getKey()] == null)
                  .map(Map.Entry::getValue)
                  .toList();
          Object key = table.key(row);
          if (!due.isEmpty() && backlog.get(key) == null) {
            add(key, due);
          }
        });
    flush();
  }

  private void add(Object key, List<String> due) {
    page.put(key, due);
    if (page.size() == GraphReader.PAGE_IDS) {
      flush();
    }
  }

  private void flush() {
    List<Change> puts = new ArrayList<>();
    graph
        .properties(List.copyOf(page.keySet()), names)
        .forEach((key, stored) -> {
          Map<String, @Nullable Object> missing = new HashMap<>();
          requireNonNull(page.get(key)).stream()
              .filter(name -> !stored.containsKey(name))
              .forEach(name -> missing.put(name, true));
          if (!missing.isEmpty()) {
            puts.add(new Change.Put((VertexId) key, new Update(missing, Map.of(), false, true)));
          }
        });
    page.clear();
    if (!puts.isEmpty()) {
      out.accept(puts);
    }
  }
}
