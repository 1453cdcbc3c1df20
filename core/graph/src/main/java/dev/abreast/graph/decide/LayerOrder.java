package dev.abreast.graph.decide;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Keys;
import dev.abreast.graph.decide.Source.Filed;
import dev.abreast.model.VertexId;
import dev.abreast.transaction.Data.Index;
import dev.abreast.transaction.Data.Vertex;
import dev.abreast.transaction.Mark;
import dev.abreast.transaction.Span;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An ordered index as a {@link Layer} leaves it: the one below, with the vertices that it moved.
 */
final class LayerOrder {
  private static final Comparator<Entry> ORDER =
      Comparator.comparingLong(Entry::group)
          .thenComparing(Entry::mark)
          .thenComparingInt(Entry::handle);

  private static final int STEPS_TO_PASS = 2;

  /** One with no vertex is an end of a range. */
  private record Entry(long group, Mark mark, int handle, @Nullable Vertex vertex) {}

  private record Way(List<@Nullable Object> group, boolean descends) {}

  private final Index index;
  private final Layer layer;
  private final Source base;
  private final NavigableSet<Entry> entries = new TreeSet<>(ORDER);

  /** The vertices whose entries below don't count, each with its own. */
  private final Map<VertexId, List<Entry>> moved = new HashMap<>();

  /** Those that have changed since the last walk. */
  private final Deque<VertexId> unfiled = new ArrayDeque<>();

  /**
   * Where the index below has only moved vertices, up to but without the last mark. Whoever takes
   * from the head of a queue would otherwise pass over all that earlier commits took.
   */
  private final Map<Way, Span> emptied = new HashMap<>();

  LayerOrder(Index index, Layer layer, Source base) {
    this.index = index;
    this.layer = layer;
    this.base = base;
  }

  void changed(VertexId id) {
    if (id.label().equals(index.label())) {
      unfiled.add(id);
    }
  }

  /** As {@link Source#walk}. */
  Supplier<@Nullable Filed> walk(Span span) {
    for (; !unfiled.isEmpty(); unfiled.remove()) {
      file(unfiled.element());
    }
    return moved.isEmpty() ? base.walk(span) : new Merge(span)::next;
  }

  private void file(VertexId id) {
    if (!layer.mayHaveMoved(id, index)) {
      return;
    }
    Vertex vertex = layer.find(id);
    List<Entry> own = vertex == null ? List.of() : entriesOf(vertex);
    List<Entry> old = moved.put(id, own);
    if (old != null) {
      old.forEach(entries::remove);
    }
    entries.addAll(own);
  }

  private List<Entry> entriesOf(Vertex vertex) {
    List<List<@Nullable Object>> groups = Groups.of(vertex, index, layer);
    layer.charge(Math.max(0, groups.size() - 1));
    Mark mark = index.markOf(vertex, name -> layer.startOf(vertex, name));
    return groups.stream()
        .map(group -> new Entry(Keys.hashOfGroup(group), mark, vertex.handle(), vertex))
        .toList();
  }

  /** One walk, through the layer's entries and those below. */
  private final class Merge {
    private final Span span;
    private final Iterator<Entry> own;
    private final Supplier<@Nullable Filed> below;
    private @Nullable Filed nextOwn;
    private @Nullable Filed nextBelow;

    /** Whether all that it has met below had moved. */
    private boolean isAtHead = true;

    Merge(Span span) {
      this.span = span;
      long group = Keys.hashOfGroup(Groups.of(span));
      int before = span.descends() ? Integer.MAX_VALUE : Integer.MIN_VALUE;
      own =
          (span.descends() ? entries.descendingSet() : entries)
              .subSet(
                  new Entry(group, span.first(), before, null),
                  new Entry(group, span.last(), ~before, null))
              .iterator();
      Span known = emptied.get(way());
      below =
          base.walk(
              known != null && known.contains(span.first())
                  ? span.between(known.last(), span.last())
                  : span);
      nextBelow = below.get();
      takeOwn();
    }

    private Way way() {
      return new Way(span.group(), span.descends());
    }

    @Nullable Filed next() {
      while (nextBelow != null
          && (nextOwn == null || span.compare(nextBelow.mark(), nextOwn.mark()) <= 0)) {
        Filed next = nextBelow;
        nextBelow = below.get();
        if (!moved.containsKey(next.vertex().id())) {
          isAtHead = false;
          return next;
        }
        if (isAtHead) {
          emptied.put(
              way(), span.between(span.first(), (nextBelow == null ? next : nextBelow).mark()));
        }
        layer.charge(STEPS_TO_PASS);
      }
      return takeOwn();
    }

    private @Nullable Filed takeOwn() {
      Filed taken = nextOwn;
      Entry entry = own.hasNext() ? own.next() : null;
      nextOwn = entry == null ? null : new Filed(requireNonNull(entry.vertex), entry.mark);
      return taken;
    }
  }
}
