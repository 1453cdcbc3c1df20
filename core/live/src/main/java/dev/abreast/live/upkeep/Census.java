package dev.abreast.live.upkeep;

import dev.abreast.live.budget.Room;
import dev.abreast.view.watch.HashSequence;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Estimates what the node's groups cost, from a sample of them. Costs are in units of work for each
 * millisecond. Coordinator only.
 */
final class Census {
  private static final int SAMPLE = 256;

  /** A group that costs over this many times as much as the median is dear. */
  private static final int DEAR_FACTOR = 8;

  /** About a push in each second. A group that costs less is never dear. */
  private static final double LEAST_DEAR = 0.2;

  private record Cost(double rate, double weight) {}

  private final List<Group> groups = new ArrayList<>();
  private final HashSequence draws = new HashSequence();

  /** The most that an ordinary group costs. */
  double ordinary = LEAST_DEAR;

  /** What all groups would cost together, if none cost more than that. */
  double capped;

  /**
   * What they cost in fact. It is over the same recent time, so a rising load raises both alike.
   */
  double total;

  /** The {@link Upkeep} of all groups. */
  private long upkeep;

  private long upkeepPeriod;

  void addUpkeep(long work, long nowMillis) {
    upkeep = Upkeep.at(nowMillis, upkeep, upkeepPeriod) + work;
    upkeepPeriod = Upkeep.periodAt(nowMillis);
  }

  void add(Group group) {
    group.censusPosition = groups.size();
    groups.add(group);
  }

  void remove(Group group) {
    Group last = groups.removeLast();
    if (group.censusPosition < groups.size()) {
      groups.set(group.censusPosition, last);
      last.censusPosition = group.censusPosition;
    }
  }

  int size() {
    return groups.size();
  }

  /** Makes new estimates. One client's many groups can't move the median. */
  void take(long nowMillis) {
    int count = Math.min(SAMPLE, groups.size());
    List<Cost> costs = new ArrayList<>(count);
    double weights = 0;
    for (int i = 0; i < count; i++) {
      Group group = groups.get(count < SAMPLE ? i : draws.nextInt(groups.size()));
      double rate = (double) group.upkeepAt(nowMillis) / Upkeep.ofUnitRate(nowMillis);
      costs.add(new Cost(rate, Room.weightOfGroup(group.client)));
      weights += costs.getLast().weight;
    }
    costs.sort(Comparator.comparingDouble(Cost::rate));
    double median = 0;
    double below = 0;
    for (int i = 0; i < count && below < weights / 2; i++) {
      median = costs.get(i).rate;
      below += costs.get(i).weight;
    }
    total = (double) Upkeep.at(nowMillis, upkeep, upkeepPeriod) / Upkeep.ofUnitRate(nowMillis);
    ordinary = Math.max(LEAST_DEAR, DEAR_FACTOR * median);
    capped =
        groups.size()
            * costs.stream().mapToDouble(cost -> Math.min(cost.rate, ordinary)).average().orElse(0);
  }
}
