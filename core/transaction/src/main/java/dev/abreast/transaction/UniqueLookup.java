package dev.abreast.transaction;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.value.Entities;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.transaction.Data.Index;
import dev.abreast.transaction.Data.Vertex;
import dev.abreast.transaction.Pattern.Node;
import dev.abreast.transaction.Pattern.Rest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A compiled {@link Move.ByUniqueKey}. Each lookup has one price, which includes the policies' test
 * of what it finds. So a hidden vertex costs what a missing one does, unless that test is long.
 */
final class UniqueLookup implements Pattern.Step {
  private static final int PRICE = 16;
  private static final int STEPS_COVERED = 256;

  private final Node node;
  private final String label;
  private final List<String> names;
  private final Tuples known;
  private final Condition[] policies;
  private final Pattern.Step otherwise;
  private final Rest rest;

  UniqueLookup(Move.ByUniqueKey move, Pattern.Step otherwise, Rest rest, Terms terms) {
    node = new Node(move.node());
    label = requireNonNull(node.label());
    names = List.copyOf(move.known().keySet());
    known = new Tuples(List.copyOf(move.known().values()), terms::of);
    policies = Condition.of(move.policies(), terms);
    this.otherwise = otherwise;
    this.rest = rest;
  }

  @Override
  public void take(Matcher matcher) {
    Reader reader = matcher.reader;
    Index index = indexOfKey(reader);
    List<List<?>> values = index == null ? null : valuesFor(index, matcher);
    if (index == null || values == null) {
      otherwise.take(matcher);
      return;
    }
    Set<Vertex> found = new HashSet<>(matcher.exemptAt(node));
    found.addAll(reader.carrying(label));
    Tuples.forEach(
        values,
        key -> {
          var span = Span.whole(index, key);
          matcher.run.budget.atFlatRate(
              PRICE, STEPS_COVERED, () -> addVisible(span, matcher, found));
        });
    matcher.bindEach(node, found.stream().sorted(Reader::compare).toList(), rest);
  }

  private @Nullable Index indexOfKey(Reader reader) {
    for (List<String> key : reader.uniqueKeysOf(label)) {
      if (names.containsAll(key)) {
        var index = new Index(label, Entities.ID, true, key.stream().sorted().toList());
        return reader.obtain(index) ? index : null;
      }
    }
    return null;
  }

  /** Null if a filter fails for every vertex. */
  private @Nullable List<List<?>> valuesFor(Index index, Matcher matcher) {
    List<List<?>> values = new ArrayList<>();
    try {
      for (String name : index.groups()) {
        values.add(known.valuesOf(names.indexOf(name), matcher.run, matcher.row));
      }
      return values;
    } catch (QueryError _) {
      return null;
    }
  }

  private void addVisible(Span span, Matcher matcher, Set<Vertex> found) {
    List<Vertex> holders = new ArrayList<>();
    matcher.reader.addAll(span, holders);
    holders.stream().filter(each -> isVisible(each, matcher)).forEach(found::add);
  }

  private boolean isVisible(Vertex vertex, Matcher matcher) {
    matcher.row.set(node.slot(), vertex);
    try {
      return Arrays.stream(policies).allMatch(each -> each.holds(matcher.run, matcher.row));
    } catch (QueryError _) {
      return false;
    }
  }
}
