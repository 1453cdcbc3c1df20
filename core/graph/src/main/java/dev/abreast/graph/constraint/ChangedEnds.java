package dev.abreast.graph.constraint;

import dev.abreast.graph.Cursor;
import dev.abreast.graph.Direction;
import dev.abreast.graph.Keys;
import dev.abreast.graph.Name;
import dev.abreast.graph.OtherLabels;
import dev.abreast.graph.layout.PropertyChange;
import dev.abreast.graph.store.StoreSnapshot;
import dev.abreast.graph.version.ChangeLog;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * For one rule that reads the ends of its edges: the open step's touches that have altered what it
 * reads there. Those edges are not touched themselves. It keeps a bit for each touch.
 */
final class ChangedEnds {
  // Outcomes depend on these two, so they are among the log's rules.
  private static final long MOST_EDGES = 1_000_000;
  private static final long EDGES_PER_CHANGE = 8;

  /** The place of its constraint in the list. */
  final int number;

  private final Rule rule;
  private final Name type;
  private final ChangeLog touches;
  private final StoreSnapshot data;
  private final Cursor edges = new Cursor();

  /** For each of the rule's ends. */
  private final List<BitSet> altering;

  ChangedEnds(int number, Rule rule, ChangeLog touches, StoreSnapshot data) {
    this.number = number;
    this.rule = rule;
    this.touches = touches;
    this.data = data;
    type = Name.of(rule.constraint.subject());
    altering = rule.ends.stream().map(_ -> new BitSet()).toList();
  }

  void beginStep() {
    altering.forEach(BitSet::clear);
  }

  /** Looks at the step's last touch, which was this edit of a vertex or an edge. */
  void note(PropertyChange edit) {
    int touch = touches.countInStep() - 1;
    long subject = touches.subjectInStep(touch);
    // Each edge of a new vertex has a touch of its own.
    if (subject < 0 && (touches.maskInStep(touch) & Keys.EXISTENCE) == 0) {
      for (int i = 0; i < altering.size(); i++) {
        if (alters(edit, rule.ends.get(i), (int) subject)) {
          altering.get(i).set(touch);
        }
      }
    }
  }

  private boolean alters(PropertyChange edit, Rule.End end, int vertex) {
    for (Name property : end.properties()) {
      if (edit.alters(data.numberOf(property))) {
        return true;
      }
    }
    for (String label : end.labels()) {
      if (edit.alters(
          data.numberOf(Name.ofAny(OtherLabels.property(data.label(vertex).text(), label))))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Tests the edges at those vertices. The offence names no edge, since each node lists them in an
   * order of its own.
   */
  StepCheck.@Nullable Offence check(StoredElement element, int changes) {
    long most = MOST_EDGES + EDGES_PER_CHANGE * changes;
    long count = 0;
    for (int i = 0; i < altering.size(); i++) {
      BitSet due = altering.get(i);
      Direction direction = rule.ends.get(i).isStart() ? Direction.OUT : Direction.IN;
      IntSet checked = due.isEmpty() ? IntSet.of() : new IntOpenHashSet();
      for (int touch = due.length() - 1; touch >= 0; touch = due.previousSetBit(touch - 1)) {
        int vertex = (int) touches.subjectInStep(touch);
        if (!data.hasVertex(vertex)
            || !data.edges(vertex, type, direction, edges).next()
            || !checked.add(vertex)) {
          continue;
        }
        count += degree(vertex, direction);
        if (count > most) {
          return offence(
              touch,
              vertex,
              "has too many %s edges to check again, since a commit may need that for %s and %s more for each of its changes"
                  .formatted(type, MOST_EDGES, EDGES_PER_CHANGE));
        }
        if (!allMeet(vertex, direction, element)) {
          return offence(
              touch,
              vertex,
              "has an "
                  + (direction == Direction.OUT ? "outgoing " : "incoming ")
                  + type
                  + " edge that fails its condition");
        }
      }
    }
    return null;
  }

  private long degree(int vertex, Direction direction) {
    long count = 0;
    for (data.edges(vertex, type, direction, edges); edges.next(); ) {
      count += 1 + edges.skipSome();
    }
    return count;
  }

  private boolean allMeet(int vertex, Direction direction, StoredElement element) {
    for (data.edges(vertex, type, direction, edges); edges.next(); ) {
      if (element.moveTo(rule, rule.homes.getFirst(), edges.edge()) && !rule.meets(element)) {
        return false;
      }
    }
    return true;
  }

  private StepCheck.Offence offence(int touch, int vertex, String fault) {
    return new StepCheck.Offence(touch, data.vertexId(vertex) + " " + fault);
  }
}
