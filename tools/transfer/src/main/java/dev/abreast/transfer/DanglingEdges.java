package dev.abreast.transfer;

import dev.abreast.model.AbreastException;
import dev.abreast.model.EdgeId;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.VertexId;
import dev.abreast.protocol.ValueJson;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Asks the graph for the ends of edges that the files don't have, before anything is loaded. */
final class DanglingEdges {
  private static final int IDS_IN_A_READ = 5000;

  private final EdgeCensus edges;
  private final Import.Lookup graph;
  private final LongSet asked = new LongOpenHashSet();

  /** The ends to ask for, each with where it first stands. */
  private final Map<VertexId, String> pending = new LinkedHashMap<>();

  private String firstMissing = "";

  DanglingEdges(EdgeCensus edges, Import.Lookup graph) {
    this.edges = edges;
    this.graph = graph;
  }

  /** Refuses the first dangling edge, or if they are to be skipped, returns a note on them. */
  List<String> find(List<CsvSource> sources) throws IOException {
    if (!edges.hasOutsideEnds()) {
      return List.of();
    }
    for (CsvSource source : sources) {
      source.forEachEdge(this::take);
    }
    ask();
    return firstMissing.isEmpty()
        ? List.of()
        : List.of("Skipping dangling edges. The first is in " + firstMissing);
  }

  private void take(Row row, EdgeId edge) {
    for (VertexId end : List.of(edge.from(), edge.to())) {
      if (!edges.vertices().has(end) && asked.add(HashBag.hash(0, end))) {
        pending.put(end, row.file().at(row.line()));
      }
    }
    if (pending.size() >= IDS_IN_A_READ) {
      ask();
    }
  }

  private void ask() {
    Map<String, List<Object>> idsByLabel = new HashMap<>();
    for (VertexId end : pending.keySet()) {
      idsByLabel.computeIfAbsent(end.label(), _ -> new ArrayList<>()).add(end.id());
    }
    Set<VertexId> present = new HashSet<>();
    idsByLabel.forEach((label, ids) ->
        graph.existing(label, ids).forEach(id -> present.add(new VertexId(label, id))));
    pending.keySet().removeAll(present);
    pending.forEach(this::miss);
    pending.clear();
  }

  private void miss(VertexId end, String place) {
    if (firstMissing.isEmpty()) {
      String vertex = new String(ValueJson.encode(end), StandardCharsets.UTF_8);
      firstMissing = "%s: %s is neither in the files nor in the graph".formatted(place, vertex);
    }
    if (!edges.skipsDangling()) {
      throw new AbreastException(
          ErrorCode.MISSING_VERTEX,
          firstMissing
              + ". Nothing is loaded; add it, name it by its first label if it has several, or "
              + EdgeCensus.SKIP_ADVICE);
    }
    edges.addMissing(end);
  }
}
