package dev.abreast.transaction;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.value.Logic;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.transaction.Data.Vertex;
import dev.abreast.transaction.Pattern.Node;
import dev.abreast.transaction.Pattern.Rest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A compiled {@link Move.Union}. It leaves the conditions to be tested later, the policies too. */
final class UnionWalk implements Pattern.Step {
  private record Branch(Data.Index index, List<Term> gates, Tuples groups, boolean isExact) {}

  /** The branches for a graph whose vertices may have some further labels. */
  private record Layout(List<String> carried, List<Branch> branches) {
    /** Whether the plan asks for its indexes at its start. */
    boolean isForeseen() {
      return carried.isEmpty() && branches.stream().allMatch(Branch::isExact);
    }
  }

  /** What a branch comes to for one row: a span, in each of some groups. */
  private record Stretches(Span span, List<List<?>> groups) {}

  private final Move.Union union;
  private final Node node;
  private final String label;
  private final List<String> hidingLabels;
  private final Spans spans;
  private final Map<Expr, Term> values = new HashMap<>();

  /** The policies' gates and keys that have a pattern, so that a commit can change their values. */
  private final List<Term> changeable = new ArrayList<>();

  private final Pattern.Step otherwise;
  private final Rest rest;

  /** The last that was needed. A race costs only making it again. */
  private volatile Layout layout;

  UnionWalk(Move.Union union, Pattern.Step otherwise, Rest rest, Terms terms) {
    this.union = union;
    this.otherwise = otherwise;
    this.rest = rest;
    node = new Node(union.node());
    label = union.stretch().index().label();
    hidingLabels = union.shape().hidingLabels();
    spans = new Spans(union.stretch(), terms);
    for (Expr part : union.shape().parts().toList()) {
      Term term = terms.of(part);
      values.put(part, term);
      if (Parts.of(part).anyMatch(Expr.Subquery.class::isInstance)) {
        changeable.add(term);
      }
    }
    for (Move.Values each : union.given().values()) {
      values.computeIfAbsent(requireNonNull(each.value()), terms::of);
    }
    layout = layOut(List.of());
  }

  private Layout layOut(List<String> carried) {
    List<Branch> branches = new ArrayList<>();
    for (Move.Branch each : union.branches(carried)) {
      List<Term> gates = each.gates().stream().map(key -> requireNonNull(values.get(key))).toList();
      branches.add(
          new Branch(each.index(), gates, new Tuples(each.groups(), values::get), each.isExact()));
    }
    return new Layout(carried, branches);
  }

  private Layout layout(Reader reader) {
    List<String> carried = reader.carriedBy(label, hidingLabels);
    Layout known = layout;
    if (!known.carried.equals(carried)) {
      known = layOut(carried);
      layout = known;
    }
    return known;
  }

  private boolean hasUniqueKey(Reader reader) {
    return union.otherwise() instanceof Move.ByUniqueKey lookup
        && reader.uniqueKeysOf(label).stream().anyMatch(lookup.known().keySet()::containsAll);
  }

  @Override
  public void take(Matcher matcher) {
    List<Stretches> exact = new ArrayList<>();
    List<Stretches> inexact = new ArrayList<>();
    if (!findStretches(matcher, exact, inexact)) {
      otherwise.take(matcher);
      return;
    }
    Reader reader = matcher.reader;
    Set<Vertex> found = new LinkedHashSet<>(matcher.exemptAt(node));
    found.addAll(reader.carrying(label));
    forEach(inexact, span -> reader.addAll(span, found));
    Quota quota = union.stops() ? matcher.quota : null;
    if (quota == null) {
      forEach(exact, span -> reader.addAll(span, found));
      matcher.bindEach(node, found.stream().sorted(Reader::compare).toList(), rest);
    } else {
      matcher.bindEach(node, List.copyOf(found), rest);
      forEach(exact, span -> bindFirst(matcher, quota, reader.walk(span), found));
    }
  }

  /** The first rows of all the spans together are among the first of each. */
  private void bindFirst(
      Matcher matcher, Quota quota, Supplier<List<Vertex>> marks, Set<Vertex> bound) {
    quota.restart();
    for (boolean goesOn = !matcher.isDone; goesOn; ) {
      List<Vertex> tied = marks.get();
      matcher.bindEach(node, tied.stream().filter(bound::add).toList(), rest);
      goesOn = !(tied.isEmpty() || matcher.isDone || quota.isMet());
    }
  }

  private static void forEach(List<Stretches> all, Consumer<Span> taker) {
    all.forEach(each -> Tuples.forEach(each.groups, group -> taker.accept(each.span.in(group))));
  }

  /**
   * False if a unique key does better, if an index is missing or could find hidden vertices, or if
   * a filter fails for every one.
   */
  private boolean findStretches(Matcher matcher, List<Stretches> exact, List<Stretches> inexact) {
    try {
      Reader reader = matcher.reader;
      Layout now = layout(reader);
      boolean isForeseen = now.isForeseen();
      if ((!isForeseen && hasUniqueKey(reader)) || hasOtherKeys(matcher.run, matcher.row)) {
        return false;
      }
      Span span = spans.of(matcher.run, matcher.row);
      for (Branch branch : now.branches) {
        if (!(isForeseen ? reader.has(branch.index) : reader.obtain(branch.index))) {
          return false;
        }
        if (span != null && isOpen(branch, matcher)) {
          List<List<?>> groups = branch.groups.values(matcher.run, matcher.row);
          if (branch.isExact) {
            exact.add(new Stretches(span.in(branch.index), groups));
          } else {
            inexact.add(new Stretches(Span.whole(branch.index, List.of()), groups));
          }
        }
      }
      return true;
    } catch (QueryError _) {
      return false;
    }
  }

  /** What a commit has opened by its own changes stays hidden from it. */
  private boolean hasOtherKeys(Run run, Row row) {
    if (changeable.isEmpty() || !run.transaction.hasChanges()) {
      return false;
    }
    return changeable.stream()
        .anyMatch(term ->
            !outcomeOf(term, run, row)
                .equals(run.readEarlier(before -> outcomeOf(term, before, row))));
  }

  private static Object outcomeOf(Term term, Run run, Row row) {
    try {
      return Optional.ofNullable(run.weighed(term, row));
    } catch (QueryError error) {
      return error;
    }
  }

  private static boolean isOpen(Branch branch, Matcher matcher) {
    try {
      return branch.gates.stream()
          .allMatch(gate -> Logic.accepts(gate.eval(matcher.run, matcher.row)));
    } catch (QueryError _) {
      return false;
    }
  }
}
