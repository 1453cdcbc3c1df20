package dev.abreast.follow;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import dev.abreast.follow.CatalogAssumption.Kind;
import dev.abreast.follow.UnseenEntries.Trace;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Notices partitions that have left the followed tables, even those that no look at the catalog
 * ever saw, by their {@link UnseenEntries}.
 *
 * <p>One index says how many such entries the followed tables have, but an old one may go just as a
 * new one comes. Another says which relations have them, but not under which table. So a partition
 * may have left if the first counts any, and the second has a trace that is new.
 */
final class Departures {
  enum Finding {
    NONE,
    /** The entries under the followed tables may all be those of a migration that is still open. */
    DURING_MIGRATION,
    SOME
  }

  private static final String LOCKED =
      """
      SELECT relation::int8 FROM pg_locks WHERE mode = 'AccessExclusiveLock' AND granted
        AND database = (SELECT oid FROM pg_database WHERE datname = current_database())\
      """;

  /**
   * What has been accounted for.
   *
   * @param own how many of the traces' entries, at least, are under the followed tables
   */
  private record Account(long own, List<Trace> traces) {
    static final Account EMPTY = new Account(0, List.of());

    static Account parse(List<String> lines) {
      return lines.isEmpty()
          ? EMPTY
          : new Account(
              Long.parseLong(lines.getFirst()), lines.stream().skip(1).map(Trace::parse).toList());
    }

    List<String> lines() {
      return traces.isEmpty()
          ? List.of()
          : Stream.concat(Stream.of(Long.toString(own)), traces.stream().map(Trace::line)).toList();
    }
  }

  private final Connection connection;
  private final List<Long> roots;
  private Account known;
  private Account saved;

  /**
   * @param lines what the graph's place has accounted for
   */
  Departures(Connection connection, Collection<Table> tables, List<String> lines) {
    this.connection = connection;
    roots =
        tables.stream()
            .filter(table -> table.relation.isPartitioned())
            .map(table -> table.relation.oid())
            .toList();
    known = Account.parse(lines);
    saved = known;
  }

  /** Finds out whether a partition may have left since the last look. */
  Finding look(List<CatalogAssumption> facts) throws SQLException {
    Stream<Long> branches =
        facts.stream().filter(fact -> fact.kind() == Kind.BRANCH).map(CatalogAssumption::oid);
    String parents =
        Stream.concat(roots.stream(), branches).map(String::valueOf).collect(joining(","));
    if (roots.isEmpty() || UnseenEntries.under(connection, parents) == 0) {
      known = Account.EMPTY;
      return Finding.NONE;
    }
    // An entry that is not committed yet is unseen too. Its transaction has either ended before the
    // second search, or shows among the locks.
    List<Trace> first = UnseenEntries.traces(connection, known.traces());
    Set<Long> locked = Set.copyOf(Postgres.query(connection, LOCKED, row -> row.getLong(1)));
    long own = UnseenEntries.under(connection, parents);
    List<Trace> second = UnseenEntries.traces(connection, first);

    Set<Long> settled = new HashSet<>();
    for (Trace trace : first) {
      if (trace.isInCatalog() || !locked.contains(trace.oid())) {
        settled.add(trace.oid());
      }
    }
    List<Trace> traces = new ArrayList<>(second);
    traces.removeIf(trace -> !settled.contains(trace.oid()));
    boolean isMigrating = first.stream().anyMatch(trace -> locked.contains(trace.oid()));
    boolean isSteady = first.equals(second);
    boolean hasLeft = own > 0 && hasNew(traces) && !(isSteady && areAllKnown(own, traces));
    known = own == 0 ? Account.EMPTY : new Account(isSteady && !isMigrating ? own : 0, traces);
    if (!hasLeft) {
      return Finding.NONE;
    }
    return isMigrating || !isSteady ? Finding.DURING_MIGRATION : Finding.SOME;
  }

  private boolean hasNew(List<Trace> traces) {
    Set<String> versions = known.traces().stream().map(Trace::version).collect(toSet());
    return traces.stream()
        .anyMatch(trace -> trace.mayHaveLeft() && !versions.contains(trace.version()));
  }

  /** While no known entry has gone, the count shows that the new ones are other tables'. */
  private boolean areAllKnown(long own, List<Trace> traces) {
    return own <= known.own() && Set.copyOf(traces).containsAll(known.traces());
  }

  /** The lines for the bookmark, if they have changed since this was last asked. */
  Optional<List<String>> takeChange() {
    Optional<List<String>> change =
        known.equals(saved) ? Optional.empty() : Optional.of(known.lines());
    saved = known;
    return change;
  }
}
