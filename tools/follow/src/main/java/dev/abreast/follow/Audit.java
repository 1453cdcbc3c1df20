package dev.abreast.follow;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import dev.abreast.follow.CatalogWatch.Doubts;
import dev.abreast.model.Change;
import dev.abreast.model.EdgeId;
import dev.abreast.model.VertexId;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds out from the rows what the catalog can't say: whether all that happened to a table is in
 * the stream.
 *
 * <p>It takes a snapshot of the database, and reads the stream from the graph's place up to that
 * snapshot without applying it. A new partition must then have as many rows as the stream gave it.
 * In a rewritten one each row must be as the stream left it, or else as the graph has it, and its
 * table must have lost none. The same goes for a table that was rewritten as a column was altered.
 * A column whose name may have meant another in the stream must have the values that the stream
 * left.
 */
final class Audit implements RowChanges {
  private static final long WAIT_MILLIS = 250;
  private static final int CHECK_TRANSACTIONS = 10_000;
  private static final int PAGE_CHARS = 4 << 20;
  private static final long MOST_STREAMED_BYTES = Runtime.getRuntime().maxMemory() / 3 * 2;

  private final Connection connection;
  private final Slot slot;
  private final CatalogWatch watch;
  private final Decoder decoder;
  private final GraphReader graph;
  private final Map<String, Table> tables;
  private final List<Table> unmarked;
  private final Doubts doubts;
  private final List<CatalogAssumption> facts;
  private final Snapshot checked;
  private final Snapshot snapshot;

  /** For each table to compare. */
  private final Map<Table, StreamedRows> streamed = new LinkedHashMap<>();

  /** For each new partition, the stream's inserts less its deletes. */
  private final Map<Long, Long> counts = new HashMap<>();

  /** Rows by their keys in the graph. {@link Table#UNCHANGED} marks what is not to be compared. */
  private final Map<Object, @Nullable Object[]> page = new LinkedHashMap<>();

  private final List<String> overfullLabels = new ArrayList<>();
  private final List<Long> rowsAtPlace = new ArrayList<>();
  private long streamedBytes;
  private long pageChars;
  private boolean doubtsEarlierStates;

  /**
   * @param connection for this alone
   * @param decoder at the graph's place
   * @param unmarked the tables for {@link #markNulls}
   */
  Audit(
      Connection connection,
      Slot slot,
      CatalogWatch watch,
      Decoder decoder,
      GraphReader graph,
      Map<String, Table> tables,
      List<Table> unmarked)
      throws SQLException {
    this.unmarked = unmarked;
    this.connection = connection;
    this.slot = slot;
    this.watch = watch;
    this.decoder = decoder;
    this.graph = graph;
    this.tables = tables;
    doubts = watch.beginAudit();
    facts = watch.facts();
    checked = watch.lastSnapshot();
    doubts.added().keySet().forEach(oid -> counts.put(oid, 0L));
    for (Table table : tables.values()) {
      if (doubts.isOfAllRows()
          || isRewritten(table)
          || !doubtedPlaces(table).isEmpty()
          || unmarked.contains(table)) {
        streamed.put(table, new StreamedRows(table));
      }
    }
    Set<Table> read = new HashSet<>(streamed.keySet());
    doubts.added().values().forEach(name -> read.add(table(name)));
    Locks.beginReading(
        connection, slot.connection, "", read.stream().map(table -> table.relation).toList());
    snapshot = Snapshot.of(connection);
    watch.check();
  }

  /**
   * Returns the position up to which the stream holds no change of schema that the watch had not
   * seen when this began.
   *
   * @throws CannotFollow if rows have changed outside the stream
   */
  long run(SlotStream stream) throws SQLException, InterruptedException {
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
    for (var entry : streamed.entrySet()) {
      if (entry.getValue().isForgotten()) {
        throw new CannotFollow(
            "the backlog changes too many rows of %s to compare them in this process's memory: raise -Xmx in ABREAST_JAVA_OPTS, or run with --recopy"
                .formatted(entry.getKey().relation.name()));
      }
      compareColumns(entry.getKey(), entry.getValue());
      if (doubts.isOfAllRows() || isRewritten(entry.getKey())) {
        compare(entry.getKey(), entry.getValue());
      }
    }
    for (long oid : doubts.rewritten().keySet()) {
      // It takes one rewrite to make a partition unlogged, unless it began so, and one to undo
      // that.
      doubtsEarlierStates |=
          UnseenEntries.rewritesOf(slot.connection, oid)
              >= (doubts.added().containsKey(oid) ? 1 : 2);
    }
    return watch.facts().equals(facts) ? decoder.place().lsn() : checkedLsn;
  }

  /**
   * Whether later writes may have covered up what this looked for, since it sees only the last
   * state of each row. That is so for a doubted column in rows that the stream has, and for a
   * partition that may have been unlogged for a time.
   */
  boolean doubtsEarlierStates() {
    return doubtsEarlierStates;
  }

  /** After an audit of all rows: the labels that have more vertices than their tables have rows. */
  List<String> overfullLabels() {
    return overfullLabels;
  }

