package dev.abreast.transaction;

import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.value.Logic;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.transaction.Data.Vertex;
import dev.abreast.transaction.Pattern.Node;
import dev.abreast.transaction.Pattern.Rest;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A compiled {@link Move.Union}. It leaves the conditions to be tested later, the policies too. */
final class UnionWalk implements Pattern.Step {
  private record Branch(Data.Index index, List<Term> gates, Tuples groups, Spans spans) {}

  /** What a branch comes to for one row: a span, in each of some groups. */
  private record Stretches(Span span, List<List<?>> groups) {}

  private final Node node;
  private final boolean stops;
  private final List<Branch> branches = new ArrayList<>();

  /** The policies' gates and keys that have a pattern, so that a commit can change their values. */
  private final List<Term> changeable = new ArrayList<>();

  private final Pattern.Step otherwise;
  private final Rest rest;

  UnionWalk(Move.Union union, Pattern.Step otherwise, Rest rest, Terms terms) {
    node = new Node(union.node());
    stops = union.stops();
    this.otherwise = otherwise;
    this.rest = rest;
    for (Move.Branch each : union.branches()) {
      branches.add(
          new Branch(
              each.stretch().index(),
              each.gates().stream().map(terms::test).toList(),
              new Tuples(each.groups(), terms),
              new Spans(each.stretch(), terms)));
      Stream<Expr> keys =
          each.groups().stream()
              .filter(Move.Values::isOfPolicy)
              .flatMap(key -> Stream.ofNullable(key.value()));
      Stream.concat(each.gates().stream(), keys)
          .filter(value -> Parts.of(value).anyMatch(Expr.Subquery.class::isInstance))
          .forEach(value -> changeable.add(terms.of(value)));
    }
  }

  @Override
  public void take(Matcher matcher) {
    List<Stretches> all = stretchesFor(matcher);
    if (all == null) {
      otherwise.take(matcher);
      return;
    }
    Reader reader = matcher.reader;
    Set<Vertex> found = new LinkedHashSet<>(matcher.exemptAt(node));
    found.addAll(reader.carrying(branches.getFirst().index.label()));
    Quota quota = stops ? matcher.quota : null;
    if (quota == null) {
      forEach(all, span -> reader.addAll(span, found));
      matcher.bindEach(node, found.stream().sorted(Reader::compare).toList(), rest);
    } else {
      matcher.bindEach(node, List.copyOf(found), rest);
      forEach(all, span -> bindFirst(matcher, quota, reader.walk(span), found));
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

  /** Null if an index is missing or could find hidden vertices, or a filter fails for every one. */
  private @Nullable List<Stretches> stretchesFor(Matcher matcher) {
    List<Stretches> all = new ArrayList<>();
    try {
      if (hasOtherKeys(matcher.run, matcher.row)) {
        return null;
      }
      for (Branch branch : branches) {
        if (!matcher.reader.has(branch.index)) {
          return null;
        }
        Span span = isOpen(branch, matcher) ? branch.spans.of(matcher.run, matcher.row) : null;
        if (span != null) {
          all.add(new Stretches(span, branch.groups.values(matcher.run, matcher.row)));
        }
      }
      return all;
    } catch (QueryError _) {
      return null;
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
