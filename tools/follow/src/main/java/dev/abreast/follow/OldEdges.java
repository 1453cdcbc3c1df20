package dev.abreast.follow;

import static java.util.stream.Collectors.toSet;

import dev.abreast.follow.Batch.Row;
import dev.abreast.follow.Table.Reference;
import dev.abreast.model.Change;
import dev.abreast.model.EdgeId;
import dev.abreast.model.VertexId;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What becomes of the edges that the graph has before a {@link Batch}.
 *
 * <p>PostgreSQL doesn't say what a foreign key was before an update, so that is read from the
 * graph. Of a row's edges, only the one to the vertex that its stored key names is the follower's.
 * An edge that stays is left alone, since it may carry a user's own properties. And a deleted
 * vertex must not take with it an edge whose row still refers to it, which would never come back.
 */
final class OldEdges {
  /**
   * @param unlinks remove the edges whose foreign keys now lead elsewhere
   * @param isForPresent whether an edge counts as the user's own only since PostgreSQL has no row
   *     for it by now
   */
  record Outdated(List<Change> unlinks, boolean isForPresent) {}

  private final Map<Object, Row> rows;
  private final Set<Object> deleted;
  private final Set<Table> truncated;
  private final Supplier<GraphReader> before;
  private final Lookups database;

  /** The keys of the rows that each table had before, of those in the batch. */
  private final Map<Table, List<Object>> oldKeys = new HashMap<>();

  private final Map<String, List<VertexId>> deletedByLabel = new HashMap<>();
  private boolean hasAskedDatabase;

  OldEdges(
      Map<Object, Row> rows,
      Set<Object> deleted,
      Set<Table> truncated,
      Supplier<GraphReader> before,
      Lookups database) {
    this.rows = rows;
    this.deleted = deleted;
    this.truncated = truncated;
    this.before = before;
    this.database = database;
    rows.forEach((key, row) -> {
      if (!row.isNew()) {
        oldKeys.computeIfAbsent(row.table(), _ -> new ArrayList<>()).add(key);
        if (key instanceof VertexId vertex && deleted.contains(key)) {
          deletedByLabel.computeIfAbsent(vertex.label(), _ -> new ArrayList<>()).add(vertex);
        }
      }
    });
  }

  /**
   * @throws CannotFollow if a row still refers to one that is deleted
   */
  Outdated outdated(Collection<Table> tables) throws SQLException {
    List<Change> unlinks = new ArrayList<>();
    for (Table table : tables) {
      for (Reference reference : table.references) {
        List<EdgeId> rewritten = rewritten(table, reference);
        requireOnly(rewritten, table, reference, false);
        superseded(rewritten, table, reference).forEach(edge -> unlinks.add(Table.removal(edge)));
      }
      if (table.link != null) {
        List<EdgeId> removed =
            oldKeysOf(table).stream().filter(deleted::contains).map(EdgeId.class::cast).toList();
        requireOnly(removed, table, table.link, false);
        requireOnly(removed, table, table.link, true);
      }
    }
    return new Outdated(unlinks, hasAskedDatabase);
  }

  /**
   * A foreign key's edges from the rows that give it anew, and from deleted ones if those count.
   */
  private List<EdgeId> rewritten(Table table, Reference reference) {
    boolean withDeleted =
        !truncated.contains(table) && deletedByLabel.containsKey(reference.to().label());
    List<VertexId> starts = new ArrayList<>();
    for (Object key : oldKeysOf(table)) {
      var values = valuesOf(key);
      if (values == null ? withDeleted : !Table.isUnchanged(reference.to(), values)) {
        starts.add((VertexId) key);
      }
    }
    return starts.isEmpty()
        ? List.of()
        : before.get().edgesAt(starts, true, reference.type(), reference.to().label());
  }

  /** Those of the edges that a foreign key gave, and gives no longer. */
  private List<EdgeId> superseded(List<EdgeId> rewritten, Table table, Reference reference) {
    Predicate<EdgeId> isLeft =
        edge -> {
          var values = valuesOf(edge.from());
          return values != null
              && !deleted.contains(edge.from())
              && !edge.to().equals(table.vertex(reference.to(), values));
        };
    Set<VertexId> starts = rewritten.stream().filter(isLeft).map(EdgeId::from).collect(toSet());
    List<EdgeId> given =
        fittingTheirRows(
            rewritten.stream().filter(edge -> starts.contains(edge.from())).toList(),
            table,
            reference);
    Set<VertexId> seen = new HashSet<>();
    for (EdgeId edge : given) {
      if (!seen.add(edge.from())) {
        throw new CannotFollow(
            "%s has several edges of the type %s, and nothing shows which one its foreign key gave. Remove your own, or link them with a key, and run this again"
                .formatted(edge.from(), edge.type()));
      }
    }
    List<EdgeId> left = given.stream().filter(isLeft).toList();
    requireKeysWereSet(left, table, reference);
    return left;
  }

