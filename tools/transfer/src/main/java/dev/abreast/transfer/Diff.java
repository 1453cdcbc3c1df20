package dev.abreast.transfer;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Direction;
import dev.abreast.graph.Graph;
import dev.abreast.model.Change;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.JobStep;
import dev.abreast.model.VertexId;
import dev.abreast.transfer.Elements.Adjacency;
import dev.abreast.transfer.Elements.State;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What one revision changed, with the earlier values. It leaves out the bookmarks of updates. */
public final class Diff {
  final long revision;
  final Map<VertexId, Edit> vertices = new LinkedHashMap<>();
  final Map<EdgeId, Edit> edges = new LinkedHashMap<>();

  /** Wherever the revision removed a vertex's only edge of a type and direction: those it left. */
  final Map<Adjacency, Set<EdgeId>> replacements = new HashMap<>();

  /** The graph must still have the revision before. */
  public Diff(Graph graph, long revision) {
    this.revision = revision;
    Elements before = new Elements(graph.pin(revision - 1));
    Elements after = new Elements(graph.pin(revision));
    for (Change change : graph.effectsOf(revision)) {
      switch (change) {
        case Change.Put(VertexId id, _) -> add(id, before, after);
        case Change.Delete(VertexId id) -> {
          add(id, before, after);
          for (Direction direction : Elements.DIRECTIONS) {
            before
                .edges(new Adjacency(id, null, direction), Integer.MAX_VALUE)
                .forEach(edge -> add(edge, before, after));
          }
        }
        case Change.Link(EdgeId id, _) -> add(id, before, after);
        case Change.Unlink(EdgePattern(var from, var type, var to, var key)) ->
            add(
                new EdgeId(requireNonNull(from), type, requireNonNull(to), requireNonNull(key)),
                before,
                after);
        case Change.Cypher _ -> throw new IllegalStateException("an effect is no statement");
      }
    }
  }

  /** Whether a revision was a step of the bulk update with this name. */
  public static boolean isOfUpdate(Graph graph, long revision, List<JobStep> steps, String name) {
    String job = UpdateJob.nameOf(name);
    return steps.stream()
            .anyMatch(step -> !(step instanceof JobStep.Check) && step.name().equals(job))
        || !graph.effectsOn(new VertexId(UpdateBookmark.LABEL, name), revision).isEmpty();
  }

  public boolean isEmpty() {
    return vertices.isEmpty() && edges.isEmpty();
  }

  private void add(VertexId id, Elements before, Elements after) {
    if (!id.label().equals(UpdateBookmark.LABEL)) {
      put(vertices, id, before.of(id), after.of(id));
    }
  }

  private void add(EdgeId id, Elements before, Elements after) {
    State now = after.of(id);
    if (put(edges, id, before.of(id), now) && now == null) {
      for (Direction direction : Elements.DIRECTIONS) {
        Adjacency end = Adjacency.of(id, direction);
        if (before.edges(end, 2).size() == 1) {
          replacements.put(end, after.edges(end, Integer.MAX_VALUE));
        }
      }
    }
  }

  private static <K> boolean put(
      Map<K, Edit> edits, K id, @Nullable State before, @Nullable State after) {
    return !Objects.equals(before, after) && edits.put(id, Edit.between(before, after)) == null;
  }
}
