package dev.abreast.transaction;

import dev.abreast.cypher.value.QueryError;
import dev.abreast.transaction.Data.Vertex;
import dev.abreast.transaction.Pattern.Node;
import dev.abreast.transaction.Pattern.Rest;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A compiled {@link Move.Walk}. As a lookup does, it leaves the conditions to be tested later. */
final class IndexWalk implements Pattern.Step {
  private final Move.Walk walk;
  private final Node node;
  private final Spans spans;
  private final @Nullable Spans ranges;
  private final @Nullable Lookup usually;
  private final @Nullable IndexWalk otherwise;
  private final Rest rest;

  IndexWalk(Move.Walk walk, Rest rest, Terms terms) {
    this.walk = walk;
    this.rest = rest;
    node = new Node(walk.node());
    spans = new Spans(walk.stretch(), terms);
    ranges = walk.range() == null ? null : new Spans(walk.range(), terms);
    otherwise = walk.otherwise() == null ? null : new IndexWalk(walk.otherwise(), rest, terms);
    usually =
        walk.usually() == null
            ? null
            : new Lookup(walk.usually(), walk.stretch().index(), rest, terms);
  }

  @Override
  public void take(Matcher matcher) {
    Reader reader = matcher.reader;
    Data.Index index = walk.stretch().index();
    if (usually != null && !reader.has(index)) {
      usually.take(matcher);
      return;
    }
    Quota quota = walk.stops() && meetsDemands(reader) ? matcher.quota : null;
    if (quota == null && otherwise != null) {
      otherwise.take(matcher);
      return;
    }
    Span span;
    Span range;
    try {
      span = spans.of(matcher.run, matcher.row);
      range = span == null || ranges == null ? span : ranges.of(matcher.run, matcher.row);
    } catch (QueryError _) {
      matcher.bindEach(node, reader.vertices(index.label()), rest);
      return;
    }
    Set<Vertex> apart = new LinkedHashSet<>(matcher.exemptAt(node));
    if (span == null || range == null) {
      bind(matcher, quota, apart, List::of);
      return;
    }
    apart.addAll(reader.carrying(index.label()));
    walk.flags().forEach(flag -> addOdd(flag, reader, apart));
    bind(
        matcher,
        quota,
        apart,
        ranges == null
            ? reader.walk(span)
            : reader.walk(span, range, ranges.test(matcher.run, matcher.row)));
  }

  /** Adds the vertices for which the test of a flag fails. */
  private static void addOdd(Data.Index flag, Reader reader, Set<Vertex> found) {
    for (Span span : Demand.Kind.BOOLEAN.othersIn(flag)) {
      reader.addAll(span, found);
    }
  }

  /** The walk's own vertices that no index has are bound apart, so their errors show anyway. */
  private boolean meetsDemands(Reader reader) {
    for (Demand demand : walk.demands()) {
      boolean isOwn = demand.vertex().equals(walk.node().variable());
      if ((!isOwn && reader.mayBeCarried(demand.index().label()))
          || demand.kind().othersIn(demand.index()).stream().anyMatch(reader::mayHaveAny)) {
        return false;
      }
    }
    return true;
  }

  /** Binds all that the walk might miss, and then as many of its own as are needed. */
  private void bind(
      Matcher matcher, @Nullable Quota quota, Set<Vertex> apart, Supplier<List<Vertex>> marks) {
    matcher.bindEach(node, List.copyOf(apart), rest);
    if (quota != null) {
      quota.restart();
    }
    for (boolean goesOn = !matcher.isDone; goesOn; ) {
      List<Vertex> tied = marks.get();
      matcher.bindEach(
          node,
          apart.isEmpty() ? tied : tied.stream().filter(each -> !apart.contains(each)).toList(),
          rest);
      goesOn = !(tied.isEmpty() || matcher.isDone || (quota != null && quota.isMet()));
    }
  }
}
