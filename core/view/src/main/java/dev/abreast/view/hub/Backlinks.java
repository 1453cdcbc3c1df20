package dev.abreast.view.hub;

import dev.abreast.graph.Snapshot;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Shares the ways into a hub between all the views of a plan. When a hub's property changes, each
 * of them asks which of its own sources lead there. Once they have spent on that about what it
 * costs to list the ways, one of them does. Any thread may call it: a race costs a second list.
 */
public final class Backlinks {
  /** Listing more edges than this in one go would hold a thread up for too long. */
  public static final int MOST_EDGES = 1 << 20;

  private static final int SLOTS = 256;

  /** The question that was last asked under each hash. The collector may take any. */
  private final AtomicReferenceArray<@Nullable WeakReference<Question>> recent =
      new AtomicReferenceArray<>(SLOTS);

  private final AtomicInteger stepNumbers = new AtomicInteger();

  /** Takes the first edge of each way. */
  public interface Lister {
    void add(int source, long edge, int vertex);
  }

  /** The first edges of the ways into one vertex at one revision, in order of their sources. */
  public static final class Listed implements Lister {
    /** A source above the far end of its edge. */
    private final LongArrayList ends = new LongArrayList();

    private final LongArrayList edges = new LongArrayList();

    private Listed() {}

    @Override
    public void add(int source, long edge, int vertex) {
      ends.add(((long) source << Integer.SIZE) | vertex);
      edges.add(edge);
    }

    /** The position at which a source's edges begin, if it has any. */
    public int first(int source) {
      // No end is this, since a vertex's handle is not negative.
      long before = ((long) source << Integer.SIZE) - 1;
      return ~Arrays.binarySearch(ends.elements(), 0, ends.size(), before);
    }

    public boolean isOf(int position, int source) {
      return position < ends.size() && ends.getLong(position) >> Integer.SIZE == source;
    }

    public int vertex(int position) {
      return (int) ends.getLong(position);
    }

    public long edge(int position) {
      return edges.getLong(position);
    }
  }

  private static final class Question {
    final Snapshot graph;
    final Object last;
    final Object first;
    final int hub;

    /** What its askers have spent, which is far below 0 once one has begun the list. */
    final AtomicLong probes = new AtomicLong();

    volatile @Nullable Listed answer;

    Question(Snapshot graph, Object last, Object first, int hub) {
      this.graph = graph;
      this.last = last;
      this.first = first;
      this.hub = hub;
    }

    boolean isSameAs(Question other) {
      return hub == other.hub
          && last.equals(other.last)
          && first.equals(other.first)
          && graph.revision() == other.graph.revision()
          && graph.isSameGraph(other.graph);
    }
  }

  Backlinks() {}

  /**
   * A number for a step to keep. Questions are hashed by it, since with an identity hash each JVM
   * would evict other questions, and a seeded schedule would not replay.
   */
  public int nextStepNumber() {
    return stepNumbers.incrementAndGet();
  }

  /**
   * The ways into a hub, or null if the caller has to search the graph.
   *
   * @param last the step that comes to the hub, which with the first step names the ways
   * @param lastNumber what {@link #nextStepNumber} gave that step
   * @param price what the list costs
   * @param probes what the caller's own search would cost
   * @param lists makes the list, and returns false if that has too many edges
   */
  public @Nullable Listed of(
      Snapshot graph,
      Object last,
      int lastNumber,
      Object first,
      int hub,
      long price,
      long probes,
      Predicate<Lister> lists) {
    int slot = HashCommon.mix(31 * HashCommon.murmurHash3(lastNumber) + hub) & (SLOTS - 1);
    var question = new Question(graph, last, first, hub);
    WeakReference<Question> kept = recent.get(slot);
    Question known = kept == null ? null : kept.get();
    if (known == null || !known.isSameAs(question)) {
      question.probes.set(probes);
      recent.set(slot, new WeakReference<>(question));
      return null;
    }
    long spent = known.answer == null ? known.probes.getAndAdd(probes) : -1;
    if (spent >= price && known.probes.getAndSet(Long.MIN_VALUE / 2) >= 0) {
      var listed = new Listed();
      if (lists.test(listed)) {
        LongArrays.radixSort(
            listed.ends.elements(), listed.edges.elements(), 0, listed.ends.size());
        known.answer = listed;
      }
    }
    return known.answer;
  }
}
