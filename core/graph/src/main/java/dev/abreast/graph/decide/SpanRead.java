package dev.abreast.graph.decide;

import dev.abreast.model.VertexId;
import dev.abreast.transaction.Mark;
import dev.abreast.transaction.Span;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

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

  /** Whether it takes the span's vertices by id. It then covers all of it, up to an id. */
  private final boolean goesById;

  /** That id's mark, or null if there is no such end. */
  private @Nullable Mark lastId;

  SpanRead(Span span, int position, boolean goesById) {
    this.position = position;
    this.goesById = goesById;
    whole = span;
    covered = goesById ? span : span.between(span.first(), span.first());
  }

  void meet(Source.Filed filed) {
    met.add(filed.vertex().id());
    if (goesById) {
      lastId = filed.mark();
    } else {
      covered = whole.between(whole.first(), filed.mark());
    }
  }

  void reachEnd() {
    covered = whole;
    lastId = null;
  }

  /** Whether the walk would have given one more vertex if this one lay in what it has covered. */
  boolean wouldAdd(VertexId vertex) {
    return !met.contains(vertex) && (lastId == null || Mark.of(vertex.id()).compareTo(lastId) <= 0);
  }
}
