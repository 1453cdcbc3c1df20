package dev.abreast.graph.decide;

import dev.abreast.graph.apply.Decision;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * One run's decision of a commit.
 *
 * @param logged the commit as the log is to hold it
 * @param reads the keys that it rests on, or null if it rests on all the data
 * @param spans the parts of ordered indexes that it rests on too
 * @param guardEnds for the first guards, where the keys of each end in {@code reads}. These guards
 *     held, and nothing else in the decision depends on what they saw
 * @param trailAt where {@code logged} has its trail, if it has one
 * @param timeMillis the only time at which it holds, if the run read the clock
 */
@SuppressWarnings("ArrayRecordComponent") // They are never compared.
record Ruling(
    byte[] logged,
    Content content,
    @Nullable LongArrayList reads,
    List<SpanRead> spans,
    int[] guardEnds,
    int trailAt,
    OptionalLong timeMillis) {
  long heapBytes() {
    long keys = reads == null ? 0 : reads.size();
    // A span keeps the id of each vertex that it has met.
    return 2L * logged.length + content.heapBytes() + keys * (spans.isEmpty() ? Long.BYTES : 64);
  }

  /** Where the keys of one of those guards start. */
  int startOf(int guard) {
    return guard == 0 ? 0 : guardEnds[guard - 1];
  }

  /** Where the keys start that are not theirs. */
  int restAt() {
    return startOf(guardEnds.length);
  }

  Ruling withReads(@Nullable LongArrayList keys, List<SpanRead> walked) {
    return new Ruling(logged, content, keys, walked, new int[0], trailAt, timeMillis);
  }

  /** The same, but void unless the commits before it leave this trail. */
  Ruling withTrail(long trail) {
    return new Ruling(
        Decision.withTrail(logged, trailAt, trail),
        content,
        reads,
        spans,
        guardEnds,
        trailAt,
        timeMillis);
  }
}
