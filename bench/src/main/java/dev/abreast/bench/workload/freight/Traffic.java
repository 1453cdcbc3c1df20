package dev.abreast.bench.workload.freight;

import static dev.abreast.bench.workload.Changes.add;
import static dev.abreast.bench.workload.Changes.amend;
import static dev.abreast.bench.workload.Changes.link;
import static dev.abreast.bench.workload.Changes.put;
import static dev.abreast.bench.workload.Changes.unlink;
import static dev.abreast.bench.workload.freight.Company.depotOf;
import static dev.abreast.bench.workload.freight.Company.districtOf;
import static dev.abreast.bench.workload.freight.Company.managerOf;

import dev.abreast.bench.workload.Changes;
import dev.abreast.bench.workload.Workload.Step;
import dev.abreast.bench.workload.Zipf;
import dev.abreast.bench.workload.freight.Fleet.Load;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.Guard;
import dev.abreast.model.VertexId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.ObjIntConsumer;

/**
 * The commits: 40% positions, 35% ETAs, 15% guarded reassignments, 5% deliveries and 5% new loads.
 *
 * <p>The first three draw their truck or load by Zipf's law. A load is made and delivered only
 * once, so those draw evenly. Guards ask only for what a commit needs, so after one is reordered or
 * refused the later ones still apply.
 */
final class Traffic {
  private static final int NO_SLOT = -1;

  private final Company company;
  private final Fleet fleet;
  private final boolean guardsByQuery;
  private final ObjIntConsumer<Panel> onChange;
  private final SplittableRandom random;
  private final Zipf trucks;
  private final Zipf slots;
  private final int[] loadsOnTruck;
  private final int[] palletsDueAtDepot;
  private int vacantSlot = NO_SLOT;
  private boolean hubIsOpen = true;
  private long position;

  /**
   * @param guardsByQuery whether each ordinary commit has a {@link Rule} in place of plain guards
   * @param onChange hears of each view that the next commit changes, by panel and parameter. It
   *     hears nothing of the expensive panel, or of one that changes only along with {@link
   *     Panel#LOADS}, which every console has.
   */
  Traffic(Company company, boolean guardsByQuery, ObjIntConsumer<Panel> onChange) {
    this.company = company;
    this.guardsByQuery = guardsByQuery;
    this.onChange = onChange;
    fleet = new Fleet(company);
    random = company.scale.random("traffic", 0);
    trucks = new Zipf(company.trucks);
    slots = new Zipf(company.activeLoads);
    loadsOnTruck = new int[company.trucks];
    palletsDueAtDepot = new int[company.depots];
    for (int slot = 0; slot < company.activeLoads; slot++) {
      Load load = fleet.at(slot);
      loadsOnTruck[load.truck]++;
      palletsDueAtDepot[load.destination] += load.pallets;
    }
  }

  Step next() {
    if (company.scale.isHot(position++)) {
      return new Step(toggleHub(), true);
    }
    int percent = random.nextInt(100);
    Commit commit;
    if (percent < 40) {
      commit = reportPosition();
    } else if (percent < 75) {
      commit = reviseEta();
    } else if (percent < 90) {
      commit = reassign();
    } else {
      commit = vacantSlot == NO_SLOT ? deliver() : book();
    }
    return new Step(commit, false);
  }

  private long nowMillis() {
    return Fleet.START_MILLIS + position * 1000 / company.scale.commitsPerSecond();
  }

  private Commit toggleHub() {
    hubIsOpen = !hubIsOpen;
    onChange.accept(Panel.HUBS, Company.MAINLAND);
    for (int depot = 0; depot < company.depots; depot++) {
      if (Company.networkOf(depot) == Company.MAINLAND) {
        onChange.accept(Panel.REROUTES, depot);
      }
    }
    return Commit.of(put(Company.depot(company.hubOf(Company.MAINLAND)), "open", hubIsOpen));
  }

  private Commit reportPosition() {
    int truck = trucks.next(random);
    onChange.accept(Panel.DRIVERS, managerOf(truck));
    onChange.accept(Panel.FLEET_MAP, districtOf(depotOf(managerOf(truck))));
    double lat = FreightGraph.latitude(random);
    double lon = FreightGraph.longitude(random);
    int speed = random.nextInt(1, 110);
    Change moved =
        put(Company.truck(truck), "lat", lat, "lon", lon, "speed", speed, "seen", nowMillis());
    List<Change> changes =
        random.nextInt(4) == 0
            ? List.of(moved, add(Company.driver(truck), "minutesDriven", 1))
            : List.of(moved);
    return commit(changes, Rule.HAS_DRIVER.guard("truck", truck));
  }

