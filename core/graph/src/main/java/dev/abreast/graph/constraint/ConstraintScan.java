package dev.abreast.graph.constraint;

import dev.abreast.graph.Cursor;
import dev.abreast.graph.Graph;
import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.Snapshot;
import dev.abreast.graph.constraint.Rule.Home;
import dev.abreast.graph.index.ElementWalk;
import dev.abreast.graph.layout.Names;
import dev.abreast.graph.memory.Scale;
import dev.abreast.graph.store.StoreSnapshot;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Constraint;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/**
 * Looks through the stored data for elements that break a constraint, in slices, each of the newest
 * revision. It comes to every element that is there all along, and the constraint's trial sees to
 * those that commits touch meanwhile. One thread uses it at a time.
 */
public final class ConstraintScan {
  private static final int ELEMENTS_IN_SLICE = Scale.of(4096, 3);
  private static final int MOST_NAMED = 5;

  private final Graph graph;
  private final Rule rule;
  private final List<ElementWalk> walks;
  private final List<String> offences = new ArrayList<>();
  private final List<Object> offenders = new ArrayList<>();
  private int nextHome;

  /** The graph must have reached the start of the trial. */
  public ConstraintScan(Graph graph, Constraint constraint) {
    this.graph = graph;
    Snapshot data = graph.pinNewest();
    List<Home> homes = Rule.homesOf(constraint, data.otherLabelsInUse());
    Cursor members = new Cursor();
    homes.removeIf(home -> home.mark() != null && !data.vertices(home.name(), members).next());
    rule = new Rule(constraint, homes);
    walks = rule.homes.stream().map(rule::walk).toList();
  }

  /**
   * Does a slice, and returns whether the scan has ended.
   *
   * @throws AbreastException if there is no room for an index, or a revision leaves history within
   *     its slice. The scan can't go on then
   */
  public boolean proceed() {
    StoreSnapshot data = (StoreSnapshot) graph.pinNewest();
    // A name that the graph lacks can have no index, and nothing here has a key by it.
    Names names = rule.constraint.isOfEdges() ? data.store.types : data.store.labels;
    List<IndexDefinition> indexes = rule.indexes();
    indexes.removeIf(index ->
        names.find(index.label()) == null
            || index.fields().stream()
                .anyMatch(
                    field -> field.property() != null && data.numberOf(field.property()) < 0));
    for (IndexDefinition index : indexes) {
      if (!data.indexes().has(index)) {
        var _ = graph.buildIndex(index);
        return false;
      }
    }
    Home home = rule.homes.get(nextHome);
    int[] budget = {ELEMENTS_IN_SLICE};
    BooleanSupplier mayGoOn = () -> budget[0]-- > 0 && offences.size() <= MOST_NAMED;
    LongConsumer check = checkIn(data, home, new KeyHolders(data, indexes::contains));
    if (walks.get(nextHome).proceed(data, mayGoOn, check)) {
      nextHome++;
    }
    return nextHome == rule.homes.size() || offences.size() > MOST_NAMED;
  }

  private LongConsumer checkIn(StoreSnapshot data, Home home, KeyHolders holders) {
    StoredElement element = new StoredElement(data);
    return handle -> {
      if (element.moveTo(rule, home, handle)) {
        String offence = holders.offenceOf(rule, element, rule.keyOf(element));
        if (offence != null) {
          offences.add(offence);
          offenders.add(
              rule.constraint.isOfEdges() ? data.edgeId(handle) : data.vertexId((int) handle));
        }
      }
    };
  }

  /** The {@code VertexId} or {@code EdgeId} of each element that {@link #offences} names. */
  public List<Object> offenders() {
    return List.copyOf(offenders.subList(0, Math.min(offenders.size(), MOST_NAMED)));
  }

  /** Names the first few offenders, or is empty if there are none. */
  public String offences() {
    return offences.size() > MOST_NAMED
        ? String.join("; ", offences.subList(0, MOST_NAMED)) + "; and there are more"
        : String.join("; ", offences);
  }
}