  /**
   * After an audit of all rows: the tables that the stream truncates while the graph has data for
   * them. Nothing shows how many rows they had, so {@link #rowsAtPlace} counts all of that data.
   */
  List<Table> uncountedTables() {
    return streamed.entrySet().stream()
        .filter(entry -> entry.getValue().isTruncated() && graph.count(entry.getKey()) > 0)
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * After the audit: gives the {@link NullMarks} that the graph lacks, a page at a time.
   *
   * @throws CannotFollow if the backlog removes {@link DoubtedEdges} without the user's word
   */
  void markNulls(Bookmark bookmark, Consumer<List<Change>> out) throws SQLException {
    if (!bookmark.mayUnlink()) {
      DoubtedEdges doubted = new DoubtedEdges(connection, slot.name, graph);
      for (Table table : unmarked) {
        doubted.find(table, requireNonNull(streamed.get(table)));
      }
      doubted.requireNone(bookmark.hasAddedMarks() ? List.of() : unmarked);
    }
    for (Table table : unmarked) {
      new NullMarks(table, graph, out).write(connection, requireNonNull(streamed.get(table)));
    }
  }

  /** After an audit of all rows: the {@link RowCounts}. */
  List<Long> rowsAtPlace() {
    return rowsAtPlace;
  }

  @Override
  public void insert(Table table, @Nullable Object[] values) {
    count(1);
    note(table, rows -> rows.insert(values));
  }

  @Override
  public void update(Table table, @Nullable Object @Nullable [] old, @Nullable Object[] values) {
    note(table, rows -> rows.update(old, values));
  }

  @Override
  public void delete(Table table, @Nullable Object[] old) {
    count(-1);
    note(table, rows -> rows.delete(old));
  }

  @Override
  public void truncate(Table table) {
    if (snapshot.shows(decoder.transaction())) {
      counts.replaceAll(
          (oid, count) -> table.relation.name().equals(doubts.added().get(oid)) ? 0L : count);
    }
    note(table, StreamedRows::truncate);
  }

  @Override
  public void endTransaction() {}

  private void count(int change) {
    if (snapshot.shows(decoder.transaction())) {
      counts.computeIfPresent(decoder.relation(), (_, count) -> count + change);
    }
  }

  private void note(Table table, Consumer<StreamedRows> change) {
    StreamedRows rows = streamed.get(table);
    if (rows != null && snapshot.shows(decoder.transaction())) {
      streamedBytes -= rows.heapBytes();
      change.accept(rows);
      doubtsEarlierStates |=
          isAltered(table) || doubts.columns().containsKey(table.relation.name());
      streamedBytes += rows.heapBytes();
      if (streamedBytes > MOST_STREAMED_BYTES) {
        StreamedRows largest =
            Collections.max(streamed.values(), comparingLong(StreamedRows::heapBytes));
        streamedBytes -= largest.heapBytes();
        largest.forget();
      }
    }
  }

  private void requireCount(long oid, long count) throws SQLException {
    if (Rows.count(connection, Catalog.rowsOf(connection, oid)) != count) {
      String name = Postgres.texts(connection, "SELECT ?::oid::regclass::text", oid).getFirst();
      throw CannotFollow.unseenPartition(name, String.valueOf(doubts.added().get(oid)));
    }
  }

  private List<Integer> doubtedPlaces(Table table) {
    Set<String> names = doubts.columns().getOrDefault(table.relation.name(), Set.of());
    return IntStream.range(0, table.columns.size())
        .filter(place -> names.contains(table.columns.get(place).name()))
        .boxed()
        .toList();
  }

  private void compareColumns(Table table, StreamedRows touched) throws SQLException {
    List<Integer> places = doubtedPlaces(table);
    AtomicLong missing = new AtomicLong(touched.count());
    if (places.isEmpty() || missing.get() == 0) {
      return;
    }
    Rows.read(
        connection,
        table,
        row -> {
          StreamedRows.Row sent = touched.get(table.key(row));
          if (sent != null) {
            missing.decrementAndGet();
            for (int place : places) {
              if (sent.differs(row, place)) {
                throw otherValues(table.relation.name() + "." + table.columns.get(place).name());
              }
            }
            compareUnsent(table, sent, row, places);
          }
        });
    comparePage(table);
    if (missing.get() != 0) {
      throw otherValues("the key of " + table.relation.name());
    }
  }

  /** A large value may have been left out because it was another column's. */
  private void compareUnsent(
      Table table, StreamedRows.Row sent, @Nullable Object[] row, List<Integer> doubted) {
    Object origin = sent.origin();
    if (origin != null && !doubted.stream().allMatch(sent::isSent)) {
      for (int place = 0; place < row.length; place++) {
        row[place] = doubted.contains(place) && !sent.isSent(place) ? row[place] : Table.UNCHANGED;
      }
      compareWithGraph(table, origin, row);
    }
  }

  private static CannotFollow otherValues(String subject) {
    return CannotFollow.withoutNewCopy(
            subject
                + " has other values than PostgreSQL sent, as after the name of a column has passed to another")
        .kept();
  }

  private void compare(Table table, StreamedRows touched) throws SQLException {
    if (isRewritten(table)) {
      require(!touched.hasInsertedTwice(), table);
      require(touched.isTruncated() || graph.count(touched.keys(true)) == 0, table);
      require(surplus(table, touched) == 0, table);
    }
    Rows.readPartitions(
        connection,
        table,
        doubts.isOfAllRows() || isAltered(table) ? Set.of() : doubts.rewritten().keySet(),
        row -> {
          Object key = table.key(row);
          StreamedRows.Row sent = touched.get(key);
          if (sent == null) {
            require(!touched.isTruncated() && !touched.has(key), table);
            doubtsEarlierStates |= isRewritten(table);
            compareWithGraph(table, key, row);
          } else {
            compareSent(table, sent, row);
          }
        });
    comparePage(table);
    if (doubts.isOfAllRows()) {
      long surplus = surplus(table, touched);
      rowsAtPlace.add(graph.count(table) - surplus);
      if (table.link == null && surplus > 0) {
        overfullLabels.add(table.start.label());
      }
    }
  }

  /** How many more rows than PostgreSQL the graph will have, once the stream has applied. */
  private long surplus(Table table, StreamedRows touched) throws SQLException {
    long count = touched.count();
    if (!touched.isTruncated()) {
      count += graph.count(table) - graph.count(touched.keys(false));
    }
    return count - Rows.count(connection, Slot.only(table.relation));
  }

  /** What the stream never sent of a row must be as the graph has it. */
  private void compareSent(Table table, StreamedRows.Row sent, @Nullable Object[] row) {
    boolean isWhole = true;
    for (int place = 0; place < row.length; place++) {
      require(!sent.differs(row, place), table);
      isWhole &= sent.isSent(place);
      row[place] = sent.isSent(place) ? Table.UNCHANGED : row[place];
    }
    if (!isWhole) {
      require(sent.origin() != null, table);
      compareWithGraph(table, requireNonNull(sent.origin()), row);
    }
  }

  private void compareWithGraph(Table table, Object key, @Nullable Object[] row) {
    page.put(key, row);
    pageChars += Table.chars(row);
    if (page.size() == GraphReader.PAGE_IDS || pageChars > PAGE_CHARS) {
      comparePage(table);
    }
  }

  private boolean isRewritten(Table table) {
    return isAltered(table) || doubts.rewritten().containsValue(table.relation.name());
  }

  private boolean isAltered(Table table) {
    return doubts.altered().containsKey(table.relation.name());
  }

  private void comparePage(Table table) {
    if (page.isEmpty()) {
      return;
    }
    List<String> names = table.properties.stream().map(Table.Property::name).toList();
    Map<Object, Map<?, ?>> stored = graph.properties(List.copyOf(page.keySet()), names);
    page.forEach((key, row) -> {
      Map<?, ?> properties = stored.get(key);
      require(properties != null && table.matches(row, properties), table);
    });
    table.references.forEach(reference -> compareEdges(table, reference));
    page.clear();
    pageChars = 0;
  }

  /** Other edges may be the user's own, unless nothing else shows that a key has become null. */
  private void compareEdges(Table table, Table.Reference reference) {
    List<VertexId> starts = page.keySet().stream().map(VertexId.class::cast).toList();
    Set<EdgeId> found =
        new HashSet<>(graph.edgesAt(starts, true, reference.type(), reference.to().label()));
    Set<VertexId> linked = found.stream().map(EdgeId::from).collect(toSet());
    List<Integer> places = reference.to().parts().stream().map(Table.KeyPart::place).toList();
    for (VertexId from : starts) {
      var row = requireNonNull(page.get(from));
      if (places.stream().anyMatch(place -> Table.isUnchanged(row[place]))) {
        continue;
      }
      VertexId to = table.vertex(reference.to(), row);
      if (to != null) {
        require(found.contains(new EdgeId(from, reference.type(), to)), table);
      } else if (isRewritten(table) && linked.contains(from)) {
        require(
            table.properties.stream()
                .anyMatch(
                    property -> places.contains(property.place()) && row[property.place()] == null),
            table);
      }
    }
  }

  private void require(boolean holds, Table table) {
    if (!holds && isAltered(table)) {
      String name = table.relation.name();
      throw CannotFollow.withoutNewCopy(
              "the column %s.%s has been altered, and the table's rows now differ from the graph's"
                  .formatted(name, doubts.altered().get(name)))
          .kept();
    } else if (!holds && !isRewritten(table) && !doubts.isOfAllRows()) {
      throw otherValues(table.relation.name());
    } else if (!holds) {
      String cause =
          isRewritten(table)
              ? "a partition of %s has been rewritten, and the rows differ from those that PostgreSQL sent, as after it was unlogged for a time"
              : "the graph lacks rows of %s or has other values, as after an earlier release has cut a value or let another follower share its label";
      throw CannotFollow.withoutNewCopy(cause.formatted(table.relation.name())).kept();
    }
  }

  private Table table(String name) {
    return requireNonNull(tables.get(name));
  }
}
