package dev.abreast.live;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;

/** The running numbers behind {@link LiveStats}, which says what each one means. */
final class Counters {
  final AtomicInteger groups = new AtomicInteger();
  final AtomicInteger groupsStarting = new AtomicInteger();
  final AtomicInteger groupsBehind = new AtomicInteger();
  final AtomicInteger views = new AtomicInteger();
  final AtomicInteger viewsAway = new AtomicInteger();
  final AtomicInteger reads = new AtomicInteger();
  final LongAdder watches = new LongAdder();
  final LongAdder batches = new LongAdder();
  final LongAdder advances = new LongAdder();
  final LongAdder slowAdvances = new LongAdder();
  final LongAdder snapshots = new LongAdder();
  final LongAdder deltas = new LongAdder();
  final LongAdder pushedBytes = new LongAdder();
  final LongAdder mergedCuts = new LongAdder();
  final LongAdder resyncs = new LongAdder();
  final LongAdder laggingNotices = new LongAdder();
  final LongAdder refusals = new LongAdder();
  final LongAdder tooExpensive = new LongAdder();

  LiveStats read(long memoryBytes) {
    return new LiveStats(
        groups.get(),
        groupsStarting.get(),
        views.get(),
        viewsAway.get(),
        watches.sum(),
        memoryBytes,
        reads.get(),
        batches.sum(),
        advances.sum(),
        slowAdvances.sum(),
        snapshots.sum(),
        deltas.sum(),
        pushedBytes.sum(),
        mergedCuts.sum(),
        resyncs.sum(),
        laggingNotices.sum(),
        refusals.sum(),
        tooExpensive.sum());
  }
}
