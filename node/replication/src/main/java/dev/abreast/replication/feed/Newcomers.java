package dev.abreast.replication.feed;

import dev.abreast.replication.peer.Address;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The replicas that have turned to this node, and may hold data while no {@link Summary} lists
 * them. Any thread may call it.
 */
final class Newcomers {
  /** One that is given a place has reported long before this. */
  private static final long SEARCH_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** One that has loaded its copy asks its source for a place, so this is for one that died. */
  private static final long COPY_NANOS = TimeUnit.DAYS.toNanos(1);

  private final Environment environment;
  private final Map<Address, Long> keptUntilNanos = new ConcurrentHashMap<>();
  private final AtomicInteger keepsSinceWalk = new AtomicInteger();

  Newcomers(Environment environment) {
    this.environment = environment;
  }

  void onSearch(Address replica) {
    keep(replica, SEARCH_NANOS);
  }

  void onCopy(Address replica) {
    keep(replica, COPY_NANOS);
  }

  List<Address> list() {
    forgetOld();
    return List.copyOf(keptUntilNanos.keySet());
  }

  private void keep(Address replica, long nanos) {
    // A crowd of replicas searches again and again, so not each search may walk all of them.
    if (keepsSinceWalk.incrementAndGet() > keptUntilNanos.size() / 2) {
      forgetOld();
    }
    keptUntilNanos.put(replica, environment.nanoTime() + nanos);
  }

  private void forgetOld() {
    keepsSinceWalk.set(0);
    long nowNanos = environment.nanoTime();
    keptUntilNanos.values().removeIf(untilNanos -> nowNanos - untilNanos > 0);
  }
}
