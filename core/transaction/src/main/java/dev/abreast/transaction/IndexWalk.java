package dev.abreast.transaction;

import dev.abreast.cypher.value.QueryError;
import dev.abreast.transaction.Data.Vertex;
import dev.abreast.transaction.Pattern.Node;
import dev.abreast.transaction.Pattern.Rest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A compiled {@link Move.Walk}. As a lookup does, it leaves the conditions to be tested later. */
final class IndexWalk implements Pattern.Step {
  private final Move.Walk walk;
  private final Node node;
  private final List<@Nullable Term> group = new ArrayList<>();
  private final Term[] bounds;
  private final @Nullable Lookup usually;
  private final Rest rest;

  IndexWalk(Move.Walk walk, Rest rest, Terms terms) {
    this.walk = walk;
    this.rest = rest;
    node = new Node(walk.node());
    walk.group().forEach(key -> group.add(terms.orNull(key)));
    bounds = terms.of(walk.bounds().stream().map(Move.Bound::value).toList());
    usually = walk.usually() == null ? null : new Lookup(walk.usually(), walk.index(), rest, terms);
  }

  @Override
  public void take(Matcher matcher) {
    Reader reader = matcher.reader;
    if (usually != null && !reader.has(walk.index())) {
      usually.take(matcher);
      return;
    }
    String label = walk.index().label();
    Span span;
    try {
      span = Spans.of(walk, group, bounds, matcher.run, matcher.row);
    } catch (QueryError _) {
      matcher.bindEach(node, reader.vertices(label), rest);
      return;
    }
    if (span == null) {
      return;
    }
    matcher.bindEach(node, reader.carrying(label), rest);
    Quota quota = walk.stops() ? matcher.quota : null;
    if (quota != null) {
      quota.restart();
    }
    Supplier<List<Vertex>> marks = reader.walk(span);
    for (boolean goesOn = !matcher.isDone; goesOn; ) {
      List<Vertex> tied = marks.get();
      matcher.bindEach(node, tied, rest);
      goesOn = !(tied.isEmpty() || matcher.isDone || (quota != null && quota.isMet()));
    }
  }
}
