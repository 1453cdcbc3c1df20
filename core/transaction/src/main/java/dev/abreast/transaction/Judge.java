package dev.abreast.transaction;

import dev.abreast.cypher.value.Entity;
import dev.abreast.model.VertexId;
import dev.abreast.transaction.Data.Edge;
import dev.abreast.transaction.Data.Vertex;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tests policies' conditions for one caller, on the graph that one transaction reads. */
final class Judge {
  final Reader reader;

  private final Transaction transaction;
  private final Map<String, @Nullable Object> claims;
  private final Map<Program, Run> runs = new HashMap<>();

  Judge(Transaction transaction, Map<String, @Nullable Object> claims) {
    this.transaction = transaction;
    this.claims = claims;
    reader = transaction.reader;
  }

  boolean holds(Program condition, Entity element) {
    return condition.accepts(runs.computeIfAbsent(condition, this::start), element);
  }

  private Run start(Program condition) {
    transaction.followIndexes(condition, _ -> {});
    return new Run(condition, claims, transaction);
  }

  @Nullable Vertex find(VertexId id) {
    return reader.find(id.label(), id.id());
  }

  List<String> labelsOf(Vertex vertex) {
    List<String> labels = new ArrayList<>(List.of(vertex.id().label()));
    labels.addAll(reader.otherLabels(vertex));
    return labels;
  }

  /** Those of a type, or of all if that is null, in both directions. */
  Stream<Edge> edgesOf(Vertex vertex, @Nullable String type) {
    return Stream.of(true, false)
        .flatMap(outgoing -> reader.edges(vertex, type, outgoing).stream());
  }
}
