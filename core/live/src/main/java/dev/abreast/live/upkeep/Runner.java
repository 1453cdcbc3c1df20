package dev.abreast.live.upkeep;

import dev.abreast.graph.Snapshot;
import dev.abreast.live.Context;
import dev.abreast.live.budget.RequestMemory;
import dev.abreast.live.cut.Version;
import dev.abreast.model.Member;
import dev.abreast.view.Result;
import dev.abreast.view.View;
import dev.abreast.view.ViewKey;
import dev.abreast.view.Watches;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a shared view that moves between threads: its operators, and their entries in the
 * watch index. Whichever thread has the view's {@link Advance} owns it.
 */
final class Runner implements Watches {
  /** The mean cost of an entry in the watch index. */
  private static final int BYTES_A_WATCH = 32;

  private final Context context;
  private final ViewKey key;
  private final Member member;
  private final int id;
  private @Nullable View view;
  private long memberBytes;
  private long watches;
  private long countedWatches;
  private long chargedBytes;

  /** While not null, gets the key and mask of each new watch. */
  @Nullable LongArrayList newWatches;

  /** How much of that list is in the index. */
  private int indexed;

  Runner(Context context, ViewKey key, Member member, int id) {
    this.member = member;
    this.context = context;
    this.key = key;
    this.id = id;
  }

  /** The operators, which the first call plans with the statistics of {@code snapshot}. */
  View view(Snapshot snapshot) {
    if (view == null) {
      memberBytes = RequestMemory.weigh(List.of(member));
      view = context.planner.watch(key, snapshot, this);
      context.memory.addUser(view.plan());
    }
    return view;
  }

  @Override
  public void watch(long key, long mask) {
    watches++;
    if (newWatches == null) {
      context.watches.add(key, mask, id);
    } else {
      newWatches.add(key);
      newWatches.add(mask);
    }
  }

  @Override
  public void unwatch(long key, long mask) {
    indexNewWatches();
    context.watches.remove(key, mask, id);
    watches--;
  }

  /** Must end each slice of work. New watches enter the index together, so their misses overlap. */
  void indexNewWatches() {
    if (newWatches != null && indexed < newWatches.size()) {
      context.watches.addAll(newWatches, indexed, id);
      indexed = newWatches.size();
    }
  }

  void forgetNewWatches() {
    newWatches = null;
    indexed = 0;
  }

  /** Reports the view's size to the node, which throws if it has no room for it. */
  long account(View running) {
    countWatches();
    long bytes = running.memoryBytes() + memberBytes + watches * BYTES_A_WATCH;
    chargedBytes = context.memory.charge(chargedBytes, bytes);
    return bytes;
  }

  Version firstVersion(Result result) {
    return new Version(result, context.encoded);
  }

  void close() {
    context.memory.release(chargedBytes);
    if (view != null) {
      view.close();
      context.memory.removeUser(view.plan());
    }
    countWatches();
  }

  private void countWatches() {
    if (watches != countedWatches) {
      context.counters.watches.add(watches - countedWatches);
      countedWatches = watches;
    }
  }
}
