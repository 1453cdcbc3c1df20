package dev.abreast.transfer;

import static java.util.Objects.requireNonNull;

import dev.abreast.client.Client;
import dev.abreast.cypher.bulk.BulkPlan;
import dev.abreast.cypher.bulk.MatchRows;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.transfer.UpdatePages.Entry;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a bulk update from changing a vertex twice because another writer has moved it from one
 * leading vertex to another.
 *
 * <p>It lists the {@link MatchRows} at the start, and holds a few hashes for each. Before a batch
 * it reads that batch's rows again, chooses those that may run, and guards the commit on them.
 */
final class UpdateRows {
  /**
   * @param leftOut the rows for which the statement must not run
   * @param firstTaken the vertices that no earlier batch has changed
   */
  record Choice(List<Guard> guards, List<List<?>> leftOut, LongList firstTaken) {
    static final Choice ALL = new Choice(List.of(), List.of(), LongList.of());

    Choice unguarded() {
      return new Choice(List.of(), leftOut, firstTaken);
    }
  }

  private final Client client;
  private final MatchRows queries;
  private final Map<String, @Nullable Object> params;
  private final BulkPlan plan;

  /** The pairs of a leading vertex and another at the start. */
  private final LongSet pairs = new LongOpenHashSet();

  /** In how many of those each vertex was the leading one, and the other. */
  private final Long2IntOpenHashMap reached = new Long2IntOpenHashMap();

  private final Long2IntOpenHashMap leaders = new Long2IntOpenHashMap();
  private final LongSet taken = new LongOpenHashSet();

  UpdateRows(Client client, BulkPlan plan, Map<String, @Nullable Object> params) {
    this.client = client;
    this.plan = plan;
    this.queries = plan.rows();
    this.params = params;
  }

  /** Lists the rows. Those up to {@code place} count as done. */
  void survey(UpdatePages pages, List<?> place) {
    if (queries.isEmpty()) {
      return;
    }
    for (var page = pages.after(List.of());
        !page.isEmpty();
        page = pages.after(page.getLast().place())) {
      page.stream()
          .collect(Collectors.partitioningBy(entry -> entry.isUpTo(place)))
          .forEach((isDone, entries) -> survey(entries, isDone));
    }
  }

  private void survey(List<Entry> entries, boolean isDone) {
    if (entries.stream().allMatch(entry -> entry.matches().isEmpty())) {
      return;
    }
    Entry first = entries.getFirst();
    String label = first.label();
    var rows =
        tryRead(
            queries.between(
                label, firstLabelFor(label), first.id(), entries.getLast().id(), params));
    if (rows == null && entries.size() > 1) {
      survey(entries.subList(0, entries.size() / 2), isDone);
      survey(entries.subList(entries.size() / 2, entries.size()), isDone);
    }
    for (List<?> row : rows == null ? List.<List<?>>of() : rows) {
      for (int column = 1; column < row.size(); column++) {
        if (row.get(column) != null && pairs.add(pair(row, column))) {
          reached.addTo(hash(row, 0), 1);
          leaders.addTo(hash(row, column), 1);
          if (isDone) {
            taken.add(hash(row, column));
          }
        }
      }
    }
  }

  /** Decides on the next batch. One that is refused must be {@linkplain #takeBack taken back}. */
  Choice choose(List<Entry> batch) {
    if (queries.isEmpty()) {
      return Choice.ALL;
    }
    Choice choice = new Choice(new ArrayList<>(), new ArrayList<>(), new LongArrayList());
    batch.stream()
        .collect(Collectors.groupingBy(Entry::label, LinkedHashMap::new, Collectors.toList()))
        .forEach(
            (label, entries) -> choose(label, entries.stream().map(Entry::id).toList(), choice));
    return choice;
  }

  private void choose(String label, List<Object> ids, Choice choice) {
    String firstLabel = firstLabelFor(label);
    List<List<?>> rows = tryRead(queries.of(label, firstLabel, ids, params));
    if (rows == null) {
      // A single vertex whose rows can't be read fails its commit too, which names the cause.
      if (ids.size() > 1) {
        choose(label, ids.subList(0, ids.size() / 2), choice);
        choose(label, ids.subList(ids.size() / 2, ids.size()), choice);
      }
      return;
    }
    choice.guards.add(new Guard.None(queries.differing(label, firstLabel, ids, rows, params)));
    rows.stream()
        .collect(
            Collectors.groupingBy(row -> hash(row, 0), LinkedHashMap::new, Collectors.toList()))
        .forEach((leader, own) -> chooseOfLeader(leader, own, choice));
  }

  /** With no label in the statement, each vertex comes only under its first. */
  private @Nullable String firstLabelFor(String label) {
    return plan.label() == null ? label : null;
  }

  private void chooseOfLeader(long leader, List<List<?>> rows, Choice choice) {
    LongSet kept = new LongOpenHashSet();
    for (List<?> row : rows) {
      for (int column = 1; column < row.size(); column++) {
        if (row.get(column) != null && pairs.contains(pair(row, column))) {
          kept.add(pair(row, column));
        }
      }
    }
    boolean hasLostSome = kept.size() < reached.get(leader);
    LongList changed = new LongArrayList();
    for (List<?> row : rows) {
      boolean runs = true;
      LongList vertices = new LongArrayList();
      for (int column = 1; column < row.size(); column++) {
        if (row.get(column) != null) {
          runs = runs && mayRun(row, column, hasLostSome);
          vertices.add(hash(row, column));
        }
      }
      if (runs) {
        changed.addAll(vertices);
      } else {
        choice.leftOut.add(row);
      }
    }
    changed.longStream().filter(taken::add).forEach(choice.firstTaken::add);
  }

  /**
   * A vertex that had one leading vertex at the start, or none, is changed once, wherever it is by
   * then. One that had several gets a further row only from a leading vertex that has moved to it.
   */
  private boolean mayRun(List<?> row, int column, boolean hasLostSome) {
    long vertex = hash(row, column);
    boolean isOld = pairs.contains(pair(row, column));
    int count = leaders.get(vertex);
    if (count > 1) {
      return isOld || hasLostSome;
    }
    return !taken.contains(vertex) && (isOld || count == 0 || hasNoOtherLeader(row, column));
  }

  private boolean hasNoOtherLeader(List<?> row, int column) {
    var others = tryRead(queries.withOtherLeader(row, column, params));
    return others != null && others.isEmpty();
  }

  void takeBack(Choice refused) {
    refused.firstTaken.forEach(taken::remove);
  }

  /** Null if the query is at fault, as when it is too expensive. */
  private @Nullable List<List<?>> tryRead(Member query) {
    try {
      return Loader.rows(client, query.query(), query.params()).stream()
          .<List<?>>map(row -> (List<?>) requireNonNull(row.getFirst()))
          .toList();
    } catch (CompletionException | AbreastException e) {
      UpdatePages.requireFaultOfQuery(e);
      return null;
    }
  }

  private static long hash(List<?> row, int column) {
    return HashBag.hash(column, requireNonNull(row.get(column)));
  }

  private static long pair(List<?> row, int column) {
    return HashBag.hash(hash(row, column), requireNonNull(row.getFirst()));
  }
}
