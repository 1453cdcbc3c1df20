package dev.abreast.live.upkeep;

import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.Snapshot;
import dev.abreast.graph.index.Indexes;
import dev.abreast.live.context.Context;
import dev.abreast.live.read.Call;
import dev.abreast.live.read.IndexBuilder;
import dev.abreast.view.Planner;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Does on the slow lane what time alone calls for: drops the relays and copies that nobody uses,
 * looks for queries that the graph has outgrown, and builds the indexes of newly defined ones. Only
 * the coordinator calls it.
 */
final class Housekeeper {
  private static final long REVIEW_MILLIS = 1000;

  /** So that one round holds a thread up for no more than some milliseconds. */
  private static final int PLANS_A_ROUND = 32;

  /** With this many indexes a node builds none ahead, so none takes the place of one in use. */
  private static final int MOST_BUILT_AHEAD = Indexes.MAX_COUNT / 4;

  private static final Logger LOG = LoggerFactory.getLogger(Housekeeper.class);

  private final Context context;
  private final IndexBuilder indexes;
  private final DefinedIndexes defined;
  private final Runnable replan;
  private final AtomicBoolean running = new AtomicBoolean();
  private long reviewedMillis;

  /** It calls {@code replan}, on any thread, once some views are outdated. */
  Housekeeper(Context context, IndexBuilder indexes, Runnable replan) {
    this.context = context;
    this.indexes = indexes;
    this.defined = new DefinedIndexes(context.planner);
    this.replan = replan;
  }

  void tick(Snapshot newest, long nowMillis) {
    boolean reviews = nowMillis - reviewedMillis >= REVIEW_MILLIS;
    if ((reviews || context.planner.cacheBytes() > 0) && running.compareAndSet(false, true)) {
      reviewedMillis = reviews ? nowMillis : reviewedMillis;
      context.slowLane.execute(() -> run(newest, nowMillis, reviews));
    }
  }

  private void run(Snapshot newest, long nowMillis, boolean reviews) {
    var call = new Call(failure -> LOG.debug("No new plans: {}", failure.message()), () -> {});
    call.step(() -> context.planner.tidy(newest, nowMillis));
    if (reviews) {
      context.watches.interest.narrow();
      call.step(() -> indexes.tidy(nowMillis));
      call.step(() -> review(newest, call));
      call.step(() -> buildForDefinitions(newest, call));
    }
    running.set(false);
  }

  private void buildForDefinitions(Snapshot newest, Call call) {
    List<IndexDefinition> wanted = defined.next(context.graph.definitions(), newest, PLANS_A_ROUND);
    if (!wanted.isEmpty()) {
      int room = Math.max(0, MOST_BUILT_AHEAD - context.graph.stats().indexes());
      indexes.ensure(wanted.stream().limit(room).toList(), call, () -> {});
    }
  }

  private void review(Snapshot newest, Call call) {
    List<Planner.Replan> better = context.planner.review(newest, PLANS_A_ROUND);
    if (!better.isEmpty()) {
      indexes.ensure(
          better.stream().flatMap(each -> each.indexes().stream()).distinct().toList(),
          call,
          () -> {
            better.forEach(each -> each.adopt().run());
            replan.run();
          });
    }
  }
}
