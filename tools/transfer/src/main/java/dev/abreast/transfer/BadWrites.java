package dev.abreast.transfer;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Direction;
import dev.abreast.graph.Graph;
import dev.abreast.model.EdgeId;
import dev.abreast.model.JobStep;
import dev.abreast.model.VertexId;
import dev.abreast.transfer.ElementHistory.NetChange;
import dev.abreast.transfer.Elements.Adjacency;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The vertices and edges that bad commits wrote, and what other commits have done to them since. It
 * must be given every revision in turn, from the first bad one on, while the graph still has the
 * revision before.
 */
public final class BadWrites {
  /** How many edges an adjacency had before a bad commit, and after it: 0, 1, or 2 for more. */
  record Degree(int before, int after) {}

  private record DegreeKey(Adjacency adjacency, long revision) {}

  private final Map<Object, ElementHistory> histories = new LinkedHashMap<>();
  private final Map<DegreeKey, Degree> degrees = new HashMap<>();

  /** For the ends of those edges, the other commits that have deleted them. */
  private final Map<VertexId, List<Long>> deletionsOfEnds = new HashMap<>();

  private @Nullable RevisionRange range;
  private long commits;

  /** Returns whether the revision changed a vertex or an edge. */
  public boolean addBad(Graph graph, long revision) {
    Diff diff = new Diff(graph, revision);
    if (diff.isEmpty()) {
      return false;
    }
    diff.forEach((id, edit) ->
        histories.computeIfAbsent(id, _ -> new ElementHistory()).addBad(revision, edit));
    Elements before = new Elements(graph.pin(revision - 1));
    Elements after = new Elements(graph.pin(revision));
    for (EdgeId edge : diff.edges.keySet()) {
      for (Direction direction : Elements.DIRECTIONS) {
        Adjacency end = Adjacency.of(edge, direction);
        deletionsOfEnds.computeIfAbsent(end.vertex(), _ -> new ArrayList<>(0));
        degrees.computeIfAbsent(
            new DegreeKey(end, revision),
            _ -> new Degree(before.edges(end, 2).size(), after.edges(end, 2).size()));
      }
    }
    range = new RevisionRange(range == null ? revision : range.first(), revision);
    commits++;
    return true;
  }

  /** Takes a revision that is not to be undone, with its commit's steps. */
  public void addOther(Graph graph, long revision, List<JobStep> steps) {
    if (range == null) {
      return;
    }
    RevisionRange undone = RevisionRange.markedBy(steps);
    new Diff(graph, revision, id -> histories.containsKey(id) || deletionsOfEnds.containsKey(id))
        .forEach((id, edit) -> addOther(revision, undone, id, edit));
  }

  /** Takes a deletion that came after the last revision that was added. */
  public void addDeletion(long revision, VertexId vertex) {
    addOther(revision, null, vertex, new Edit(Cell.overlay(null, Map.of()), null));
  }

  private void addOther(long revision, @Nullable RevisionRange undone, Object id, Edit edit) {
    ElementHistory history = histories.get(id);
    if (history != null) {
      for (Cell cell : edit.cells()) {
        if (undone == null) {
          history.addGood(revision, cell);
        } else {
          history.addUndo(revision, undone, cell, cell.valueIn(edit.after()));
        }
      }
    }
    List<Long> deletions = deletionsOfEnds.get(id);
    if (deletions != null && edit.deletes()) {
      deletions.add(revision);
    } else if (deletions != null && edit.creates() && undone != null) {
      deletions.removeIf(undone::contains);
    }
  }

  /** How many bad commits changed a vertex or an edge. */
  public long commits() {
    return commits;
  }

  RevisionRange range() {
    return requireNonNull(range);
  }

  Collection<Object> elements() {
    return histories.keySet();
  }

  NetChange netChangeOf(Object element, RevisionRange within) {
    return requireNonNull(histories.get(element)).netChangeOf(within);
  }

  /** As {@link ElementHistory#countChangeOf}. */
  int countChangeOf(Object element, RevisionRange within) {
    return requireNonNull(histories.get(element)).countChangeOf(within);
  }

  /** The revision must be one that wrote an edge there. */
  Degree degreeOf(Adjacency end, long revision) {
    return requireNonNull(degrees.get(new DegreeKey(end, revision)));
  }

  /** Whether the first thing to befall an edge's end after a revision was another's deletion. */
  boolean wasDeletedAfter(VertexId end, long revision) {
    long deletion =
        deletionsOfEnds.getOrDefault(end, List.of()).stream()
            .filter(at -> at > revision)
            .findFirst()
            .orElse(-1L);
    return deletion >= 0
        && !(histories.containsKey(end)
            && netChangeOf(end, new RevisionRange(revision, deletion)).deletes());
  }
}
