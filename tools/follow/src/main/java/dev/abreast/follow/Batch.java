package dev.abreast.follow;

import dev.abreast.model.Change;
import dev.abreast.model.EdgeId;
import dev.abreast.model.VertexId;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The net effect of some transactions: the last state of each row that they touched.
 *
 * <p>Row changes can't be applied one by one. Foreign keys hold only at a transaction's end, so a
 * row may come before the one that it refers to. And deleting a vertex removes its edges, which
 * would be wrong for a row that is inserted again while others still refer to it.
 */
final class Batch implements RowChanges {
  private static final int ROW_BYTES = 200;
  private static final int VALUE_BYTES = 48;
  private static final int UNLINK_BYTES = 100;

  /**
   * @param values null if the row is deleted
   * @param isNew whether it was absent before the batch
   */
  @SuppressWarnings("ArrayRecordComponent") // Rows are never compared.
  record Row(Table table, @Nullable Object @Nullable [] values, boolean isNew) {}

  private final Collection<Table> tables;
  private final Supplier<GraphReader> before;
  private final Set<Table> truncated = new HashSet<>();
  private final Map<Object, Row> rows = new LinkedHashMap<>();
  private final List<Change> unlinks = new ArrayList<>();

  /** The vertices that outlast a truncate, since no row can have their ids. */
  private final Set<VertexId> spared = new HashSet<>();

  /** The keys that the open transaction has removed, though it may insert them again. */
  private final List<Object> removing = new ArrayList<>();

  /**
   * The rows from before that a whole transaction has deleted. A later one with that key is new.
   */
  private final Set<Object> deleted = new HashSet<>();

  private long heapBytes;
  private int transactions;

  /**
   * @param before waits until the graph is at the state just before this batch
   */
  Batch(Collection<Table> tables, Supplier<GraphReader> before) {
    this.tables = tables;
    this.before = before;
  }

  int size() {
    return rows.size() + unlinks.size();
  }

  int transactions() {
    return transactions;
  }

  Set<Table> truncated() {
    return truncated;
  }

  List<Object> sparedIn(Table table) {
    return spared.stream()
        .filter(vertex -> table.link == null && vertex.label().equals(table.start.label()))
        .map(Object.class::cast)
        .toList();
  }

  /** How many rows each table gains, counted from its truncate if it has one. */
  Map<Table, Long> growth() {
    Map<Table, Long> growth = new HashMap<>();
    for (Row row : rows.values()) {
      boolean wasThere = !row.isNew() && !truncated.contains(row.table());
      growth.merge(row.table(), (row.values() == null ? 0L : 1L) - (wasThere ? 1 : 0), Long::sum);
    }
    return growth;
  }

  /** About how much memory it takes. */
  long heapBytes() {
    return heapBytes;
  }

  @Override
  public void insert(Table table, @Nullable Object[] values) {
    Object key = table.key(values);
    Row earlier = rows.get(key);
    keep(key, new Row(table, values, earlier == null || earlier.isNew()));
  }

  @Override
  public void update(Table table, @Nullable Object @Nullable [] old, @Nullable Object[] values) {
    Table.fill(values, old);
    Object key = table.key(values);
    Object oldKey = old == null ? key : table.key(old);
    Row earlier = rows.get(oldKey);
    Table.fill(values, earlier == null ? null : earlier.values());
    if (key.equals(oldKey)) {
      for (Table.Reference reference : table.references) {
        if (isPartlySent(reference, values)) {
          readBack(table, reference, key, values);
        }
      }
      keep(key, new Row(table, values, earlier != null && earlier.isNew()));
    } else {
      readBack(table, oldKey, values);
      remove(table, oldKey);
      insert(table, values);
    }
  }

  @Override
  public void delete(Table table, @Nullable Object[] old) {
    remove(table, table.key(old));
  }

  @Override
  public void truncate(Table table) {
    boolean isFirst = truncated.add(table);
    rows.replaceAll((_, row) -> row.table().equals(table) ? new Row(table, null, false) : row);
    Table.Reference link = table.link;
    if (link == null) {
      before
          .get()
          .vertices(
              table.start.label(),
              vertex -> {
                if (table.mayHave(vertex)) {
                  remove(table, vertex);
                } else if (spared.add(vertex)) {
                  charge(ROW_BYTES);
                }
              });
      return;
    }
    if (isFirst) {
      unlinkAll(table.start.label(), link);
    }
  }

