package dev.abreast.server.page;

import dev.abreast.graph.Cursor;
import dev.abreast.graph.Direction;
import dev.abreast.graph.Name;
import dev.abreast.graph.OtherLabels;
import dev.abreast.graph.Snapshot;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * Finds out which names a graph uses. Its dictionaries tell which exist. Only its vertices tell
 * which go together, so those are sampled, for a bounded number of steps in all.
 */
final class SchemaScan {
  /** A label with no more vertices than this is read whole, if the steps allow. */
  static final int SAMPLED_VERTICES = 1000;

  private static final int MOST_STEPS = 300_000;

  /** A long list of edges is skimmed a leaf at a time, to reach the types that come after it. */
  private static final int SKIMMED_LEAVES = 32;

  /**
   * The properties that were seen on a label's vertices.
   *
   * @param isWhole whether no other is on any of them
   */
  record Sample(SortedSet<String> properties, boolean isWhole) {}

  final Snapshot graph;
  private int stepsLeft;

  SchemaScan(Snapshot graph) {
    this(graph, 1);
  }

  /** One of several surveys, which share the steps. */
  SchemaScan(Snapshot graph, int surveys) {
    this.graph = graph;
    this.stepsLeft = MOST_STEPS / surveys;
  }

  /** The labels that some vertex has as its first. */
  Stream<Name> firstLabels() {
    return graph.labels().stream().filter(label -> graph.estimates().vertices(label) > 0);
  }

  /** The types that some edge has. */
  Stream<Name> types() {
    return graph.types().filter(type -> graph.estimates().edges(type) > 0);
  }

  /** The properties that a vertex or an edge has, or has had. */
  Stream<String> properties() {
    return graph.propertyNames().map(Name::text).filter(SchemaScan::isProperty);
  }

  /** Reads some vertices of a first label, and shows each to {@code visitor} too. */
  Sample sample(Name label, IntConsumer visitor) {
    SortedSet<String> names = new TreeSet<>();
    IntConsumer read =
        vertex -> {
          graph.propertyNames(
              vertex,
              name -> {
                if (stepsLeft-- > 0 && isProperty(name.text())) {
                  names.add(name.text());
                }
              });
          visitor.accept(vertex);
        };
    if (graph.estimates().vertices(label) <= SAMPLED_VERTICES) {
      for (Cursor all = graph.vertices(label, new Cursor()); stepsLeft-- > 0 && all.next(); ) {
        read.accept(all.vertex());
      }
      return new Sample(names, stepsLeft > 0);
    }
    for (int seed = 0; seed < SAMPLED_VERTICES && stepsLeft-- > 0; seed++) {
      int vertex = graph.estimates().sampleVertex(label, seed);
      if (vertex != Snapshot.NONE) {
        read.accept(vertex);
      }
    }
    return new Sample(names, false);
  }

  /** Shows {@code visitor} some of a vertex's edges: usually one of each type and direction. */
  void skimEdges(int vertex, LongConsumer visitor) {
    Cursor edges = new Cursor();
    for (Direction direction : List.of(Direction.OUT, Direction.IN)) {
      graph.edges(vertex, null, direction, edges);
      for (int leaf = 0; leaf < SKIMMED_LEAVES && stepsLeft-- > 0 && edges.next(); leaf++) {
        visitor.accept(edges.edge());
        edges.skipSome();
      }
    }
  }

  SortedSet<String> propertiesOfEdge(long edge) {
    SortedSet<String> names = new TreeSet<>();
    graph.edgePropertyNames(edge, name -> names.add(name.text()));
    stepsLeft -= names.size();
    return names;
  }

  private static boolean isProperty(String name) {
    return OtherLabels.labelIn(name) == null;
  }
}
