package dev.abreast.graph.decide;

import dev.abreast.model.VertexId;
import dev.abreast.transaction.Span;
import java.util.HashSet;
import java.util.Set;

/**
 * One walk of a commit's queries, and how far it has come. The vertices that it met are read by
 * their {@linkplain Footprint keys}. {@link RecentPuts} tells whether another may have come in.
 */
final class SpanRead {
  /** Where it stands among the commit's keys. */
  final int position;

  /** The part of its span that it has covered. */
  Span covered;

  private final Span whole;
  private final Set<VertexId> met = new HashSet<>();

  SpanRead(Span span, int position) {
    this.position = position;
    whole = span;
    covered = span.between(span.first(), span.first());
  }

  void meet(Source.Filed filed) {
    met.add(filed.vertex().id());
    covered = whole.between(whole.first(), filed.mark());
  }

  void reachEnd() {
    covered = whole;
  }

  boolean hasMet(VertexId vertex) {
    return met.contains(vertex);
  }
}
