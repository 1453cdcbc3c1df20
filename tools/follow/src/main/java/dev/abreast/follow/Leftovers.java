package dev.abreast.follow;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.abreast.model.Change;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import it.unimi.dsi.fastutil.longs.LongOpenHashBigSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Removes what earlier copies have left and a new copy lacks. A row that is still there keeps its
 * vertex and its edges, and so the user's own edges and properties at them.
 *
 * <p>It holds a hash of 64 bits for each vertex and edge of the new copy.
 */
final class Leftovers {
  private final GraphReader graph;
  private final Footprint earlier;
  private final Footprint both;
  private final List<String> labels;
  private final LongSet staying = new LongOpenHashBigSet();
  private final HashStream64 hasher =
      Hashing.komihash5_0(ThreadLocalRandom.current().nextLong()).hashStream();

  private final Map<String, List<String>> vertexProperties = new HashMap<>();
  private final Map<Footprint.EdgeKind, List<String>> edgeProperties = new HashMap<>();

  private long deletedVertices;

  /**
   * @param labels those to clear, which nobody else can write under. One that {@code earlier} lacks
   *     loses all its vertices
   */
  Leftovers(GraphReader graph, Footprint earlier, Footprint next, List<String> labels) {
    this.graph = graph;
    this.earlier = earlier;
    this.both = earlier.plus(next);
    this.labels = labels.stream().filter(graph::hasVertices).toList();
  }

  /**
   * Sends the deletes, and returns about how many vertices go. They come before the copy's rows,
   * which may need their room or their unique values.
   */
  long remove(FirstCopy copy, Sender sender, boolean isInSteps) throws SQLException {
    if (labels.stream().anyMatch(earlier::has)) {
      var _ = copy.write("Comparing", this::note);
    }
    for (String label : labels) {
      Consumer<List<VertexId>> out = page -> remove(page, sender);
      if (isInSteps) {
        graph.drain(label, out, this::stays, sender::flush);
      } else {
        graph.pagesOfVertices(label, out);
      }
    }
    sender.endDeletes();
    return deletedVertices;
  }

  private void note(Change change) {
    if (change instanceof Change.Put put && earlier.has(put.vertex().label())) {
      staying.add(hash(put.vertex()));
    } else if (change instanceof Change.Link link) {
      staying.add(hash(link.edge()));
    }
  }

  private boolean stays(VertexId vertex) {
    return staying.contains(hash(vertex));
  }

  /** The vertices are all of one label. */
  private void remove(List<VertexId> page, Sender sender) {
    List<VertexId> kept = new ArrayList<>();
    for (VertexId vertex : page) {
      if (stays(vertex)) {
        kept.add(vertex);
      } else {
        sender.accept(Table.removal(vertex));
        deletedVertices++;
      }
    }
    for (Footprint.Edges kind : earlier.edges()) {
      if (!kept.isEmpty() && kind.from().equals(kept.getFirst().label())) {
        for (List<VertexId> some : GraphReader.pages(kept)) {
          graph.edgesAt(some, true, kind.type(), kind.to()).stream()
              .filter(edge -> !staying.contains(hash(edge)))
              .forEach(edge -> sender.accept(Table.removal(edge)));
        }
      }
    }
  }

  /**
   * A change of the new copy, which also removes the properties of any copy that it doesn't set.
   */
  Change overwriting(Change change) {
    if (change instanceof Change.Put(VertexId vertex, Update update)
        && labels.contains(vertex.label())) {
      List<String> names = vertexProperties.computeIfAbsent(vertex.label(), both::propertiesOf);
      return new Change.Put(vertex, removing(names, update));
    }
    if (change instanceof Change.Link(EdgeId edge, Update update)
        && labels.contains(edge.from().label())) {
      Footprint.EdgeKind kind =
          new Footprint.EdgeKind(edge.from().label(), edge.type(), edge.to().label());
      return new Change.Link(
          edge, removing(edgeProperties.computeIfAbsent(kind, both::propertiesOf), update));
    }
    return change;
  }

  private static Update removing(List<String> names, Update update) {
    Map<String, @Nullable Object> set = new HashMap<>(update.set());
    names.forEach(name -> set.putIfAbsent(name, null));
    return Update.setting(set);
  }

  private long hash(VertexId vertex) {
    return put(vertex, hasher.reset()).getAsLong();
  }

  private long hash(EdgeId edge) {
    return put(edge.to(), put(edge.from(), hasher.reset()).putString(edge.type())).getAsLong();
  }

  private static HashStream64 put(VertexId vertex, HashStream64 stream) {
    stream.putString(vertex.label());
    return vertex.id() instanceof Long number
        ? stream.putLong(number).putBoolean(true)
        : stream.putString((String) vertex.id()).putBoolean(false);
  }
}