  private Commit reviseEta() {
    Load load = popularLoad();
    boolean wasLate = load.isLate();
    load.eta = load.estimate(random);
    onChange.accept(Panel.LOADS, load.owner());
    onChange.accept(Panel.INBOUND, load.destination);
    if (load.isLate() != wasLate) {
      onChange.accept(Panel.LATE_BY_DEPOT, districtOf(load.destination));
    }
    return commit(List.of(amend(load.vertex(), "eta", load.eta)), isUnderWay(load));
  }

  /** Moves a load to another truck: one time in three, a colleague's, who then owns it. */
  private Commit reassign() {
    Load load = popularLoad();
    int oldOwner = load.owner();
    int owner = random.nextInt(3) == 0 ? company.colleagueOf(oldOwner) : oldOwner;
    int truckNumber;
    do {
      truckNumber = Fleet.anyTruckOf(owner, random);
    } while (truckNumber == load.truck);
    countOnTruck(load, -1);
    load.truck = truckNumber;
    countOnTruck(load, +1);

    VertexId vertex = load.vertex();
    VertexId truck = Company.truck(truckNumber);
    List<Change> changes = new ArrayList<>();
    changes.add(unlink(vertex, "ON", null));
    changes.add(link(vertex, "ON", truck, "since", nowMillis()));
    changes.add(add(truck, "jobs", 1));
    if (owner != oldOwner) {
      changes.add(unlink(null, "OWNS", vertex));
      changes.add(link(Company.dispatcher(owner), "OWNS", vertex));
    }
    return commit(
        changes,
        Rule.HAS_ROOM.guard("load", vertex.id(), "truck", truck.id()),
        owner == oldOwner
            ? new Guard.Exists(new EdgePattern(Company.dispatcher(owner), "OWNS", vertex), Map.of())
            : isMoving(load),
        new Guard.Exists(truck, Changes.properties("inService", true)));
  }

  private Commit deliver() {
    vacantSlot = random.nextInt(company.activeLoads);
    Load load = fleet.at(vacantSlot);
    countOnTruck(load, -1);
    countAtDepot(load, -1);
    VertexId vertex = load.vertex();
    List<Change> changes = new ArrayList<>();
    changes.add(put(vertex, "status", "delivered"));
    changes.add(unlink(null, "OWNS", vertex));
    changes.add(unlink(vertex, "ON", null));
    changes.add(unlink(vertex, "DUE_AT", null));
    load.archive(changes);
    changes.add(add(Company.driver(load.truck), "deliveries", 1));
    return commit(changes, isUnderWay(load), isMoving(load));
  }

  private Commit book() {
    Load load = fleet.fill(vacantSlot, nowMillis(), random);
    vacantSlot = NO_SLOT;
    countOnTruck(load, +1);
    countAtDepot(load, +1);
    List<Change> changes = new ArrayList<>();
    load.dispatch(nowMillis(), changes);
    changes.add(add(Company.truck(load.truck), "jobs", 1));
    return commit(
        changes,
        Rule.IS_UNBOOKED.guard("load", load.vertex().id()),
        new Guard.Absent(new EdgePattern(load.vertex(), "ON", null)));
  }

  private Commit commit(List<Change> changes, Guard byQuery, Guard... plain) {
    return new Commit(guardsByQuery ? List.of(byQuery) : List.of(plain), changes);
  }

  private static Guard isUnderWay(Load load) {
    return Rule.IS_UNDER_WAY.guard("load", load.vertex().id());
  }

  private static Guard isMoving(Load load) {
    return new Guard.Exists(load.vertex(), Changes.properties("status", "moving"));
  }

  private Load popularLoad() {
    int slot;
    do {
      slot = slots.next(random);
    } while (slot == vacantSlot);
    return fleet.at(slot);
  }

  private void countOnTruck(Load load, int sign) {
    onChange.accept(Panel.LOADS, load.owner());
    boolean wasIdle = loadsOnTruck[load.truck] == 0;
    loadsOnTruck[load.truck] += sign;
    if (wasIdle || loadsOnTruck[load.truck] == 0) {
      onChange.accept(Panel.IDLE_TRUCKS, districtOf(depotOf(load.owner())));
    }
  }

  private void countAtDepot(Load load, int sign) {
    int depot = load.destination;
    onChange.accept(Panel.INBOUND, depot);
    if (load.isLate()) {
      onChange.accept(Panel.LATE_BY_DEPOT, districtOf(depot));
    }
    int before = palletsDueAtDepot[depot];
    palletsDueAtDepot[depot] += sign * load.pallets;
    if (Math.max(before, palletsDueAtDepot[depot]) > company.capacityOf(depot)) {
      onChange.accept(Panel.OVER_CAPACITY, company.regionOf(depot));
    }
  }
}
