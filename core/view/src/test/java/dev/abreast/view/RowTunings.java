package dev.abreast.view;

import dev.abreast.view.operator.Tuning;
import java.util.List;

/** Settings under which a graph of a dozen vertices has row views, of every kind. */
final class RowTunings {
  private RowTunings() {}

  /** Nothing is shared. Relays run for no hop, some or all, and a third of the seeds lack room. */
  static Tuning of(long seed) {
    int relayedEdges = List.of(1000, 0, 1000, 2, 3).get(Math.floorMod(seed, 5));
    int drivers = List.of(1000, 1000, 4, 1000, 1000, 12).get(Math.floorMod(seed / 2, 6));
    double driverDegree = List.of(0.0, 0.0, 1.5, 0.0, 2.0, 0.0, 1000.0).get(Math.floorMod(seed, 7));
    int hubEdges = seed % 3 == 0 ? 1024 : 1;
    return new Tuning(
        1, 2, 8, 1, hubEdges, relayedEdges, 1000, 1000, 0, 1000, 3, 0, drivers, driverDegree);
  }
}
