package dev.abreast.view.watch;

import dev.abreast.graph.Keys;
import dev.abreast.graph.Name;
import dev.abreast.graph.memory.Scale;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Which events anybody may be waiting for, so that the router makes no others. It widens at once,
 * and each widening has a number: events that were routed before it may be incomplete for the
 * watches that caused it. Any thread may call it.
 */
public final class Interest {
  /** A relay that walks more edges than this for each write, on average, is not worth it. */
  private static final int COSTLY_EDGES = 64;

  private static final int COSTLY_TOTAL = Scale.of(1 << 20, 4);
  private static final Running[] NONE = {};

  /** The aspects that were ever watched, by {@link Keys#family}. */
  private final AtomicLongArray watched = new AtomicLongArray(Keys.FAMILIES);

  private final Map<Relay, Running> relays = new LinkedHashMap<>();
  private final Set<Relay> costly = ConcurrentHashMap.newKeySet();
  private long widenings;
  private volatile Map<Name, Running[]> byLabel = Map.of();
  private volatile Map<Name, Running[]> byType = Map.of();
  private volatile Running[] ofAnyLabel = NONE;

  /** A relay that views need, or lately did. */
  static final class Running {
    final Relay relay;
    volatile long mask;

    /** How many lookups need it, by their masks. */
    private final Long2IntOpenHashMap users = new Long2IntOpenHashMap(2);

    /** The edges that it has walked beyond its allowance. Races only blur the count. */
    long excess;

    private Running(Relay relay) {
      this.relay = relay;
    }

    void noteWalk(int edges) {
      if (edges > COSTLY_EDGES || excess > 0) {
        excess = Math.max(0, excess + edges - COSTLY_EDGES);
      }
    }
  }

  /** It takes the lock, so that whoever finds a widening made finds it counted too. */
  public synchronized long widenings() {
    return widenings;
  }

  /** Whether a relay has proved dearer than a watch on each vertex would be. */
  public boolean isCostly(Relay relay) {
    return costly.contains(relay);
  }

  /** How many relays have. */
  public int costlyRelays() {
    return costly.size();
  }

  /** As {@link Watches#relay}. */
  public synchronized void relay(Relay relay, long mask, boolean on) {
    Running running = relays.get(relay);
    if (running == null) {
      running = new Running(relay);
      relays.put(relay, running);
      arrange();
    }
    running.users.addTo(mask, on ? 1 : -1);
    running.users.remove(mask, 0);
    if ((mask & ~running.mask) != 0 && on) {
      running.mask = running.mask | mask;
      widenings++;
    }
  }

  /** Stops relaying what nobody needs any more, and notes which relays are costly. */
  public synchronized void narrow() {
    for (Running running : relays.values()) {
      running.mask = running.users.keySet().longStream().reduce(0, (a, b) -> a | b);
      if (running.excess > COSTLY_TOTAL) {
        costly.addAll(
            switch (running.relay) {
              case Relay.Back back -> back.legsWalked();
              case Relay.OfForeignKey ofKey -> List.of(ofKey.along());
              case Relay.AlongEdges _, Relay.ByValue _ -> List.of(running.relay);
            });
      }
    }
    if (relays.values().removeIf(running -> running.users.isEmpty())) {
      arrange();
    }
  }

  void widen(long key, long mask) {
    int family = Keys.family(key);
    if ((mask & ~watched.get(family)) != 0) {
      synchronized (this) {
        watched.accumulateAndGet(family, mask, (a, b) -> a | b);
        widenings++;
      }
    }
  }

  boolean wants(long key, long mask) {
    return (watched.get(Keys.family(key)) & mask) != 0;
  }

  Running[] relaysOf(Name label) {
    return byLabel.getOrDefault(label, ofAnyLabel);
  }

  /** Those for changes to edges. */
  Running[] relaysOfType(Name type) {
    return byType.getOrDefault(type, NONE);
  }

  private void arrange() {
    List<Running> any = new ArrayList<>();
    Map<Name, List<Running>> ofLabels = new HashMap<>();
    Map<Name, List<Running>> ofTypes = new HashMap<>();
    for (Running running : relays.values()) {
      Name label = running.relay.label();
      if (running.relay instanceof Relay.Back(Route route, boolean ofEdges) && ofEdges) {
        ofTypes.computeIfAbsent(route.legs.getLast().type(), _ -> new ArrayList<>()).add(running);
      } else if (running.relay instanceof Relay.OfForeignKey(ForeignKey key, _)) {
        ofTypes.computeIfAbsent(key.type(), _ -> new ArrayList<>()).add(running);
      } else if (label == null) {
        any.add(running);
      } else {
        ofLabels.computeIfAbsent(label, _ -> new ArrayList<>()).add(running);
      }
    }
    ofLabels.values().forEach(list -> list.addAll(any));
    byLabel = asArrays(ofLabels);
    byType = asArrays(ofTypes);
    ofAnyLabel = any.toArray(NONE);
  }

  private static Map<Name, Running[]> asArrays(Map<Name, List<Running>> lists) {
    Map<Name, Running[]> arrays = new HashMap<>();
    lists.forEach((name, list) -> arrays.put(name, list.toArray(NONE)));
    return arrays;
  }
}
