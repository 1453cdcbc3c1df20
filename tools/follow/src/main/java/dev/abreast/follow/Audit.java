package dev.abreast.follow;

import static java.util.Objects.requireNonNull;

import dev.abreast.follow.CatalogWatch.Doubts;
import dev.abreast.model.EdgeId;
import dev.abreast.model.VertexId;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds out from the rows what the catalog can't say: whether all that happened to a table is in
 * the stream.
 *
 * <p>It takes a snapshot of the database, and reads the stream from the graph's place up to that
 * snapshot without applying it. A new partition must then have as many rows as the stream gave it.
 * In a rewritten one each row must be as the stream left it, or else as the graph has it, and its
 * table must have lost none.
 */
final class Audit implements RowChanges {
  private static final long WAIT_MILLIS = 250;
  private static final int CHECK_TRANSACTIONS = 10_000;
  private static final int PAGE_CHARS = 4 << 20;

  /** In place of a row's digest. */
  private static final long DELETED = 0;

  private static final long UNKNOWN = 1;

  private final Connection connection;
  private final CatalogWatch watch;
  private final Decoder decoder;
  private final GraphReader graph;
  private final Map<String, Table> tables;
  private final Doubts doubts;
  private final Snapshot checked;
  private final Snapshot snapshot;

  /** For each table to compare, the digest of every row that the stream has touched. */
  private final Map<Table, Map<Object, Long>> streamed = new LinkedHashMap<>();

  private final Set<Table> truncated = new HashSet<>();

  /** For each new partition, the stream's inserts less its deletes. */
  private final Map<Long, Long> counts = new HashMap<>();

  private final Map<Object, @Nullable Object[]> page = new LinkedHashMap<>();
  private long pageChars;

