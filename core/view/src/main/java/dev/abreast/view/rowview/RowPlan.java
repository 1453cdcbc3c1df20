package dev.abreast.view.rowview;

import dev.abreast.graph.Keys;
import dev.abreast.graph.Name;
import dev.abreast.graph.Snapshot;
import dev.abreast.view.operator.lookup.Extent;
import dev.abreast.view.pipeline.Plan;
import dev.abreast.view.rowview.SliceStep.Window;
import dev.abreast.view.watch.Relay;
import dev.abreast.view.watch.Route;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The steps of a row view, for one graph. Any number of views and threads share it. */
public final class RowPlan {
  /**
   * The first step of each part. With no driver, the whole query is the one unit.
   *
   * @param sources the step by which a unit takes the head's rows
   * @param isOneGroup whether the tail needs all rows at once, and runs even if there are none
   */
  record Parts(
      Step head, Steps.Input sources, Step unit, @Nullable Step tail, boolean isOneGroup) {}

  /**
   * The hop that finds the drivers.
   *
   * @param source the slot of the vertex that it starts from
   */
  record Driver(Legs legs, int source, Site vertices) {}

  /**
   * A watch that a view has for each list of drivers.
   *
   * @param route null for the list's own key
   * @param site null unless it has that site's sieve, in the place of the view's own
   */
  record SourceWatch(@Nullable Route route, long mask, @Nullable Site site) {}

  /** A relay that each view needs. */
  record Relayed(Relay relay, long mask) {}

  /** The plan of {@linkplain TotalsFirst some totals}, and the arguments that take them. */
  record Totals(RowPlan plan, int first, int count) {}

  private static final int BYTES_A_PART = 150;

  public final RowLayout layout;
  public final Extent extent;

  /** Whether only a narrowed view is likely to stay within the limits. Set while it is made. */
  boolean expectsManyDrivers;

  /** How many expressions its query has. */
  long parts;

  final Step head;
  final Step unit;
  final @Nullable Step tail;
  final boolean isOneGroup;
  final @Nullable Driver driver;
  final Window window;
  final RowLimits limits;
  final Site[] sites;

  /** That of the reads which the plan has not foreseen, and so watches in all aspects. */
  final Site anyProperty;

  final int width;
  final int counters;
  final UnitSieve.Yield sieveYield = new UnitSieve.Yield();

  // The rest is set while it is made.
  @Nullable Totals totals;

  /** Null unless its views may be narrowed. */
  @Nullable DriverRanking ranking;

  /** The parameters that the head or the units read. */
  BitSet earlyParameters = new BitSet();

  SourceWatch[] sourceWatches = {};
  Relayed[] relays = {};

  /** Whether units have conditions, so that many changes may leave them as they were. */
  boolean siftsUnits;

  private final Steps.Input sources;
  private final List<Name> unseen;
  private final @Nullable String driverName;
  private final String moves;

  RowPlan(
      Parts parts,
      @Nullable Driver driver,
      RowLayout layout,
      Window window,
      Scope scope,
      RowLimits limits,
      @Nullable String driverName,
      String moves) {
    head = parts.head;
    sources = parts.sources;
    unit = parts.unit;
    tail = parts.tail;
    isOneGroup = parts.isOneGroup;
    this.driver = driver;
    this.layout = layout;
    this.window = window;
    this.limits = limits;
    this.driverName = driverName;
    this.moves = moves;
    sites = scope.sites.toArray(Site[]::new);
    anyProperty = scope.anyProperty;
    width = scope.width;
    counters = scope.counters;
    unseen = List.copyOf(scope.unseen);
    extent = new Extent(scope.types);
  }

  /** Finishes planning, once the sites have their sieves. */
  void fileSites(boolean hasTests) {
    siftsUnits = hasTests;
    Map<@Nullable Route, Long> masks = new LinkedHashMap<>();
    Map<Relay, Long> relayed = new LinkedHashMap<>();
    List<SourceWatch> watches = new ArrayList<>();
    for (Site site : sites) {
      if (site.isOfSource && site.mask != 0) {
        site.relays.forEach(relay -> relayed.merge(relay, site.mask, (a, b) -> a | b));
        if (site.sieve == null) {
          masks.merge(site.route, site.mask, (a, b) -> a | b);
        } else {
          watches.add(new SourceWatch(site.route, site.mask, site));
        }
      }
    }
    masks.forEach((route, mask) -> watches.add(new SourceWatch(route, mask, null)));
    sourceWatches = watches.toArray(SourceWatch[]::new);
    relays =
        relayed.entrySet().stream()
            .map(each -> new Relayed(each.getKey(), each.getValue()))
            .toArray(Relayed[]::new);
  }

  /** The vertex from which one of the head's rows leads to drivers. */
  FoundVertex sourceOf(RowFrame frame, RowList rows, int row, Driver hop) {
    var in = RowLayout.reader(rows).seek(rows.start(row));
    for (int slot : sources.slots) {
      Object value = RowCodec.read(in, frame);
      if (slot == hop.source && value instanceof FoundVertex vertex) {
        return vertex;
      }
    }
    throw new IllegalStateException("a source has no vertex");
  }

  /**
   * Whether the operators have found a better start than the hubs that its views would rank, or
   * keep only the best of the rows that a policy allows, where its views would keep them all.
   */
  public boolean isOutdoneBy(Plan operators) {
    if (ranking == null) {
      return operators.filtersByParents();
    }
    return driver != null
        && ((expectsManyDrivers && !operators.indexes().isEmpty())
            || operators.ranksApartFrom(driver.legs.type(0), driver.legs.direction(0)));
  }

  /** An estimate of the heap that it takes. */
  public long bytes() {
    return BYTES_A_PART * parts;
  }

  /** Whether the graph has gained a property for which the plan watches all of them. */
  public boolean watchesTooMuch(Snapshot graph) {
    return unseen.stream().anyMatch(name -> graph.mask(name) != Keys.ALL_PROPERTIES)
        || (totals != null && totals.plan.watchesTooMuch(graph));
  }

  /** Whether another plan of the same query walks and watches the same. */
  public boolean isAlike(RowPlan other) {
    return moves.equals(other.moves)
        && (ranking == null) == (other.ranking == null)
        && unseen.size() == other.unseen.size()
        && List.of(relays).equals(List.of(other.relays))
        && (totals == null
            ? other.totals == null
            : (other.totals != null && totals.plan.isAlike(other.totals.plan)));
  }

  /** A line for people to read. */
  public String explanation() {
    return driverName == null
        ? "while it is small, a change evaluates all its rows again instead\n"
        : (ranking == null ? "while it is small" : "while its first rows are found among few")
            + ", a change evaluates the rows of one "
            + driverName
            + " again instead\n";
  }
}
