package dev.abreast.view.rowview;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.SortKey;
import dev.abreast.cypher.value.Order;
import dev.abreast.graph.Keys;
import dev.abreast.graph.Name;
import dev.abreast.graph.OtherLabels;
import dev.abreast.graph.Snapshot;
import dev.abreast.view.plan.Statistics;
import dev.abreast.view.watch.Route;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The slots, variables and sites of a plan that is being made. */
final class Scope {
  /**
   * What is known of a variable.
   *
   * @param vertex null unless it holds a vertex of one pattern, or null
   * @param sites those of the vertices and edges that it may hold, at any depth
   */
  record Binding(int slot, @Nullable Found vertex, Set<Site> sites) {}

  /**
   * A vertex of a pattern.
   *
   * @param route how it is reached from the source, if changes are relayed back along that
   * @param waysBack about how many ways lead back along that route
   */
  record Found(Site site, @Nullable String label, @Nullable Route route, double waysBack) {}

  final Snapshot graph;
  final Statistics statistics;
  final List<Site> sites = new ArrayList<>();

  final Site anyProperty;

  /** The properties that the graph has not seen, which therefore have all aspects. */
  final Set<Name> unseen = new HashSet<>();

  /** The types of the edges that it follows, with null for all. */
  final Set<@Nullable Name> types = new HashSet<>();

  /** The slots that have been read since this was last replaced. */
  BitSet read = new BitSet();

  int width;
  int counters;

  private final Map<Variable, Binding> bindings = new HashMap<>();

  /** By slot: the hops that fill it only if it is read. */
  private final Map<Integer, HopStep> edgeHops = new HashMap<>();

  Scope(Snapshot graph, Statistics statistics) {
    this.graph = graph;
    this.statistics = statistics;
    anyProperty = new Site(0, false, Keys.ALL_PROPERTIES);
    sites.add(anyProperty);
  }

  int newSlot() {
    return width++;
  }

  Site newSite(boolean isFixed, long mask) {
    sites.add(new Site(sites.size(), isFixed, mask));
    return sites.getLast();
  }

  /** Gives a variable a new slot, and returns that. */
  int declare(Variable variable, @Nullable Found vertex, Set<Site> held) {
    bindings.put(variable, new Binding(width, vertex, held));
    return newSlot();
  }

  void declareEdge(Variable variable, Site site, HopStep hop) {
    edgeHops.put(declare(variable, null, Set.of(site)), hop);
  }

  void bind(Variable variable, Binding binding) {
    bindings.put(variable, binding);
  }

  Binding binding(Variable variable) {
    return requireNonNull(bindings.get(variable), variable.name());
  }

  /** The slot of a variable, which is then known to be read. */
  int use(Variable variable) {
    int slot = keep(variable);
    read.set(slot);
    return slot;
  }

  /** The same, but it is up to the caller to note the read. */
  int keep(Variable variable) {
    int slot = binding(variable).slot;
    HopStep hop = edgeHops.get(slot);
    if (hop != null) {
      hop.edge = slot;
    }
    return slot;
  }

  int[] use(Collection<Variable> variables) {
    return variables.stream().mapToInt(this::use).toArray();
  }

  /** Orders whole rows. */
  KeyOrder order(List<SortKey> keys) {
    return new KeyOrder(
        use(keys.stream().map(SortKey::variable).toList()),
        keys.stream().map(SortKey::order).toArray(Order[]::new));
  }

  long mask(Name property) {
    long mask = graph.mask(property);
    if (mask == Keys.ALL_PROPERTIES) {
      unseen.add(property);
    }
    return mask;
  }

  /** The test for a label. The vertices of these sites may have to be watched for it. */
  LabelTest labelTest(String label, boolean isFirst, Collection<Site> tested) {
    List<LabelTest.Carrier> carriers = new ArrayList<>();
    for (String first : isFirst ? List.<String>of() : statistics.labels().carriersOf(label)) {
      Name property = Name.of(OtherLabels.property(first, label));
      long mask = mask(property);
      carriers.add(new LabelTest.Carrier(Name.of(first), property, mask));
      tested.forEach(site -> site.mask |= mask);
    }
    tested.forEach(site -> site.isLoaded = true);
    return new LabelTest(Name.of(label), carriers);
  }
}