  /**
   * Throws if an edge is at a row whose foreign key is marked as null. It can't just go on, since a
   * follower of an earlier release may have set that key and left the mark.
   */
  private void requireKeysWereSet(List<EdgeId> edges, Table table, Reference reference) {
    List<String> marks = List.copyOf(table.nullMarksOf(reference.to()).values());
    List<Object> starts =
        edges.stream()
            .filter(edge -> !deleted.contains(edge.to()))
            .<Object>map(EdgeId::from)
            .toList();
    if (marks.isEmpty() || starts.isEmpty()) {
      return;
    }
    before
        .get()
        .properties(starts, marks)
        .forEach((start, stored) -> {
          if (stored.containsValue(true)) {
            throw new CannotFollow(
                "%s has an edge of the type %s, though its foreign key was NULL. Remove that edge, or link it with a key, and run this again"
                    .formatted(start, reference.type()));
          }
        });
  }

  /**
   * Throws unless the edges at deleted vertices are all among {@code rewritten}, or the user's own.
   * If one of those still leads there, the commit that links it again is refused.
   */
  private void requireOnly(
      List<EdgeId> rewritten, Table table, Reference reference, boolean isAtStart)
      throws SQLException {
    String label = isAtStart ? table.start.label() : reference.to().label();
    String other = isAtStart ? reference.to().label() : table.start.label();
    List<VertexId> ends = deletedByLabel.get(label);
    if (ends == null || truncated.contains(table)) {
      return;
    }
    Set<EdgeId> released = new HashSet<>(rewritten);
    released.removeIf(edge -> !deleted.contains(isAtStart ? edge.from() : edge.to()));
    if (before.get().countEdges(ends, isAtStart, reference.type(), other) <= released.size()) {
      return;
    }
    List<EdgeId> others = before.get().edgesAt(ends, isAtStart, reference.type(), other);
    others.removeIf(released::contains);
    for (EdgeId edge : fittingTheirRows(others, table, reference)) {
      if (isOfRow(edge, table, reference)) {
        throw CannotFollow.withoutNewCopy(
            "a foreign key does not hold, or spells its key otherwise: a row of %s still refers to a row under %s that is gone"
                .formatted(table.relation.name(), label));
      }
    }
  }

  /** Leaves out the edges whose rows in the graph show that they are not the foreign key's. */
  private List<EdgeId> fittingTheirRows(List<EdgeId> edges, Table table, Reference reference) {
    List<String> names =
        table.propertiesOf(reference.to()).stream().map(Table.Property::name).toList();
    if (table.link != null || names.isEmpty() || edges.isEmpty()) {
      return edges;
    }
    List<Object> starts = edges.stream().<Object>map(EdgeId::from).distinct().toList();
    Map<Object, Map<?, ?>> stored = before.get().properties(starts, names);
    return edges.stream()
        .filter(edge ->
            table.mayName(reference.to(), stored.getOrDefault(edge.from(), Map.of()), edge.to()))
        .toList();
  }

  /** Whether PostgreSQL has a row for an edge, which is otherwise the user's own. */
  private boolean isOfRow(EdgeId edge, Table table, Reference reference) throws SQLException {
    hasAskedDatabase = true;
    Map<Integer, String> wanted = Table.texts(table.start, edge.from());
    wanted.putAll(Table.texts(reference.to(), edge.to()));
    try {
      for (var row : database.inTable(table.relation, open -> Rows.matching(open, table, wanted))) {
        if (edge.from().equals(table.vertex(table.start, row))
            && edge.to().equals(table.vertex(reference.to(), row))) {
          return true;
        }
      }
    } catch (SQLException e) {
      // An id that is no value of the key's type names no row.
      if (!String.valueOf(e.getSQLState()).startsWith("22")) {
        throw e;
      }
    }
    return false;
  }

  private List<Object> oldKeysOf(Table table) {
    return oldKeys.getOrDefault(table, List.of());
  }

  /** Null for a row that is deleted. */
  private @Nullable Object @Nullable [] valuesOf(Object key) {
    return Objects.requireNonNull(rows.get(key)).values();
  }
}
