package dev.abreast.kit.check;

import java.io.PrintStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The longest delay of one kind that any client saw, from each fault's start to the next's. */
final class Delays {
  private final String what;
  private final Map<String, List<Long>> longestByFault = new LinkedHashMap<>();
  private List<Long> current = new ArrayList<>(List.of(0L));

  Delays(String what) {
    this.what = what;
  }

  void onFault(String name) {
    current = longestByFault.computeIfAbsent(name, _ -> new ArrayList<>());
    current.add(0L);
  }

  void add(long millis) {
    if (millis > current.getLast()) {
      current.set(current.size() - 1, millis);
    }
  }

  void print(PrintStream out) {
    out.printf("%-28s %s, in ms, each time%n", "fault", what);
    longestByFault.forEach((fault, delays) -> out.printf("%-28s %s%n", fault, delays));
  }
}
