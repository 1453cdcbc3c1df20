package dev.abreast.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.constraint.ConstraintCommand;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Constraint;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.oracle.NaiveGraph;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.channels.Channels;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Builds changes, and reads a snapshot into the model's form. */
final class Graphs {
  private Graphs() {}

  static VertexId truck(long id) {
    return new VertexId("Truck", id);
  }

  static Change put(VertexId vertex, String property, Object value) {
    Map<String, Object> set = new HashMap<>();
    set.put(property, value);
    return new Change.Put(vertex, Update.setting(set));
  }

  static Change put(VertexId vertex) {
    return new Change.Put(vertex, Update.NONE);
  }

  static Change add(VertexId vertex, String property, Number amount) {
    return new Change.Put(vertex, new Update(Map.of(), Map.of(property, amount), false, false));
  }

  static Change link(VertexId from, String type, VertexId to) {
    return new Change.Link(new EdgeId(from, type, to), Update.NONE);
  }

  static Commit commitOf(int count, IntFunction<Change> change) {
    return new Commit(List.of(), IntStream.range(0, count).mapToObj(change).toList());
  }

  /** Adopts a constraint that the data are known to keep. */
  static void adopt(Graph graph, String declaration) {
    adopt(graph, ConstrainedCommits.parse(declaration));
  }

  static void adopt(Graph graph, Constraint constraint) {
    long since = graph.revision() + 1;
    List<byte[]> commands =
        List.of(
            new ConstraintCommand.Try(constraint).asCommit(Commit.of()),
            new ConstraintCommand.Add("c" + since, constraint, false, since, "")
                .asCommit(Commit.of()));
    assertThat(graph.apply(0, commands).outcomes()).hasOnlyElementsOfType(Committed.class);
  }

  static int find(Snapshot snapshot, VertexId vertex) {
    return snapshot.findVertex(Name.of(vertex.label()), vertex.id());
  }

  static Object property(Snapshot snapshot, VertexId vertex, String name) {
    return snapshot.vertexProperty(find(snapshot, vertex), Name.of(name));
  }

  static List<Integer> vertices(Cursor cursor) {
    List<Integer> vertices = new ArrayList<>();
    while (cursor.next()) {
      vertices.add(cursor.vertex());
    }
    return vertices;
  }

  static List<Long> edges(Cursor cursor) {
    List<Long> edges = new ArrayList<>();
    while (cursor.next()) {
      edges.add(cursor.edge());
    }
    return edges;
  }

  /** All of a snapshot, checking on the way that each way to reach a thing agrees. */
  static NaiveGraph contents(Snapshot snapshot) {
    Map<VertexId, Map<String, Object>> vertices = new HashMap<>();
    Map<EdgeId, Map<String, Object>> edges = new HashMap<>();
    Set<Long> outgoing = new HashSet<>();
    List<Long> incoming = new ArrayList<>();
    Cursor cursor = new Cursor();
    for (int vertex : vertices(snapshot.vertices(null, cursor).prefetchVertices())) {
      VertexId id = snapshot.vertexId(vertex);
      assertThat(vertices.put(id, snapshot.vertexProperties(vertex))).isNull();
      assertThat(find(snapshot, id)).isEqualTo(vertex);
      incoming.addAll(edges(snapshot.edges(vertex, null, Direction.IN, cursor)));
      for (long edge : edges(snapshot.edges(vertex, null, Direction.OUT, cursor))) {
        assertThat(edges.put(snapshot.edgeId(edge), snapshot.edgeProperties(edge))).isNull();
        snapshot.edgesBetween(vertex, snapshot.type(edge), snapshot.to(edge), cursor);
        assertThat(edges(cursor).contains(edge) && snapshot.hasEdge(edge)).isTrue();
        outgoing.add(edge);
      }
    }
    assertThat(incoming.size() == outgoing.size() && outgoing.equals(new HashSet<>(incoming)))
        .as("incoming edges mirror outgoing ones")
        .isTrue();
    return new NaiveGraph(snapshot.revision(), snapshot.timeMillis(), vertices, edges);
  }

  static byte[] bytes(Checkpoint checkpoint) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    try {
      checkpoint.writeTo(Channels.newChannel(out));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toByteArray();
  }

  static Graph load(byte[] checkpoint, GraphOptions options) throws IOException {
    return Graph.read(Channels.newChannel(new ByteArrayInputStream(checkpoint)), options);
  }

  /** What the heap holds after a collection. */
  static long liveBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
