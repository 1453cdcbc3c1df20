package dev.abreast.view.operator.lookup;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.value.Lists;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.graph.Axis;
import dev.abreast.graph.Cursor;
import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.IndexLookups;
import dev.abreast.graph.Interval;
import dev.abreast.graph.Name;
import dev.abreast.graph.Terms;
import dev.abreast.model.Ranks;
import dev.abreast.view.eval.Code;
import dev.abreast.view.operator.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One of a seek's tests that an index prefixed by the seek's key can answer: a property must have
 * one of some {@link Terms}. The test itself stays, so this only narrows the vertices down.
 */
public final class TermFilter {
  private static final Interval ODD = new Interval(Ranks.NULL, Ranks.NULL);

  /** Null for a test of the key's own value, which needs none. */
  final @Nullable IndexDefinition index;

  final Terms terms;

  /** The text that was typed, if the terms are starts, and else the list of terms. */
  final Code sought;

  /** The test is that a term equals a value, or with {@code anyOf}, any of a list. */
  public TermFilter(
      String label, String key, String property, Terms terms, Code value, boolean anyOf) {
    var field = new IndexDefinition.Field(Name.of(property), Axis.HASH, terms);
    boolean isOfKey = terms == Terms.VALUE && property.equals(key);
    index = isOfKey ? null : IndexDefinition.prefixed(Name.of(label), Name.of(key), field);
    this.terms = terms;
    if (terms.areStarts()) {
      sought = value;
    } else if (terms == Terms.VALUE) {
      sought = SeekStep.valuesToSeek(value, anyOf);
    } else {
      sought = SeekStep.termsToSeek(value, anyOf, terms);
    }
  }

  /**
   * For the frame's row: some sets of stretches of the index. A vertex with the key that passes or
   * fails the test is in one stretch of each set. A value that fails gives no set.
   */
  List<List<Consumer<Cursor>>> stretches(Run run, Object key) {
    Object value;
    try {
      value = sought.scalar().eval(run);
    } catch (QueryError _) {
      return List.of();
    }
    if (SeekStep.EVERY.equals(value)) {
      return List.of();
    }
    if (index == null) {
      return Lists.unwind(value).contains(key) ? List.of() : List.of(List.of());
    }
    IndexLookups lookups = run.graph().indexes();
    if (terms.areStarts()) {
      List<String> starts = value instanceof String text ? terms.startsIn(text) : List.of();
      return starts.stream()
          .map(start ->
              List.of(within(lookups, key, Interval.ofStart(start)), within(lookups, key, ODD)))
          .toList();
    }
    List<Consumer<Cursor>> any = new ArrayList<>();
    for (Object term : Lists.unwind(value)) {
      List<Object> tuple = List.of(key, requireNonNull(term));
      any.add(cursor -> lookups.verticesWith(index, tuple, cursor));
    }
    return List.of(any);
  }

  private Consumer<Cursor> within(IndexLookups lookups, Object key, Interval interval) {
    return cursor ->
        lookups.verticesWithin(requireNonNull(index), List.of(key), interval, false, cursor);
  }
}
