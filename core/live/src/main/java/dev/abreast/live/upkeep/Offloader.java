package dev.abreast.live.upkeep;

import dev.abreast.graph.IndexDefinition;
import dev.abreast.live.budget.SlowLane;
import dev.abreast.live.context.Context;
import dev.abreast.live.read.Call;
import dev.abreast.live.read.IndexBuilder;
import dev.abreast.live.terms.LiveOptions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/**
 * Sends advances to a pool of threads, a chunk at a time, and hands them back as they end. An
 * advance that outlasts one slice goes on alone in the slow lane, so it holds up no other.
 *
 * <p>Chunks start in the order of their {@link Urgency}, so a hot commit hardly delays the groups
 * that it leaves alone.
 *
 * <p>Only the coordinator calls this.
 */
final class Offloader {
  /** A chunk should be brief, since its views come back together. */
  private static final int CHUNKS_A_SLICE = 4;

  private static final int CHUNKS_A_TURN = 4;

  private record Chunk(long rank, long serial, Queue<Advance> advances) {}

  private final Context context;
  private final LiveOptions.Pacing pacing;
  private final IndexBuilder indexes;
  private final Overlap overlap;
  private final Executor pool;
  private final Returns returns;
  private final AtomicInteger chunksOut = new AtomicInteger();
  private final AtomicInteger chunksEnded = new AtomicInteger();
  private final Queue<Chunk> waiting =
      new PriorityBlockingQueue<>(
          16, Comparator.comparingLong(Chunk::rank).thenComparingLong(Chunk::serial));

  private long added;
  private long rank;
  private long chunkWork;
  private Queue<Advance> chunk = new ArrayDeque<>();

  /** Makes an offloader that adds to {@code returns} at least once for each chunk. */
  Offloader(
      Context context, IndexBuilder indexes, Overlap overlap, Executor pool, Returns returns) {
    this.context = context;
    this.indexes = indexes;
    this.pacing = context.options.pacing();
    this.overlap = overlap;
    this.pool = pool;
    this.returns = returns;
  }

  void add(Advance advance, Urgency urgency) {
    long work = advance.shared.expectedWork();
    if (urgency.rank() != rank || chunkWork + work > pacing.sliceWork() / CHUNKS_A_SLICE) {
      flush();
      rank = urgency.rank();
    }
    advance.urgency = urgency;
    added++;
    chunkWork += work;

    chunk.add(advance);
    if (chunk.size() == pacing.chunkViews()) {
      flush();
    }
  }

  /** Sends the chunk that is not yet full. */
  void flush() {
    if (!chunk.isEmpty()) {
      waiting.add(new Chunk(rank, added, chunk));
      chunk = new ArrayDeque<>();
      chunkWork = 0;
      chunksOut.incrementAndGet();
      pool.execute(this::runNext);
    }
  }

  /** How many chunks wait or run. */
  int chunksOut() {
    return chunksOut.get();
  }

  /**
   * It empties the chunk as it goes, since an advance keeps its view's old result alive. After a
   * slice of work, what is left waits again, so that the thread is soon free for other tasks.
   */
  private void runNext() {
    Chunk next = waiting.remove();
    Queue<Advance> advances = next.advances;
    var ended = new ArrayList<Advance>(advances.size());
    long work = 0;
    boolean isSlow = false;
    while (!advances.isEmpty() && (isSlow || work < pacing.sliceWork())) {
      Advance advance = advances.remove();
      // Planning counts no units of work. Once it has taken long, the rest of the chunk takes
      // turns.
      long startMillis = advance.from == null ? context.nowMillis() : 0;
      boolean done = !isSlow && overlap.mayBegin(advance) && advance.run(pacing.sliceWork());
      isSlow |= advance.from == null && context.nowMillis() - startMillis > SlowLane.SLICE_MILLIS;
      work += advance.work;
      if (done && advance.indexesToBlame().isEmpty()) {
        ended.add(advance);
      } else if (done) {
        returns.addOverdue(advance.shared);
        finishWithIndexes(advance);
      } else {
        context.counters.slowAdvances.increment();
        overlap.count(advance);
        returns.addOverdue(advance.shared);
        grind(advance);
      }
    }
    if (advances.isEmpty()) {
      chunksOut.decrementAndGet();
    } else {
      waiting.add(next);
      pool.execute(this::runNext);
    }
    ended.forEach(Advance::encodeAhead);
    returns.addQuietly(ended);
    // Each turn wakes the sockets' threads, so one serves a few chunks of a job.
    Chunk following = waiting.peek();
    if (following == null
        || following.rank != next.rank
        || work >= pacing.sliceWork()
        || isSlow
        || chunksEnded.incrementAndGet() % CHUNKS_A_TURN == 0) {
      returns.announce();
    }
  }

  private void grind(Advance advance) {
    BooleanSupplier turn = () -> !overlap.mayGoOn(advance, () -> grind(advance)) || slice(advance);
    if (advance.from == null) {
      context.slowLane.evaluate(advance.shared.client, turn);
    } else {
      context.slowLane.grind(turn);
    }
  }

  private boolean slice(Advance advance) {
    boolean done = advance.run(pacing.sliceWork());
    if (done) {
      overlap.end(advance);
      finishWithIndexes(advance);
    } else {
      overlap.count(advance);
    }
    return done;
  }

  /** An advance that cost too much without some indexes stays away until they are built. */
  private void finishWithIndexes(Advance advance) {
    var call = new Call(_ -> {}, () -> finish(List.of(advance)));
    call.step(() -> {
      List<IndexDefinition> lacking = advance.indexesToBlame();
      indexes.ensure(
          lacking,
          call,
          () -> {
            advance.mayDoBetter =
                lacking.stream().anyMatch(index -> context.graph.pinNewest().indexes().has(index));
            var _ = call.end();
          });
    });
  }

  private void finish(List<Advance> ended) {
    ended.forEach(Advance::encodeAhead);
    returns.add(ended);
  }
}
