package dev.abreast.follow;

import static dev.abreast.follow.Postgres.texts;
import static java.util.stream.Collectors.joining;

import dev.abreast.follow.CatalogAssumption.Kind;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Notices changes of schema that alter rows, which PostgreSQL does not send.
 *
 * <p>A transaction may go to the graph only after a {@link #check} that began after it was read.
 * The check looks at the catalog in a snapshot that shows the transaction, and so shows any change
 * that came before it or with it. If the {@link CatalogAssumption}s still hold there, there was
 * none, unless the check leaves {@link Doubts}.
 */
final class CatalogWatch {
  private static final long FIRST_PAUSE_NANOS = 20_000;
  private static final long LONGEST_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A snapshot, and a digest of the catalog's rows from which the facts come. It is quick. */
  private static final String STAMP =
      """
      SELECT pg_current_snapshot(), md5(ARRAY(
        SELECT xmin FROM pg_class WHERE oid = ANY ('{%1$s}')
        UNION ALL SELECT n.xmin FROM pg_namespace n JOIN pg_class c ON n.oid = relnamespace
                  WHERE c.oid = ANY ('{%1$s}')
        UNION ALL SELECT xmin FROM pg_index WHERE indrelid = ANY ('{%1$s}')
        UNION ALL SELECT xmin FROM pg_attribute WHERE attrelid = ANY ('{%1$s}') AND attnum > 0
        UNION ALL SELECT xmin FROM pg_inherits WHERE inhparent = ANY ('{%1$s}')
        UNION ALL SELECT xmin FROM pg_constraint WHERE conrelid = ANY ('{%1$s}')
        UNION ALL SELECT xmin FROM pg_enum WHERE enumtypid = ANY ('{%1$s}')
        UNION ALL SELECT xmin FROM pg_publication_rel WHERE prrelid = ANY ('{%1$s}')
        UNION ALL SELECT xmin FROM pg_publication)::text)\
      """;

  /**
   * About a new partition: its name, whether it is unlogged, whether it was attached after the
   * transaction that made it, and whether it may ever have held a row. Attaching a table rewrites
   * the entry of each of its columns, but not that of a system column.
   */
  private static final String NEW_PARTITION =
      """
      SELECT c.oid::regclass::text, relpersistence <> 'p',
        NOT EXISTS (SELECT FROM pg_attribute own JOIN pg_attribute system USING (attrelid)
                    WHERE attrelid = c.oid AND own.attnum > 0 AND system.attname = 'tableoid'
                      AND own.xmin = system.xmin),
        EXISTS (SELECT FROM pg_partition_tree(c.oid) JOIN pg_class leaf ON leaf.oid = relid
                WHERE isleaf AND (pg_relation_size(relid) > 0 OR leaf.reltuples >= 0
                                  OR leaf.relfilenode <> leaf.oid))
      FROM pg_class c WHERE c.oid = ?::oid\
      """;

  /**
   * What only an {@link Audit} can settle.
   *
   * @param added the new partitions that have had rows, each with its table
   * @param rewritten the partitions that may have been unlogged for a time, each with its table
   * @param altered the tables that a migration may have changed, each with a column that it altered
   * @param columns for each table, those whose names may have been another's
   * @param isOfAllRows whether something else may have overwritten rows in the graph
   */
  record Doubts(
      Map<Long, String> added,
      Map<Long, String> rewritten,
      Map<String, String> altered,
      Map<String, Set<String>> columns,
      boolean isOfAllRows) {}

  private record NewPartition(
      String name, boolean isUnlogged, boolean isAttached, boolean hasHadRows) {}

  private record Stamp(Snapshot snapshot, String digest) {}

  private record EnumValue(String table, String column, String label) {}

  private final Connection connection;
  private final Lookups lookups;
  private final String publication;
  private final Mapping mapping;

  /** The transactions that have been read since the last check. */
  private final List<Integer> unchecked = new ArrayList<>();

  private final Map<Long, String> tablesByOid = new HashMap<>();
  private final Map<Long, CatalogAssumption> partitionsByOid = new HashMap<>();
  private final Set<EnumValue> enumValues = new HashSet<>();
  private final Unreached unreached;
  private final Map<Long, String> addedPartitions = new HashMap<>();
  private final Map<Long, String> rewrittenPartitions = new HashMap<>();
  private final Map<String, Set<String>> doubtedColumns = new HashMap<>();
  private final Map<String, String> alteredTables = new HashMap<>();
  private boolean doubtsAllRows;
  private boolean isAuditing;
  private List<CatalogAssumption> facts = List.of();
  private List<String> relied;
  private boolean hasNewFacts;
  private String stampQuery = STAMP.formatted("");
  private String digest = "";
  private Snapshot lastSnapshot;

  CatalogWatch(Sessions sessions, String publication, Bookmark bookmark) throws SQLException {
    connection = sessions.main;
    lookups = new Lookups(sessions);
    this.publication = publication;
    mapping = bookmark.mapping();
    relied = bookmark.facts();
    lastSnapshot = Snapshot.of(connection);
    unreached = new Unreached(bookmark.unreached(), lastSnapshot);
    check();
  }

  /** What the bookmark has yet to be told. Facts that are in doubt stay out of it. */
  Map<String, Object> takeNews() {
    Map<String, Object> news = new HashMap<>();
    if (hasNewFacts && !hasDoubts()) {
      news.putAll(Bookmark.relyOn(relied));
      hasNewFacts = false;
    }
    if (unreached.takeChange()) {
      news.putAll(Bookmark.expect(unreached.lines()));
    }
    return news;
  }

  /** While there are any, a check doesn't let a transaction go to the graph. */
  boolean hasDoubts() {
    return !addedPartitions.isEmpty()
        || !rewrittenPartitions.isEmpty()
        || !alteredTables.isEmpty()
        || !doubtedColumns.isEmpty()
        || doubtsAllRows;
  }

  /**
   * From here on, checks seek no further doubts. That takes locks, and could wait behind a
   * migration that is waiting for the audit's.
   */
  Doubts beginAudit() {
    isAuditing = true;
    return new Doubts(
        Map.copyOf(addedPartitions),
        Map.copyOf(rewrittenPartitions),
        Map.copyOf(alteredTables),
        Map.copyOf(doubtedColumns),
        doubtsAllRows);
  }

  void doubtAllRows() {
    doubtsAllRows = true;
  }

  /** What the bookmark is to be told once an audit has settled today's doubts. */
  Map<String, Object> newsAfterAudit() {
    Map<String, Object> news = new HashMap<>(Bookmark.relyOn(relied));
    news.putAll(Bookmark.expect(unreached.lines()));
    return news;
  }

  List<CatalogAssumption> facts() {
    return facts;
  }

  /** The transactions whose changes of schema the last check has seen. */
  Snapshot lastSnapshot() {
    return lastSnapshot;
  }

  void hasRead(int transaction) {
    unchecked.add(transaction);
    unreached.hasRead(transaction);
  }

  void hasRowIn(long relation) {
    CatalogAssumption partition = unreached.isEmpty() ? null : partitionsByOid.get(relation);
    if (partition != null) {
      unreached.remove(partition);
    }
  }

  int uncheckedCount() {
    return unchecked.size();
  }

  /**
   * @throws CannotFollow if a change of schema may have altered rows
   */
  void check() throws SQLException {
    Stamp stamp = stamp();
    for (long pauseNanos = FIRST_PAUSE_NANOS; !showsAllRead(stamp.snapshot()); stamp = stamp()) {
      pauseNanos = pause(connection, pauseNanos);
    }
    unchecked.clear();
    lastSnapshot = stamp.snapshot();
    if (!stamp.digest().equals(digest)) {
      List<CatalogAssumption> found = CatalogAssumption.read(connection, publication, mapping);
      requireSameDatabase(found);
      try {
        LostAssumptions.judge(relied, found).forEach(this::doubtValues);
        requireHarmless(found);
      } catch (CannotFollow stop) {
        throw stop.kept(); // The catalog may be changed back, but the rows stay changed.
      }
      relyOn(found);
      digest = stamp.digest();
    }
  }

  /** The followed table that has this relation as itself or as a partition, at the last check. */
  @Nullable String tableOf(long oid) {
    return tablesByOid.get(oid);
  }

  List<ColumnOrder> ordersOf(long relation) throws SQLException {
    return ordersOf(relation, tableOf(relation), facts);
  }

  private List<ColumnOrder> ordersOf(
      long relation, @Nullable String table, List<CatalogAssumption> known) throws SQLException {
    List<String> mapped =
        known.stream()
            .filter(fact -> fact.kind() == Kind.COLUMN && fact.table().equals(table))
            .map(CatalogAssumption::column)
            .toList();
    return ColumnOrder.ofAltered(connection, publication, relation, mapped);
  }

  /** Those that may hold rows where the stream is. */
  List<Long> partitionsOf(Table table) {
    return facts.stream()
        .filter(fact -> fact.kind() == Kind.PARTITION && fact.table().equals(table.relation.name()))
        .filter(fact -> !unreached.has(fact))
        .map(CatalogAssumption::oid)
        .toList();
  }

  /** Only the rows show a value that was added, used and renamed between two checks. */
  void requireEnumValue(Table table, Catalog.Column column, String label) throws SQLException {
    var value = new EnumValue(table.relation.name(), column.name(), label);
    if (!enumValues.contains(value)) {
      check();
    }
    if (!enumValues.contains(value)) {
      throw CannotFollow.withoutNewCopy(
              "the enum value '%s' of %s.%s has been renamed"
                  .formatted(label, value.table(), value.column()))
          .kept();
    }
  }

  private Stamp stamp() throws SQLException {
    return Postgres.query(
            connection,
            stampQuery,
            row -> new Stamp(Snapshot.parse(row.getString(1)), row.getString(2)))
        .getFirst();
  }

  private boolean showsAllRead(Snapshot snapshot) {
    return unchecked.stream().allMatch(snapshot::shows);
  }

  /** Waits until PostgreSQL's own readers see all that a new slot's snapshot shows. */
  static void awaitShown(Connection connection, Snapshot ofSlot) throws SQLException {
    for (long pauseNanos = FIRST_PAUSE_NANOS; !Snapshot.of(connection).covers(ofSlot); ) {
      pauseNanos = pause(connection, pauseNanos);
    }
  }

  /**
   * A commit reaches the slot a moment before it shows, or before a synchronous standby has it.
   * Returns the length of the next pause.
   */
  private static long pause(Connection connection, long nanos) throws SQLException {
    if (nanos > LONGEST_PAUSE_NANOS) {
      requireNotAwaited(connection);
    }
    LockSupport.parkNanos(nanos);
    return nanos > LONGEST_PAUSE_NANOS ? nanos : nanos + nanos / 4;
  }

  /** If PostgreSQL's commits waited for the follower, each would wait for the other for ever. */
  private static void requireNotAwaited(Connection connection) throws SQLException {
    String standbys = texts(connection, "SHOW synchronous_standby_names").getFirst();
    if (standbys.contains("*") || standbys.contains(Postgres.APPLICATION)) {
      throw new CannotFollow(
          "PostgreSQL's commits may be waiting for the follower: list only real standbys in synchronous_standby_names, which is "
              + standbys);
    }
  }

  private void requireSameDatabase(List<CatalogAssumption> found) {
    if (found.stream()
        .anyMatch(fact -> fact.kind() == Kind.DATABASE && !relied.contains(fact.line()))) {
      throw new CannotFollow(
          "the graph has a copy of another database: choose another --name, or replace it with --recopy");
    }
  }

  private void doubtValues(String table, String column) {
    if (!isAuditing) {
      alteredTables.putIfAbsent(table, column);
    }
  }

  private void requireHarmless(List<CatalogAssumption> found) throws SQLException {
    Set<String> known = new HashSet<>(relied);
    List<CatalogAssumption> added =
        found.stream().filter(fact -> !known.contains(fact.line())).toList();
    Set<String> rewritten = new HashSet<>();
    added.stream().filter(fact -> fact.kind() == Kind.FILE).forEach(f -> rewritten.add(f.table()));
    for (CatalogAssumption fact : added) {
      // ALTER COLUMN ... USING leaves no other trace.
      if (fact.kind() == Kind.VERSION && rewritten.contains(fact.table())) {
        doubtValues(fact.table(), fact.column());
      }
      if (!isAuditing && (fact.kind() == Kind.PARTITION || fact.kind() == Kind.BRANCH)) {
        judgeNewPartition(fact);
      }
    }
    for (CatalogAssumption fact : found) {
      if (!isAuditing && fact.kind() == Kind.PARTITION && isRewritten(fact, added)) {
        rewrittenPartitions.put(fact.oid(), fact.table());
      }
    }
    if (!added.isEmpty()) {
      unreached.add(added, Snapshot.of(connection));
    }
    requireNoEnumNamePassed(added, found);
    for (CatalogAssumption fact : added) {
      if (!isAuditing && fact.kind() == Kind.VERSION && mayHaveMeantAnother(fact, found)) {
        doubtedColumns.computeIfAbsent(fact.table(), _ -> new HashSet<>()).add(fact.column());
      }
    }
  }

  /**
   * A value that was renamed before it was first seen may come by its old name, even in a
   * transaction that is still open. That name would pass for a new value's, or go unseen inside a
   * composite or a range.
   */
  private void requireNoEnumNamePassed(List<CatalogAssumption> added, List<CatalogAssumption> found)
      throws SQLException {
    List<CatalogAssumption> values =
        added.stream().filter(fact -> fact.kind() == Kind.ENUM_VALUE).toList();
    List<String> renamed =
        values.isEmpty() ? List.of() : EarlierVersions.renamedEnumValues(connection, publication);
    for (CatalogAssumption fact : found) {
      if (fact.kind() != Kind.ENUM_VALUE || !renamed.contains(fact.detail())) {
        continue;
      }
      boolean isHidden =
          found.stream()
              .anyMatch(other ->
                  other.kind() == Kind.ENUM && other.isBeside(fact) && !other.label().isEmpty());
      if (values.stream()
          .anyMatch(value -> value.isBeside(fact) && (isHidden || !value.equals(fact)))) {
        throw CannotFollow.withoutNewCopy(
            "an enum value of %s.%s has been renamed to '%s', and rows may come with its old name"
                .formatted(fact.table(), fact.column(), fact.label()));
      }
    }
  }

  /**
   * Whether the stream may use the name of an altered column for another, whose place doesn't give
   * it away.
   */
  private boolean mayHaveMeantAnother(CatalogAssumption version, List<CatalogAssumption> found)
      throws SQLException {
    for (CatalogAssumption other : found) {
      if ((other.kind() == Kind.TABLE || other.kind() == Kind.PARTITION)
          && other.table().equals(version.table())
          && ordersOf(other.oid(), other.table(), found).stream()
              .anyMatch(order -> order.name().equals(version.column()) && order.isLoose())) {
        return EarlierVersions.twiceAlteredColumns(connection, version.table())
            .contains(version.column());
      }
    }
    return false;
  }

  private void judgeNewPartition(CatalogAssumption fact) throws SQLException {
    Postgres.RowReader<NewPartition> reader =
        row ->
            new NewPartition(
                row.getString(1), row.getBoolean(2), row.getBoolean(3), row.getBoolean(4));
    long oid = fact.oid();
    for (NewPartition partition :
        lookups.inPartition(oid, open -> Postgres.queryOnce(open, NEW_PARTITION, reader, oid))) {
      if (partition.isUnlogged() || (partition.isAttached() && partition.hasHadRows())) {
        throw CannotFollow.unseenPartition(partition.name(), fact.table());
      }
      if (partition.hasHadRows() && UnseenEntries.hasLeftBefore(connection, fact.oid())) {
        throw CannotFollow.withoutNewCopy(
            "the new partition %s of %s has been detached for a time"
                .formatted(partition.name(), fact.table()));
      }
      if (partition.hasHadRows() && fact.kind() == Kind.PARTITION) {
        addedPartitions.put(fact.oid(), fact.table());
      }
    }
  }

  /**
   * Whether a partition has a new file, and may have been unlogged on the way. That writes each row
   * anew, while a vacuum keeps rows from before all that the slot has yet to send.
   */
  private boolean isRewritten(CatalogAssumption partition, List<CatalogAssumption> added)
      throws SQLException {
    if (added.stream().noneMatch(f -> f.kind() == Kind.FILE && f.oid() == partition.oid())) {
      return false;
    }
    return !lookups.inPartition(partition.oid(), open -> hasOldRow(open, partition.oid()));
  }

  private boolean hasOldRow(Connection open, long partition) throws SQLException {
    String sql =
        """
        SELECT 1 FROM (SELECT xmin AS made FROM %s LIMIT 100000) sample, pg_replication_slots
        WHERE slot_name = ? AND age(made) > age(catalog_xmin) LIMIT 1\
        """
            .formatted(Catalog.rowsOf(open, partition));
    return !Postgres.queryOnce(open, sql, row -> row.getInt(1), publication).isEmpty();
  }

  private void relyOn(List<CatalogAssumption> found) {
    facts = found;
    List<String> lines = CatalogAssumption.lines(found);
    hasNewFacts |= !lines.equals(relied);
    relied = lines;
    for (CatalogAssumption fact : found) {
      if (fact.kind() == Kind.TABLE || fact.kind() == Kind.PARTITION) {
        tablesByOid.put(fact.oid(), fact.table());
      }
      if (fact.kind() == Kind.PARTITION) {
        partitionsByOid.put(fact.oid(), fact);
      } else if (fact.kind() == Kind.ENUM_VALUE) {
        enumValues.add(new EnumValue(fact.table(), fact.column(), fact.label()));
      }
    }
    stampQuery =
        STAMP.formatted(
            found.stream().map(fact -> Long.toString(fact.oid())).distinct().collect(joining(",")));
  }
}