  /** Each edge is named, since a pattern would also take those that a client links meanwhile. */
  private void unlinkAll(String label, Table.Reference link) {
    List<VertexId> starts = new ArrayList<>();
    GraphReader graph = before.get();
    graph.vertices(
        label,
        vertex -> {
          charge(VALUE_BYTES);
          starts.add(vertex);
        });
    for (List<VertexId> page : GraphReader.pages(starts)) {
      for (EdgeId edge : graph.edgesAt(page, true, link.type(), link.to().label())) {
        charge(
            UNLINK_BYTES + (edge.to().id() instanceof String id ? VALUE_BYTES + id.length() : 0));
        unlinks.add(Table.removal(edge));
      }
    }
  }

  @Override
  public void endTransaction() {
    transactions++;
    for (Object key : removing) {
      Row row = rows.get(key);
      if (row != null && row.values() == null && !row.isNew()) {
        deleted.add(key);
      }
    }
    removing.clear();
  }

  OldEdges.Outdated outdatedEdges(Lookups database) throws SQLException {
    return new OldEdges(rows, deleted, truncated, before, database).outdated(tables);
  }

  /** Gives the changes, with every vertex before any edge. */
  void write(OldEdges.Outdated outdated, Consumer<Change> out) {
    unlinks.forEach(out);
    outdated.unlinks().forEach(out);
    rows.forEach((key, row) -> {
      if (row.values() == null || deleted.contains(key)) {
        out.accept(Table.removal(key));
      }
      if (row.values() != null) {
        row.table().writeVertex(key, row.values(), row.isNew(), out);
      }
    });
    rows.forEach((key, row) -> {
      if (row.values() != null) {
        row.table().writeEdges(key, row.values(), row.isNew(), out);
      }
    });
  }

  /** Some columns of a foreign key may be sent, and others not. */
  private static boolean isPartlySent(Table.Reference reference, @Nullable Object[] values) {
    return !Table.isUnchanged(reference.to(), values)
        && !Table.hasNull(reference.to(), values)
        && reference.to().parts().stream()
            .anyMatch(part -> Table.isUnchanged(values[part.place()]));
  }

  /** A row with a new key is a new vertex, which needs the large values that were not sent. */
  private void readBack(Table table, Object oldKey, @Nullable Object[] values) {
    for (Table.Reference reference : table.references) {
      readBack(table, reference, oldKey, values);
    }
    readBack(table.properties, oldKey, values);
    for (int i = 0; i < values.length; i++) {
      if (Table.isUnchanged(values[i])) {
        throw table.keyLeftOut(i);
      }
    }
  }

  /** The columns of a foreign key are in its properties, or else in the id at its edge's end. */
  private void readBack(
      Table table, Table.Reference reference, Object oldKey, @Nullable Object[] values) {
    List<Integer> places = reference.to().parts().stream().map(Table.KeyPart::place).toList();
    readBack(table.propertiesOf(reference.to()), oldKey, values);
    if (places.stream().anyMatch(place -> Table.isUnchanged(values[place]))) {
      List<VertexId> start = List.of((VertexId) oldKey);
      var edges = before.get().edgesAt(start, true, reference.type(), reference.to().label());
      if (edges.size() == 1) {
        Table.texts(reference.to(), edges.getFirst().to())
            .forEach((place, text) ->
                values[place] = Table.isUnchanged(values[place]) ? text : values[place]);
      }
    }
  }

  private void readBack(List<Table.Property> properties, Object oldKey, @Nullable Object[] values) {
    List<Table.Property> unsent =
        properties.stream()
            .filter(property -> Table.isUnchanged(values[property.place()]))
            .toList();
    if (unsent.isEmpty()) {
      return;
    }
    List<String> names = unsent.stream().map(Table.Property::name).toList();
    Map<?, ?> stored =
        before.get().properties(List.of(oldKey), names).getOrDefault(oldKey, Map.of());
    for (Table.Property property : unsent) {
      Object value = stored.get(property.name());
      values[property.place()] = value == null ? null : new Table.Stored(value);
    }
  }

  private void remove(Table table, Object key) {
    removing.add(key);
    Row earlier = rows.get(key);
    keep(key, new Row(table, null, earlier != null && earlier.isNew()));
  }

  private void keep(Object key, Row row) {
    Row earlier = rows.put(key, row);
    charge(bytesOf(row) - (earlier == null ? 0 : bytesOf(earlier)));
  }

  private static long bytesOf(Row row) {
    long bytes = ROW_BYTES;
    if (row.values() != null) {
      for (Object value : row.values()) {
        bytes += value instanceof String text ? VALUE_BYTES + text.length() : Integer.BYTES;
      }
    }
    return bytes;
  }

  private void charge(long bytes) {
    heapBytes += bytes;
    if (heapBytes > Runtime.getRuntime().maxMemory() / 2) {
      throw new CannotFollow(
          "a transaction of over %,d rows does not fit this process's memory: raise -Xmx in ABREAST_JAVA_OPTS, or run with --recopy"
              .formatted(size()));
    }
  }
}