  /**
   * @param connection for this alone
   * @param decoder at the graph's place
   */
  Audit(
      Connection connection,
      CatalogWatch watch,
      Decoder decoder,
      GraphReader graph,
      Map<String, Table> tables)
      throws SQLException {
    this.connection = connection;
    this.watch = watch;
    this.decoder = decoder;
    this.graph = graph;
    this.tables = tables;
    doubts = watch.beginAudit();
    checked = watch.lastSnapshot();
    doubts.added().keySet().forEach(oid -> counts.put(oid, 0L));
    for (Table table : tables.values()) {
      if (doubts.isOfAllRows() || isRewritten(table)) {
        streamed.put(table, new HashMap<>());
      }
    }
    Set<Table> read = new HashSet<>(streamed.keySet());
    doubts.added().values().forEach(name -> read.add(table(name)));
    // The lock comes first, since a snapshot from before a rewrite would see no rows.
    connection.setAutoCommit(false);
    Postgres.execute(
        connection, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; " + Rows.lock(read));
    snapshot = Snapshot.of(connection);
    watch.check();
  }

  /**
   * Returns the position up to which the stream holds only transactions that the watch had looked
   * past when this began.
   *
   * @throws CannotFollow if rows have changed outside the stream
   */
  long run(Slot slot, SlotStream stream) throws SQLException, InterruptedException {
    long checkedLsn = decoder.place().lsn();
    boolean isChecked = true;
    long endLsn = slot.sendHeartbeat();
    while (decoder.isRepeating() || decoder.place().lsn() < endLsn) {
      ByteBuffer message = stream.next(WAIT_MILLIS);
      if (message != null) {
        decoder.read(message, this);
        isChecked &= checked.shows(decoder.transaction());
        checkedLsn = isChecked ? decoder.place().lsn() : checkedLsn;
      }
      if (message == null || watch.uncheckedCount() > CHECK_TRANSACTIONS) {
        watch.check();
      }
    }
    watch.check();
    for (var count : counts.entrySet()) {
      requireCount(count.getKey(), count.getValue());
    }
    for (Table table : streamed.keySet()) {
      compare(table);
    }
    return checkedLsn;
  }

  @Override
  public void insert(Table table, @Nullable Object[] values) {
    count(1);
    note(table, values, false);
  }

  @Override
  public void update(Table table, @Nullable Object @Nullable [] old, @Nullable Object[] values) {
    Table.fill(values, old);
    if (old != null) {
      note(table, old, true);
    }
    note(table, values, false);
  }

  @Override
  public void delete(Table table, @Nullable Object[] old) {
    count(-1);
    note(table, old, true);
  }

  @Override
  public void truncate(Table table) {
    if (snapshot.shows(decoder.transaction())) {
      counts.replaceAll(
          (oid, count) -> table.relation.name().equals(doubts.added().get(oid)) ? 0L : count);
      truncated.add(table);
      streamed.computeIfPresent(table, (_, _) -> new HashMap<>());
    }
  }

  @Override
  public void endTransaction() {}

  private void count(int change) {
    if (snapshot.shows(decoder.transaction())) {
      counts.computeIfPresent(decoder.relation(), (_, count) -> count + change);
    }
  }

  private void note(Table table, @Nullable Object[] values, boolean isDeleted) {
    Map<Object, Long> rows = streamed.get(table);
    if (rows != null && snapshot.shows(decoder.transaction())) {
      rows.put(table.key(values), isDeleted ? DELETED : digest(values));
    }
  }

  private static long digest(@Nullable Object[] values) {
    long digest = 1;
    for (Object value : values) {
      if (Table.isUnchanged(value)) {
        return UNKNOWN;
      }
      digest = digest * 1_000_003 + (value == null ? -1 : value.hashCode());
    }
    return digest | 2;
  }

  private void requireCount(long oid, long count) throws SQLException {
    if (Rows.count(connection, Catalog.rowsOf(connection, oid)) != count) {
      String name = Postgres.texts(connection, "SELECT ?::oid::regclass::text", oid).getFirst();
      throw CannotFollow.unseenPartition(name, String.valueOf(doubts.added().get(oid)));
    }
  }

  private void compare(Table table) throws SQLException {
    Map<Object, Long> touched = requireNonNull(streamed.get(table));
    boolean isEmptied = truncated.contains(table);
    if (isRewritten(table)) {
      long count = touched.values().stream().filter(digest -> digest != DELETED).count();
      count += isEmptied ? 0 : graph.count(table) - graph.count(List.copyOf(touched.keySet()));
      require(count == Rows.count(connection, Slot.only(table.relation)), table);
    }
    Rows.readPartitions(
        connection,
        table,
        doubts.isOfAllRows() ? Set.of() : doubts.rewritten().keySet(),
        row -> {
          Object key = table.key(row);
          Long digest = touched.get(key);
          if (digest != null) {
            require(digest == UNKNOWN || digest == digest(row), table);
            return;
          }
          require(!isEmptied, table);
          page.put(key, row);
          for (Object value : row) {
            pageChars += value instanceof String text ? text.length() : 0;
          }
          if (page.size() == GraphReader.PAGE_IDS || pageChars > PAGE_CHARS) {
            comparePage(table);
          }
        });
    comparePage(table);
  }

  private boolean isRewritten(Table table) {
    return doubts.rewritten().containsValue(table.relation.name());
  }

  private void comparePage(Table table) {
    if (page.isEmpty()) {
      return;
    }
    Map<Object, Map<?, ?>> stored = graph.properties(List.copyOf(page.keySet()));
    page.forEach((key, row) -> {
      Map<?, ?> properties = stored.get(key);
      require(properties != null && table.matches(row, properties), table);
    });
    for (Table.Reference reference : table.references) {
      List<VertexId> starts = page.keySet().stream().map(VertexId.class::cast).toList();
      Collection<EdgeId> expected = new ArrayList<>();
      for (VertexId from : starts) {
        VertexId to = table.vertex(reference.to(), requireNonNull(page.get(from)));
        if (to != null) {
          expected.add(new EdgeId(from, reference.type(), to));
        }
      }
      var found = graph.edgesAt(starts, true, reference.type(), reference.to().label());
      require(new HashSet<>(found).containsAll(expected), table);
    }
    page.clear();
    pageChars = 0;
  }

  private void require(boolean holds, Table table) {
    if (!holds) {
      String cause =
          isRewritten(table)
              ? "a partition of %s has been rewritten, and the rows differ from those that PostgreSQL sent, as after it was unlogged for a time"
              : "the graph lacks rows of %s or has other values, as after its label was shared with another follower";
      throw CannotFollow.withoutNewCopy(cause.formatted(table.relation.name())).kept();
    }
  }

  private Table table(String name) {
    return requireNonNull(tables.get(name));
  }
}
