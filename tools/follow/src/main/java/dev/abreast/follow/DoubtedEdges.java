package dev.abreast.follow;

import static java.util.stream.Collectors.joining;

import dev.abreast.follow.Table.Reference;
import dev.abreast.model.EdgeId;
import dev.abreast.model.VertexId;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the edges that a backlog would remove, and that may be a client's. If a copy lacks {@link
 * NullMarks}, a key that moves looks just like one that was null beside a client's edge.
 *
 * <p>Nothing records the release that made a copy. But its publication is older than it, so what
 * PostgreSQL last wrote before the publication is as the copy found it.
 */
final class DoubtedEdges {
  private static final int MOST_SHOWN = 3;

  private final Connection connection;
  private final GraphReader graph;
  private final String follower;
  private final String ageOfCopy;

  /** By their rows, the ends whose edges stay. Null if none does. */
  private final Map<VertexId, @Nullable VertexId> page = new HashMap<>();

  private final Map<String, Long> countsByType = new TreeMap<>();
  private final List<EdgeId> examples = new ArrayList<>();

  /** {@code connection} is in the snapshot up to which the backlog goes. */
  DoubtedEdges(Connection connection, String follower, GraphReader graph) {
    this.connection = connection;
    this.graph = graph;
    this.follower = follower;
    // An age is negative past 2^31 transactions, and then proves nothing.
    ageOfCopy =
        "(SELECT age(xmin) FROM pg_publication WHERE pubname = '%s' AND age(xmin) > 0)"
            .formatted(follower);
  }

  /** Whether a row of this table has a mark that only the copy itself can have written. */
  private boolean provesMarkedCopy(Table table) throws SQLException {
    for (var mark : table.nullMarks().entrySet()) {
      String column = Postgres.quoted(table.columns.get(mark.getKey()).name());
      var row = Rows.first(connection, table, column + " IS NULL AND age(xmin) > " + ageOfCopy);
      if (row != null
          && graph.properties(List.of(table.key(row)), List.of(mark.getValue())).values().stream()
              .anyMatch(stored -> stored.containsValue(true))) {
        return true;
      }
    }
    return false;
  }

  /** Notes those of one table. */
  void find(Table table, StreamedRows backlog) throws SQLException {
    if (backlog.isTruncated() || backlog.count() == 0) {
      return;
    }
    for (Reference reference : table.references) {
      if (mayHaveBeenNull(table, reference)) {
        find(table, reference, backlog);
      }
    }
  }

  /** Throws if it has found any, unless one of these tables shows that the copy has its marks. */
  void requireNone(List<Table> tables) throws SQLException {
    if (examples.isEmpty()) {
      return;
    }
    for (Table table : tables) {
      if (provesMarkedCopy(table)) {
        return;
      }
    }
    throw CannotFollow.removesDoubtedEdges(
        countsByType.entrySet().stream()
            .map(each -> "%,d of the type %s".formatted(each.getValue(), each.getKey()))
            .collect(joining(" and ")),
        examples.stream().map(edge -> edge.from() + " to " + edge.to()).collect(joining(", ")),
        follower);
  }

  private boolean mayHaveBeenNull(Table table, Reference reference) throws SQLException {
    // From PostgreSQL 18 on, NOT NULL has a constraint, which may be validated later.
    String wasNeverNull =
        """
        SELECT 1 FROM pg_attribute a
        WHERE attrelid = ?::oid AND attname = ?::name AND attnotnull AND age(a.xmin) > %1$s
          AND NOT EXISTS (
            SELECT FROM pg_constraint k
            WHERE conrelid = attrelid AND contype = 'n' AND attnum = ANY (conkey)
              AND NOT (convalidated AND age(k.xmin) > %1$s))\
        """
            .formatted(ageOfCopy);
    for (int place : table.nullMarksOf(reference.to()).keySet()) {
      String column = table.columns.get(place).name();
      if (Postgres.texts(connection, wasNeverNull, table.relation.oid(), column).isEmpty()) {
        return true;
      }
    }
    return false;
  }

  private void find(Table table, Reference reference, StreamedRows backlog) throws SQLException {
    Rows.read(
        connection,
        table,
        row -> {
          VertexId key = (VertexId) table.key(row);
          StreamedRows.Row sent = backlog.get(key);
          if (sent != null && key.equals(sent.origin())) {
            page.put(key, sent.hasMovedAgain() ? null : table.vertex(reference.to(), row));
            if (page.size() == GraphReader.PAGE_IDS) {
              flush(reference);
            }
          }
        });
    flush(reference);
  }

  private void flush(Reference reference) {
    if (page.isEmpty()) {
      return;
    }
    List<VertexId> starts = List.copyOf(page.keySet());
    for (EdgeId edge : graph.edgesAt(starts, true, reference.type(), reference.to().label())) {
      if (!edge.to().equals(page.get(edge.from()))) {
        countsByType.merge(edge.type(), 1L, Long::sum);
        if (examples.size() < MOST_SHOWN) {
          examples.add(edge);
        }
      }
    }
    page.clear();
  }
}
