package dev.abreast.graph.decide;

import dev.abreast.graph.decide.Source.Filed;
import dev.abreast.model.VertexId;
import dev.abreast.transaction.Budget;
import dev.abreast.transaction.Data.Vertex;
import dev.abreast.transaction.HeapBytes;
import dev.abreast.transaction.Mark;
import dev.abreast.transaction.Span;
import java.util.Comparator;
import java.util.HashSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives the vertices in a range of a property by their ids. No index has that order. A short range
 * is best listed and sorted, and the vertices of a long one turn up in a walk by id. So it does
 * both in step, until one of them ends or the range proves long.
 */
final class RangeById {
  private static final int MOST_LISTED = 30_000;

  private final Span ids;
  private final Span range;
  private final Predicate<@Nullable Object> test;
  private final Source data;
  private final Budget budget;
  private final Skimming skimming;

  /** Null if the label has no such index. */
  private final @Nullable Supplier<@Nullable Filed> byId;

  private final Supplier<@Nullable Filed> byValue;
  private final Queue<Filed> listed = new PriorityQueue<>(Comparator.comparing(Filed::mark));
  private final Set<VertexId> given = new HashSet<>();
  private int listedCount;
  private boolean isAllListed;

  RangeById(
      Span ids,
      Span range,
      Predicate<@Nullable Object> test,
      Source data,
      Budget budget,
      Skimming skimming) {
    this.ids = ids;
    this.range = range;
    this.test = test;
    this.data = data;
    this.budget = budget;
    this.skimming = skimming;
    byId = data.has(ids.index()) ? data.walk(ids) : null;
    byValue = data.walk(range);
  }

  /** The next, with the mark of its id, or null at the end. */
  @Nullable Filed next() {
    while (!isAllListed) {
      if (byId == null) {
        budget.charge(1);
        listOne();
        continue;
      }
      Filed next = byId.get();
      if (next == null) {
        return null;
      }
      if (listedCount < MOST_LISTED) {
        listOne();
      }
      Object value = skim(next.vertex());
      if (test.test(value) && range.contains(Mark.of(value))) {
        given.add(next.vertex().id());
        return next;
      }
    }
    Filed next = listed.poll();
    while (next != null && given.contains(next.vertex().id())) {
      next = listed.poll();
    }
    return next;
  }

  private void listOne() {
    Filed next = byValue.get();
    if (next == null) {
      isAllListed = true;
      return;
    }
    listedCount++;
    Vertex vertex = next.vertex();
    Mark mark = Mark.of(vertex.id().id());
    if (test.test(skim(vertex)) && ids.contains(mark)) {
      budget.take(HeapBytes.deep(vertex));
      listed.add(new Filed(vertex, mark));
    }
  }

  /** Pays for a look at a vertex, and returns its value of the range's property. */
  private @Nullable Object skim(Vertex vertex) {
    Object value = data.property(vertex, range.index().property());
    skimming.charge(1 + Budget.stepsFor(value) + Budget.stepsFor(range.group()));
    return value;
  }
}
