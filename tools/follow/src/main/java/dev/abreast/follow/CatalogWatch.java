package dev.abreast.follow;

import static dev.abreast.follow.Postgres.texts;
import static java.util.stream.Collectors.joining;

import dev.abreast.follow.CatalogAssumption.Kind;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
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
 * none.
 */
final class CatalogWatch {
  /** A server that takes longer to answer a question about its catalog counts as lost. */
  private static final int TIMEOUT_MILLIS = 60_000;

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
   * Gives the name of a partition unless all its rows must have come through the stream. They have
   * if it is logged, and either was made in its place or has never held a row. Attaching a table
   * rewrites the entry of each of its columns, but not that of a system column.
   */
  private static final String UNSEEN_ROWS =
      """
      SELECT c.oid::regclass::text FROM pg_class c WHERE c.oid = ?::oid AND (relpersistence <> 'p' OR
        NOT EXISTS (SELECT FROM pg_attribute own JOIN pg_attribute system USING (attrelid)
                    WHERE attrelid = c.oid AND own.attnum > 0 AND system.attname = 'tableoid'
                      AND own.xmin = system.xmin AND own.cmin = system.cmin)
        AND EXISTS (SELECT FROM pg_partition_tree(c.oid) JOIN pg_class leaf ON leaf.oid = relid
                    WHERE isleaf AND (pg_relation_size(relid) > 0 OR leaf.reltuples >= 0
                                      OR leaf.relfilenode <> leaf.oid)))\
      """;

  private record Stamp(String snapshot, String digest) {}

  private record EnumValue(String table, String column, String label) {}

  private final Connection connection;
  private final String publication;
  private final Mapping mapping;

  /** The transactions that have been read since the last check. */
  private final List<Integer> unchecked = new ArrayList<>();

  private final Map<Long, String> tablesByOid = new HashMap<>();
  private final Set<EnumValue> enumValues = new HashSet<>();
  private List<CatalogAssumption> facts = List.of();
  private List<String> relied;
  private boolean hasNewFacts;
  private String stampQuery = STAMP.formatted("");
  private String digest = "";

  CatalogWatch(Connection connection, String publication, Bookmark bookmark) throws SQLException {
    this.connection = connection;
    this.publication = publication;
    mapping = bookmark.mapping();
    relied = bookmark.facts();
    connection.setNetworkTimeout(Runnable::run, TIMEOUT_MILLIS);
    check();
  }

  /** The lines of the facts, if a check has found others than the bookmark was last given. */
  @Nullable List<String> takeNewFacts() {
    List<String> taken = hasNewFacts ? relied : null;
    hasNewFacts = false;
    return taken;
  }

  void hasRead(int transaction) {
    unchecked.add(transaction);
  }

  int uncheckedCount() {
    return unchecked.size();
  }

  /**
   * @throws CannotFollow if a change of schema may have altered rows
   */
  void check() throws SQLException {
    Stamp stamp = stamp();
    // A commit reaches the stream a moment before it shows, or after a synchronous standby has it.
    for (long pauseNanos = 20_000; !showsAllRead(stamp.snapshot()); stamp = stamp()) {
      if (pauseNanos > LONGEST_PAUSE_NANOS) {
        requireNotAwaited();
      } else {
        pauseNanos += pauseNanos / 4;
      }
      LockSupport.parkNanos(pauseNanos);
    }
    unchecked.clear();
    if (!stamp.digest().equals(digest)) {
      List<CatalogAssumption> found = CatalogAssumption.read(connection, publication, mapping);
      requireSameDatabase(found);
      try {
        requireNoneLost(found);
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

  List<Long> partitionsOf(Table table) {
    return facts.stream()
        .filter(fact -> fact.kind() == Kind.PARTITION && fact.table().equals(table.relation.name()))
        .map(CatalogAssumption::oid)
        .toList();
  }

  /** Only the rows show a value that was added, used and renamed between two checks. */
  void requireEnumValue(Table table, Catalog.Column column, String label) throws SQLException {
    var value = new EnumValue(table.relation.name(), column.name(), label);
    if (!enumValues.contains(value)) {
      check();
      if (!enumValues.contains(value)) {
        throw CannotFollow.withoutNewCopy(
                "the enum value '%s' of %s.%s has been renamed"
                    .formatted(label, value.table(), value.column()))
            .kept();
      }
    }
  }

  private Stamp stamp() throws SQLException {
    return Postgres.query(
            connection, stampQuery, row -> new Stamp(row.getString(1), row.getString(2)))
        .getFirst();
  }

  /**
   * @param snapshot the oldest open transaction, the first that had not ended, and the open ones
   *     between. The stream gives only the low half of such a number
   */
  private boolean showsAllRead(String snapshot) {
    List<Integer> numbers =
        Arrays.stream(snapshot.split("[:,]")).map(text -> (int) Long.parseLong(text)).toList();
    Set<Integer> open = new HashSet<>(numbers.subList(2, numbers.size()));
    int end = numbers.get(1);
    return unchecked.stream().allMatch(read -> read - end < 0 && !open.contains(read));
  }

  /** If PostgreSQL's commits waited for the follower, each would wait for the other for ever. */
  private void requireNotAwaited() throws SQLException {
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

  private void requireNoneLost(List<CatalogAssumption> found) {
    Set<String> holding = new HashSet<>(CatalogAssumption.lines(found));
    List<String> lost =
        relied.stream()
            .filter(line -> !holding.contains(line))
            .filter(line -> !Kind.VERSION.starts(line) && !Kind.FILE.starts(line))
            // A table's loss explains that of its columns.
            .sorted(Comparator.comparing(line -> !Kind.TABLE.starts(line)))
            .toList();
    if (!lost.isEmpty()) {
      String article = Kind.PARTITION.starts(lost.getFirst()) ? "a " : "the ";
      throw CannotFollow.withoutNewCopy(
          article
              + CatalogAssumption.subjectOf(lost.getFirst())
              + " has been dropped or changed since the copy");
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
        throw CannotFollow.withoutNewCopy(
            "the column %s.%s has been altered and its table rewritten, which may have changed its values"
                .formatted(fact.table(), fact.column()));
      }
      if (fact.kind() == Kind.PARTITION || fact.kind() == Kind.BRANCH) {
        List<String> names = texts(connection, UNSEEN_ROWS, fact.oid());
        if (!names.isEmpty()) {
          throw CannotFollow.withoutNewCopy(
              "the new partition %s of %s is unlogged, or may have had rows when it was attached"
                  .formatted(names.getFirst(), fact.table()));
        }
      }
    }
  }

  private void relyOn(List<CatalogAssumption> found) {
    facts = found;
    List<String> lines = CatalogAssumption.lines(found);
    hasNewFacts |= !lines.equals(relied);
    relied = lines;
    for (CatalogAssumption fact : found) {
      if (fact.kind() == Kind.TABLE || fact.kind() == Kind.PARTITION) {
        tablesByOid.put(fact.oid(), fact.table());
      } else if (fact.kind() == Kind.ENUM_VALUE) {
        enumValues.add(new EnumValue(fact.table(), fact.column(), fact.label()));
      }
    }
    stampQuery =
        STAMP.formatted(
            found.stream().map(fact -> Long.toString(fact.oid())).distinct().collect(joining(",")));
  }
}
