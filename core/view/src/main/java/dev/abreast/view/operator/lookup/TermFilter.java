package dev.abreast.view.operator.lookup;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.value.Lists;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.graph.Axis;
import dev.abreast.graph.Cursor;
import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.IndexLookups;
import dev.abreast.graph.Name;
import dev.abreast.graph.Terms;
import dev.abreast.view.eval.Code;
import dev.abreast.view.operator.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One of a seek's tests that indexes with its {@link KeyPrefix}es can answer: a property must have
 * one of some {@link Terms}. The test itself stays, so this only narrows the vertices down.
 */
public final class TermFilter {
  /** With so many stretches, it is left to the test. */
  private static final int MOST_STRETCHES = 1 << 16;

  final IndexDefinition.Field field;

  /** The text that was typed, if the terms are starts, and else the list of terms. */
  final Code sought;

  /** The test is that a term equals a value, or with {@code anyOf}, any of a list. */
  public TermFilter(String property, Terms terms, Code value, boolean anyOf) {
    field = new IndexDefinition.Field(Name.of(property), Axis.HASH, terms);
    if (terms.areStarts()) {
      sought = value;
    } else if (terms == Terms.VALUE) {
      sought = SeekStep.valuesToSeek(value, anyOf);
    } else {
      sought = SeekStep.termsToSeek(value, anyOf, terms);
    }
  }

  /** Whether it tests the value of a key in each of some prefixes, and so needs no index. */
  boolean isOfKeyIn(List<KeyPrefix> prefixes) {
    return prefixes.stream().allMatch(each -> !each.isExact || each.placeOf(field) >= 0);
  }

  /** The terms for the frame's row, or the text that was typed. It is EVERY if that fails. */
  @Nullable Object valueFor(Run run) {
    try {
      return sought.scalar().eval(run);
    } catch (QueryError _) {
      return SeekStep.EVERY;
    }
  }

  /** Whether a group's own key fails the test. */
  boolean rulesOut(KeyPrefix.Group group, @Nullable Object value) {
    int place = group.prefix().isExact ? group.prefix().placeOf(field) : -1;
    if (place < 0 || SeekStep.EVERY.equals(value)) {
      return false;
    }
    Object key = group.values().get(place);
    return key == null || !Lists.unwind(value).contains(key);
  }

  /**
   * Some sets of stretches of indexes. A vertex of the groups that passes or fails the test is in
   * one stretch of each set. A value that fails gives no set.
   */
  List<List<Consumer<Cursor>>> stretches(
      IndexLookups lookups, List<KeyPrefix.Group> groups, @Nullable Object value) {
    if (SeekStep.EVERY.equals(value)) {
      return List.of();
    }
    if (field.terms().areStarts()) {
      List<String> starts = value instanceof String text ? field.terms().startsIn(text) : List.of();
      return starts.stream()
          .map(start -> withAny(lookups, groups, List.of(start, Terms.ODD)))
          .toList();
    }
    List<?> terms = Lists.unwind(value);
    return groups.size() > 1 && (long) groups.size() * terms.size() > MOST_STRETCHES
        ? List.of()
        : List.of(withAny(lookups, groups, terms));
  }

  private List<Consumer<Cursor>> withAny(
      IndexLookups lookups, List<KeyPrefix.Group> groups, List<?> terms) {
    List<Consumer<Cursor>> any = new ArrayList<>();
    for (KeyPrefix.Group group : groups) {
      if (group.prefix().isExact) {
        terms.forEach(term -> any.add(group.with(lookups, field, requireNonNull(term))));
      } else {
        any.add(group.whole(lookups));
      }
    }
    return any;
  }
}
