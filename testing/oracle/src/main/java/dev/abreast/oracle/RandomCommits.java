package dev.abreast.oracle;

import dev.abreast.cypher.time.Temporals;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.Guard;
import dev.abreast.model.Point;
import dev.abreast.model.Target;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Seeded commits over a dozen vertices and two dozen edges, with self-loops and parallel edges.
 * They use every change and guard, and about one in ten is refused.
 */
public final class RandomCommits {
  private static final int EDGES = 26;

  private final Dice dice;
  private final List<String> properties;
  private int labelPercent;

  public RandomCommits(long seed) {
    this(seed, false);
  }

  /** Commits with compound values, which are times and points, need the second feature level. */
  public RandomCommits(long seed, boolean hasCompounds) {
    dice = new Dice(seed);
    properties = hasCompounds ? TinySchema.WITH_COMPOUNDS : TinySchema.PROPERTIES;
  }

  /** From now on, some puts add or remove a label. That needs the second feature level. */
  public RandomCommits withSeveralLabels() {
    labelPercent = 30;
    return this;
  }

  /** A commit that fills an empty graph, and is never refused. */
  public Commit population(long timeMillis) {
    List<Change> changes = new ArrayList<>();
    List<VertexId> vertices = new ArrayList<>();
    for (String label : TinySchema.LABELS) {
      for (Object id : TinySchema.IDS) {
        if (vertices.isEmpty() || dice.chance(85)) {
          vertices.add(new VertexId(label, id));
          changes.add(new Change.Put(vertices.getLast(), everything(timeMillis)));
        }
      }
    }
    for (int i = 0; i < EDGES; i++) {
      changes.add(
          new Change.Link(edge(dice.pick(vertices), dice.pick(vertices)), everything(timeMillis)));
    }
    return new Commit(List.of(), relabelled(changes));
  }

  /** A commit that mostly concerns what this graph holds. */
  public Commit next(NaiveGraph graph) {
    List<Guard> guards = dice.chance(12) ? List.of(guard(graph)) : List.of();
    List<Change> changes = new ArrayList<>();
    int steps = dice.chance(3) ? 0 : dice.chance(60) ? 1 : 2 + dice.below(5);
    for (int i = 0; i < steps; i++) {
      addStep(graph, changes);
    }
    return new Commit(guards, relabelled(changes));
  }

  private List<Change> relabelled(List<Change> changes) {
    return labelPercent == 0 ? changes : changes.stream().map(this::relabelled).toList();
  }

  private Change relabelled(Change change) {
    if (!(change instanceof Change.Put(var vertex, var update)) || !dice.chance(labelPercent)) {
      return change;
    }
    String label = dice.pick(TinySchema.LABELS);
    Map<String, Boolean> labels = Map.of(label, label.equals(vertex.label()) || dice.chance(60));
    return new Change.Put(
        vertex,
        new Update(update.set(), update.add(), update.replace(), update.ifExists(), labels));
  }

  private void addStep(NaiveGraph graph, List<Change> changes) {
    long time = graph.timeMillis();
    VertexId vertex = someVertex(graph);
    EdgeId edge = someEdge(graph);
    switch (dice.below(20)) {
      case 0 -> changes.add(new Change.Delete(vertex));
      case 1 -> {
        // The vertex is made again at once, perhaps with an edge.
        changes.add(new Change.Delete(vertex));
        changes.add(new Change.Put(vertex, everything(time)));
        changes.add(new Change.Link(edge(vertex, someVertex(graph)), everything(time)));
      }
      case 2, 3, 4 -> changes.add(new Change.Put(anyVertex(), everything(time)));
      case 5 -> {
        // An edge moves.
        changes.add(new Change.Unlink(pattern(edge)));
        changes.add(new Change.Link(edge(edge.from(), vertex), everything(time)));
      }
      case 6 -> {
        // Both hops of a path appear together.
        changes.add(new Change.Link(edge(someVertex(graph), vertex), everything(time)));
        changes.add(new Change.Link(edge(vertex, someVertex(graph)), everything(time)));
      }
      case 7, 8, 9, 10, 11, 12 ->
          changes.add(
              dice.below(2 * EDGES) + EDGES / 2 < graph.edges().size()
                      || graph.edges().size() > EDGES + 5
                  ? new Change.Unlink(pattern(edge))
                  : new Change.Link(edge(vertex, someVertex(graph)), everything(time)));
      case 13, 14 -> changes.add(new Change.Link(edge, update(time)));
      default -> changes.add(new Change.Put(vertex, update(time)));
    }
  }

  private Guard guard(NaiveGraph graph) {
    Target target = dice.chance(50) ? anyVertex() : pattern(someEdge(graph));
    if (dice.chance(25)) {
      return new Guard.Absent(target);
    }
    return new Guard.Exists(target, dice.chance(60) ? Map.of() : oneProperty(graph.timeMillis()));
  }

  private VertexId anyVertex() {
    return new VertexId(dice.pick(TinySchema.LABELS), dice.pick(TinySchema.IDS));
  }

  private VertexId someVertex(NaiveGraph graph) {
    return graph.vertices().isEmpty() || dice.chance(2)
        ? anyVertex()
        : dice.pick(List.copyOf(graph.vertices().keySet()));
  }

  private EdgeId someEdge(NaiveGraph graph) {
    return graph.edges().isEmpty() || dice.chance(5)
        ? edge(anyVertex(), anyVertex())
        : dice.pick(List.copyOf(graph.edges().keySet()));
  }

  private EdgeId edge(VertexId from, VertexId to) {
    return new EdgeId(from, dice.pick(TinySchema.TYPES), to, dice.pick("", "", "", "k", "j"));
  }

  private EdgePattern pattern(EdgeId edge) {
    int open = dice.below(6);
    return new EdgePattern(
        open == 0 ? null : edge.from(),
        edge.type(),
        open == 1 ? null : edge.to(),
        dice.chance(50) ? null : edge.key());
  }

  private Update everything(long time) {
    Map<String, @Nullable Object> set = new TreeMap<>();
    for (String name : properties) {
      set.put(name, dice.chance(85) ? value(name, time) : null);
    }
    return Update.setting(set);
  }

  private Update update(long time) {
    Map<String, Number> add = Map.of();
    if (dice.chance(15)) {
      add = Map.of(dice.pick("n", "f", "m"), dice.pick(List.<Number>of(1L, -1L, 1L, -1L, 0.5)));
    }
    return new Update(oneProperty(time), add, dice.chance(4), dice.chance(15));
  }

  private Map<String, @Nullable Object> oneProperty(long time) {
    String name = dice.pick(properties);
    Map<String, @Nullable Object> one = new TreeMap<>();
    one.put(name, dice.chance(88) ? value(name, time) : null);
    return one;
  }

  private Object value(String property, long time) {
    return switch (property) {
      case "n" -> number();
      case "f" -> dice.pick(TinySchema.FLOATS);
      case "s" -> dice.pick(TinySchema.STRINGS);
      case "l" -> Stream.generate(this::number).limit(dice.below(4)).toList();
      case "t" -> time + dice.below(4000) - 1000;
      case "d" ->
          Temporals.ofEpochMillis(
              time + dice.pick(List.of(1L, 1L, 3_000L, 60_000L)) * (dice.below(4000) - 1000),
              dice.pick(TinySchema.ZONES));
      case "p" -> Point.geographic(dice.below(3), 178 + dice.below(5));
      default -> dice.pick(TinySchema.MIXED);
    };
  }

  private Long number() {
    return (long) dice.below(TinySchema.NUMBERS);
  }
}
