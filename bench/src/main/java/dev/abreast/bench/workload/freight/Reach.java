package dev.abreast.bench.workload.freight;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How far the commits reach, leaving out what changes in the expensive panel.
 *
 * @param groupsPerCommit the mean number of groups that an ordinary commit changes
 * @param medianSecondsBetweenChanges for the median console, at the workload's rate
 * @param hotGroups the groups that a hot commit changes
 * @param hotViews the distinct views that it changes them through
 */
public record Reach(
    double groupsPerCommit, double medianSecondsBetweenChanges, int hotGroups, int hotViews) {

  private record View(Panel panel, int key) {}

  static Reach measure(Freight freight, Company company, long commits) {
    int consoles = company.scale.consoles();
    Map<View, IntList> watchers = new HashMap<>();
    for (int console = 0; console < consoles; console++) {
      for (Panel panel : freight.panelsOf(console)) {
        View view = new View(panel, company.key(panel.scope(), console));
        watchers.computeIfAbsent(view, _ -> new IntArrayList()).add(console);
      }
    }
    List<View> changed = new ArrayList<>();
    Traffic traffic =
        new Traffic(company, false, (panel, key) -> changed.add(new View(panel, key)));
    long[] changesOfConsole = new long[Math.max(1, consoles)];
    long ordinary = 0;
    int hotGroups = 0;
    int hotViews = 0;
    for (long i = 0; i < commits; i++) {
      changed.clear();
      boolean hot = traffic.next().hot();
      changed.retainAll(watchers.keySet());
      IntSet groups = new IntOpenHashSet();
      changed.forEach(view -> groups.addAll(watchers.getOrDefault(view, IntList.of())));
      if (hot) {
        hotGroups = groups.size();
        hotViews = changed.size();
      } else {
        ordinary++;
        groups.forEach(console -> changesOfConsole[console]++);
      }
    }
    Arrays.sort(changesOfConsole);
    double seconds = (double) commits / company.scale.commitsPerSecond();
    return new Reach(
        (double) Arrays.stream(changesOfConsole).sum() / Math.max(1, ordinary),
        seconds / changesOfConsole[changesOfConsole.length / 2],
        hotGroups,
        hotViews);
  }
}
