package dev.abreast.live.upkeep;

import dev.abreast.cypher.Policies;
import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.Snapshot;
import dev.abreast.live.budget.Account;
import dev.abreast.live.budget.RequestMemory;
import dev.abreast.live.context.Context;
import dev.abreast.live.cut.Version;
import dev.abreast.live.terms.Refusals;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Member;
import dev.abreast.view.Result;
import dev.abreast.view.View;
import dev.abreast.view.pipeline.Footprint;
import dev.abreast.view.terms.ViewKey;
import dev.abreast.view.watch.Relay;
import dev.abreast.view.watch.Sieve;
import dev.abreast.view.watch.Sieves;
import dev.abreast.view.watch.WatchIndex;
import dev.abreast.view.watch.Watches;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The part of a shared view that moves between threads: its operators, and their entries in the
 * watch index. Whichever thread has the view's {@link Advance} owns it.
 */
final class Runner implements Watches {
  /** The mean cost of an entry in the watch index. */
  private static final int BYTES_A_WATCH = 24;

  /** The same for holding a sieve. The sieve itself is charged to one of its holders. */
  private static final int BYTES_A_SIEVE = 64;

  private static final int MOST_ENDED = 1024;

  private final Context context;
  private final ViewKey key;
  private final Member member;
  private final int id;
  private final Sieves.Payer payer = new Sieves.Payer();

  /** Who is charged for its memory: at first the client that opened it. */
  private Account client;

  /** Another of its users, who takes the charge over if that client turns greedy. */
  private @Nullable Account standIn;

  private volatile @Nullable View view;
  private boolean makesWatches = true;
  private long memberBytes;
  private long watches;
  private int sieves;
  private @Nullable Footprint countedPlan;
  private long countedWatches;
  private long chargedBytes;

  /** The watches that the advance in progress has made, if any. */
  @Nullable LongArrayList newWatches;

  /** How much of that list is in the index. */
  private int indexed;

  /** The last revision that may have been routed before all of that was. */
  long lateThrough;

  /** The watches that have ended, and are still in the index. */
  private @Nullable LongArrayList endedWatches;

  /** They stay held until those have left, or their numbers could come to mean other sieves. */
  private @Nullable IntArrayList releasedSieves;

  Runner(Context context, ViewKey key, Member member, int id, Account client) {
    this.client = client;
    this.member = member;
    this.context = context;
    this.key = key;
    this.id = id;
  }

  /** The operators, which the first call plans with the statistics of {@code snapshot}. */
  View view(Snapshot snapshot) {
    View known = view;
    if (known == null) {
      // All members share one copy of the policies.
      long sharedBytes =
          member.params().containsKey(Policies.PARAMETER)
              ? RequestMemory.weighValue(Policies.parameterOf(member))
              : 0;
      memberBytes =
          key.columns().isEmpty() ? 0 : RequestMemory.weigh(List.of(member)) - sharedBytes;
      known = context.planner.watch(key, snapshot, this);
      view = known;
    }
    return known;
  }

  /** If not, none of the view's watches, sieves and relays reach the index. */
  boolean makesWatches() {
    return makesWatches;
  }

  /** After a change, the view must start over. */
  void setMakesWatches(boolean makes) {
    if (makes != makesWatches) {
      View known = view;
      if (known != null) {
        known.forgetState();
        updateIndex();
        countWatches();
      }
      makesWatches = makes;
    }
  }

  @Override
  public void watch(long key, long mask, int sieve) {
    if (makesWatches) {
      watches++;
      newWatches = append(newWatches, key, mask, sieve);
    }
  }

  private static LongArrayList append(
      @Nullable LongArrayList some, long key, long mask, int sieve) {
    LongArrayList list = some == null ? new LongArrayList(4 * WatchIndex.STRIDE) : some;
    if (list.size() == list.elements().length && list.size() < WatchIndex.STRIDE * MOST_ENDED) {
      list.ensureCapacity(4 * list.size());
    }
    list.add(key);
    list.add(mask);
    list.add(sieve);
    return list;
  }

  @Override
  public void unwatch(long key, long mask, int sieve) {
    if (!makesWatches) {
      return;
    }
    watches--;
    endedWatches = append(endedWatches, key, mask, sieve);
    if (endedWatches.size() >= WatchIndex.STRIDE * MOST_ENDED) {
      updateIndex();
    }
  }

  @Override
  public int hold(Sieve sieve) {
    if (!makesWatches) {
      return NO_SIEVE;
    }
    sieves++;
    return context.watches.sieves.hold(sieve, payer);
  }

  @Override
  public void release(int sieve) {
    if (!makesWatches) {
      return;
    }
    sieves--;
    releasedSieves = releasedSieves == null ? new IntArrayList() : releasedSieves;
    releasedSieves.add(sieve);
  }

