package dev.abreast.faults.check;

import java.io.PrintStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * For each fault, the longest time that any one writer went between two acknowledgements. After the
 * leader's death, that is the time until writes resume, as the unluckiest client sees it.
 */
final class WritePauses {
  private final Map<Integer, Long> lastMillis = new HashMap<>();
  private final Map<String, List<Long>> longestByFault = new LinkedHashMap<>();
  private List<Long> current = new ArrayList<>(List.of(0L));

  void onFault(String name) {
    current = longestByFault.computeIfAbsent(name, _ -> new ArrayList<>());
    current.add(0L);
  }

  void onCommitted(Seen seen) {
    Long last = lastMillis.put(seen.client(), seen.millis());
    if (last != null && seen.millis() - last > current.getLast()) {
      current.set(current.size() - 1, seen.millis() - last);
    }
  }

  void print(PrintStream out) {
    out.printf("%-28s %s%n", "fault", "longest pause of any writer, in ms, each time");
    longestByFault.forEach((fault, pauses) -> out.printf("%-28s %s%n", fault, pauses));
  }
}
