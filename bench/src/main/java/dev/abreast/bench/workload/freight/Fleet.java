package dev.abreast.bench.workload.freight;

import static dev.abreast.bench.workload.Changes.link;
import static dev.abreast.bench.workload.Changes.put;

import dev.abreast.model.Change;
import dev.abreast.model.VertexId;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The loads that are under way. Each sits in a slot, which a new load takes once it is delivered,
 * so their number stays level. Starts in the state that the graph is built with.
 */
final class Fleet {
  static final int MAX_PALLETS = 24;

  /** The Unix time at which the traffic starts. */
  static final long START_MILLIS = 1_799_000_000_000L;

  static final long HOUR_MILLIS = 3_600_000;

  /** A load as the traffic last left it. */
  static final class Load {
    final long number;
    final int origin;
    final int destination;
    final int pallets;
    final long due;
    long eta;
    int truck;

    Load(long number, int truck, int depots, long due, SplittableRandom random) {
      this.number = number;
      this.truck = truck;
      this.due = due;
      origin = Company.depotOf(Company.managerOf(truck));
      destination = random.nextInt(depots);
      pallets = 1 + random.nextInt(MAX_PALLETS);
      eta = estimate(random);
    }

    /** One estimate in five is late. */
    long estimate(SplittableRandom random) {
      return due + random.nextLong(-8 * HOUR_MILLIS, 2 * HOUR_MILLIS) / 1000 * 1000;
    }

    VertexId vertex() {
      return Company.load(number);
    }

    int owner() {
      return Company.managerOf(truck);
    }

    boolean isLate() {
      return eta > due;
    }

    /** Adds the vertex, and the edges that it keeps for life. */
    void record(String status, List<Change> out) {
      VertexId load = vertex();
      String ref = "TW" + Long.toString(number * 7919 + 60_466_176, Character.MAX_RADIX);
      long kg = pallets * (300 + number % 500);
      out.add(
          put(
              load, "ref", ref, "status", status, "pallets", pallets, "kg", kg, "due", due, "eta",
              eta));
      out.add(link(load, "FROM", Company.depot(origin)));
      out.add(link(load, "TO", Company.depot(destination)));
    }

    void dispatch(long nowMillis, List<Change> out) {
      record("moving", out);
      out.add(link(Company.dispatcher(owner()), "OWNS", vertex()));
      out.add(link(vertex(), "ON", Company.truck(truck), "since", nowMillis));
      out.add(link(vertex(), "DUE_AT", Company.depot(destination)));
    }

    void archive(List<Change> out) {
      VertexId load = vertex();
      out.add(link(Company.dispatcher(owner()), "BOOKED", load));
      out.add(link(load, "RODE", Company.truck(truck)));
      out.add(link(load, "BY", Company.driver(truck)));
    }
  }

  private final Company company;
  private final Load[] slots;
  private long nextNumber;

  Fleet(Company company) {
    this.company = company;
    slots = new Load[company.activeLoads];
    nextNumber = company.historyLoads;
    SplittableRandom random = company.scale.random("fleet", 0);
    for (int slot = 0; slot < slots.length; slot++) {
      fill(slot, START_MILLIS, random);
    }
  }

  static int anyTruckOf(int dispatcher, SplittableRandom random) {
    return dispatcher * Company.TRUCKS_PER_DISPATCHER
        + random.nextInt(Company.TRUCKS_PER_DISPATCHER);
  }

  Load at(int slot) {
    return slots[slot];
  }

  /** Puts a new load in the slot. */
  Load fill(int slot, long nowMillis, SplittableRandom random) {
    int truck = anyTruckOf(slot / Company.LOADS_PER_DISPATCHER, random);
    long due = (nowMillis + random.nextLong(8 * HOUR_MILLIS, 56 * HOUR_MILLIS)) / 60_000 * 60_000;
    slots[slot] = new Load(nextNumber++, truck, company.depots, due, random);
    return slots[slot];
  }
}