  @Override
  public void relay(Relay relay, long mask, boolean on) {
    if (!makesWatches) {
      return;
    }
    context.watches.interest.relay(relay, mask, on);
    if (on) {
      lateThrough = context.routingThrough.get();
    }
  }

  List<IndexDefinition> missedIndexes() {
    View known = view;
    return known == null ? List.of() : known.missedIndexes();
  }

  /** Any thread may ask. */
  boolean isOutdated() {
    View known = view;
    return known != null && known.isOutdated();
  }

  /** Any thread may ask. A view that is not planned yet will be right. */
  boolean isRightFor(Snapshot graph) {
    View known = view;
    return known == null || known.isRightFor(graph);
  }

  /** Must end each slice of work. Watches come and go together, so their misses overlap. */
  void updateIndex() {
    if (newWatches != null && indexed < newWatches.size()) {
      context.watches.addAll(newWatches, indexed, id);
      indexed = newWatches.size();
      lateThrough = context.routingThrough.get();
    }
    if (endedWatches != null) {
      context.watches.removeAll(endedWatches, id);
      endedWatches = null;
    }
    if (releasedSieves != null) {
      releasedSieves.forEach((int sieve) -> context.watches.sieves.release(sieve, payer));
      releasedSieves = null;
    }
  }

  void forgetNewWatches() {
    if (newWatches != null) {
      newWatches = null;
      indexed = 0;
    }
  }

  /**
   * The coordinator calls it before each advance, with the groups that use the view. Even a client
   * that holds little needs one, since a single revision can make it greedy.
   */
  void chooseStandIn(List<Group> groups) {
    Account least = null;
    for (int i = 0; i < groups.size() && (least == null || context.memory.holdsMuch(least)); i++) {
      Account user = groups.get(i).client;
      if (!user.equals(client) && (least == null || user.bytes() < least.bytes())) {
        least = user;
      }
    }
    // Storing a reference, even the same one, makes the collector visit this object.
    if (!Objects.equals(standIn, least)) {
      standIn = least;
    }
  }

  /**
   * Reports the view's size to the node, which throws if it has no room for it. It gives no room
   * back until its advance has ended, since one that starts over shrinks only to grow again.
   */
  long account(View running, boolean hasEnded) {
    countWatches();
    countPlan(running.plan());
    long bytes =
        running.memoryBytes()
            + memberBytes
            + watches * BYTES_A_WATCH
            + (long) sieves * BYTES_A_SIEVE
            + payer.bytes();
    // Hidden rows may add sieves, so a limit that held on an idle node too would count them.
    boolean hasTooManySieves = payer.bytes() > context.options.memberMemoryBytes();
    if (standIn != null) {
      client = context.memory.relieve(client, standIn, chargedBytes);
    }
    try {
      chargedBytes =
          context.memory.charge(
              client, chargedBytes, hasEnded ? bytes : Math.max(bytes, chargedBytes));
      if (hasTooManySieves && context.memory.isFullFor(client)) {
        throw new AbreastException(Refusals.outOfMemory());
      }
    } catch (AbreastException noRoom) {
      // Nothing counts what it has built, so that must not wait for the view to be dropped.
      close();
      throw hasTooManySieves ? tooManySieves() : noRoom;
    }
    return bytes;
  }

  private AbreastException tooManySieves() {
    return new AbreastException(
        ErrorCode.TOO_EXPENSIVE,
        "the query needs more than %d MiB to watch its conditions; filter its rows earlier, or shorten its lists"
            .formatted(context.options.memberMemoryBytes() >> 20));
  }

  /**
   * Gives back the room of a view that has failed and dropped its state. The views that do without
   * it are admitted before it is closed.
   */
  void releaseFreed() {
    View known = view;
    if (known != null) {
      long bytes = Math.min(chargedBytes, known.memoryBytes() + memberBytes);
      chargedBytes = context.memory.charge(client, chargedBytes, bytes);
    }
  }

  long threadNanos() {
    return context.host.threadNanos().getAsLong();
  }

  void countStarting(long nanos) {
    context.counters.startingNanos.add(nanos);
  }

  Version firstVersion(Result result) {
    return new Version(result, context.encoded);
  }

  /** Frees all that it holds. A second call does nothing. */
  void close() {
    context.memory.release(client, chargedBytes);
    chargedBytes = 0;
    View known = view;
    view = null;
    if (known != null) {
      known.close();
      updateIndex();
    }
    countPlan(null);
    countWatches();
  }

  @SuppressWarnings("ReferenceEquality") // A plan is equal only to itself.
  private void countPlan(@Nullable Footprint plan) {
    if (plan != countedPlan) {
      if (plan != null) {
        context.memory.addUser(plan);
      }
      if (countedPlan != null) {
        context.memory.removeUser(countedPlan);
      }
      countedPlan = plan;
    }
  }

  private void countWatches() {
    if (watches != countedWatches) {
      context.counters.watches.add(watches - countedWatches);
      countedWatches = watches;
    }
  }
}
