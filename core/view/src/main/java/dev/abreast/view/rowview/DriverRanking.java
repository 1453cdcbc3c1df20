package dev.abreast.view.rowview;

import dev.abreast.cypher.value.Logic;
import dev.abreast.graph.Axis;
import dev.abreast.graph.Name;
import dev.abreast.model.Ranks;
import dev.abreast.view.hub.Hubs;
import dev.abreast.view.watch.Load;
import dev.abreast.view.watch.Measure;
import dev.abreast.view.watch.Region;
import dev.abreast.view.watch.Sieve;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The order of a query that shows only its first rows, and sorts first by a property of the driver.
 * A view of it may be <b>narrowed</b> to the drivers that pass their own conditions and rank within
 * a <b>bound</b>. The others give no rows and read nothing, however many they are.
 *
 * <p>So the query must be unable to fail, and must hide nothing. Each change to a driver must come
 * under the source's key, since the others have no watch.
 */
final class DriverRanking {
  final Hubs hubs;

  private final Name label;
  private final Name property;
  private final Measure measure;
  private final boolean descends;
  private final int slot;
  private final DriverGate[] gates;

  /** The gates read the driver in {@code slot}. */
  DriverRanking(
      Hubs hubs, Name label, Name property, boolean descends, int slot, List<DriverGate> gates) {
    this.hubs = hubs;
    this.label = label;
    this.property = property;
    this.measure = new Measure(new Load(Load.Kind.VERTEX_PROPERTY, property), Axis.RANK);
    this.descends = descends;
    this.slot = slot;
    this.gates = gates.toArray(DriverGate[]::new);
  }

  /** A number that never falls along the order. */
  long rank(RowFrame frame, FoundVertex driver) {
    long rank = Ranks.of(frame.chargeFor(frame.records.property(driver.record(), property)));
    return descends ? ~rank : rank;
  }

  /** Whether it has the label, and passes. A policy may hide other labels, so that comes first. */
  boolean passesGates(RowFrame frame, FoundVertex driver) {
    if (!frame.records.hasLabel(driver.record(), label)) {
      return false;
    }
    frame.slots[slot] = driver;
    for (DriverGate gate : gates) {
      if (!Logic.accepts(gate.test().eval(frame))) {
        return false;
      }
    }
    return true;
  }

  /** Where the drivers lie that may pass the gates and rank within a bound. */
  Region region(@Nullable Object[] arguments, long bound) {
    List<Region> parts = new ArrayList<>(gates.length + 1);
    for (DriverGate gate : gates) {
      parts.add(gate.region(arguments));
    }
    if (bound != Sieve.NO_BOUND) {
      long low = descends ? ~bound : Long.MIN_VALUE;
      long high = descends ? Ranks.NULL : bound;
      parts.add(new Region.Span(measure, low, high, Region.Width.ONE_VALUE, 0));
    }
    return Region.all(parts);
  }

  /** Asks for about so many of the best drivers that one leg finds in a region. */
  Hubs.Ask ask(int source, Name type, Legs legs, int leg, Region region, int wanted) {
    return new Hubs.Ask(
        source, type, legs.direction(leg), label, region, measure, descends, wanted);
  }
}
