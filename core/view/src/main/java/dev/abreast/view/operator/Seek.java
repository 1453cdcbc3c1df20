package dev.abreast.view.operator;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Keys;
import dev.abreast.graph.Name;
import dev.abreast.graph.Ranges;
import dev.abreast.graph.Snapshot;
import dev.abreast.view.Watches;
import dev.abreast.view.operator.SeekStep.Mode;
import dev.abreast.view.operator.SeekStep.Places;
import it.unimi.dsi.fastutil.longs.Long2IntArrayMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The lookup of a {@link SeekStep}. A source that has to scan holds one watch on the label, and
 * nothing for each vertex.
 */
final class Seek extends Lookup {
  private final SeekStep step;

  /** Whether it seeks by a property that had no index when the view began. */
  private final boolean lacksIndex;

  /** How many sources scan, by the mask that they watch the label with. */
  private @Nullable Long2IntArrayMap scanners;

  Seek(SeekStep step, Run run) {
    super(step);
    this.step = step;
    this.lacksIndex = step.usesIndex() && !hasIndex(run);
    updateMasks(run);
  }

  @Override
  void begin(Run run) {
    run.mustStartOver |= lacksIndex && hasIndex(run);
    super.begin(run);
  }

  @Override
  long sourceMask(Snapshot graph) {
    return Keys.EXISTENCE | vertexMask | (step.usesIndex() ? graph.mask(property()) : 0);
  }

  @Override
  void watch(Object source, long mask, boolean on, Watches watches) {
    if (scans(source)) {
      scanners = scanners == null ? new Long2IntArrayMap(1) : scanners;
      if (scanners.mergeInt(mask, on ? 1 : -1, Integer::sum) == (on ? 1 : 0)) {
        setWatch(Keys.label(step.label), mask, on, watches);
      }
    } else if (step.mode == Mode.ID) {
      setWatch(Keys.vertexId(label(), source), Keys.EXISTENCE, on, watches);
    } else if (step.mode == Mode.PROPERTY) {
      setWatch(Keys.indexValue(label(), property(), source), Keys.EXISTENCE, on, watches);
    } else if (source instanceof Places(int first, int last)) {
      Ranges.keys(
          label(), property(), first, last, key -> setWatch(key, Keys.EXISTENCE, on, watches));
    }
  }

  @Override
  boolean canChange() {
    return step.mode != Mode.VISIT || vertexMask != 0;
  }

  @Override
  boolean watchesFound(Object source) {
    return !scans(source);
  }

  @Override
  boolean advance(Walk walk, Object source, Snapshot graph) {
    if (step.mode == Mode.ID && !source.equals(SeekStep.EVERY)) {
      return findById(walk, source, graph);
    }
    boolean first = walk.segments == 0;
    walk.segments = 1;
    if (step.mode == Mode.VISIT) {
      walk.vertex = (Integer) source;
      return first;
    }
    if (first && scans(source)) {
      graph.vertices(step.label, walk.cursor);
      if (walk.prefetches) {
        walk.cursor.prefetchVertices();
      }
    } else if (first && source instanceof Places places) {
      graph.verticesWithin(label(), property(), places.first(), places.last(), walk.cursor);
    } else if (first) {
      graph.verticesWith(label(), property(), source, walk.cursor);
    }
    if (!walk.cursor.next()) {
      return false;
    }
    walk.vertex = walk.cursor.vertex();
    return true;
  }

  @Override
  boolean admits(Object source, int vertex, Snapshot graph) {
    return step.mode == Mode.VISIT
        ? step.admits(graph, vertex)
        : !lacksIndex || leadsTo(source, vertex, graph);
  }

  @Override
  boolean admitsAll(Snapshot graph) {
    return step.mode == Mode.VISIT ? step.label == null : !lacksIndex;
  }

  @Override
  boolean canCount() {
    return step.mode == Mode.SCAN;
  }

  @Override
  boolean exists(Candidate candidate, Snapshot graph) {
    return graph.hasVertex(candidate.vertex())
        && (!step.usesIndex() || leadsTo(candidate.source(), candidate.vertex(), graph));
  }

  @Override
  boolean mayConcern(long key, long mask, long detail) {
    return !Keys.concernsEdges(key) && (mask & sourceMask) != 0;
  }

  @Override
  void follow(Run run, long key, long detail, Suspects suspects) {
    int vertex = (int) detail;
    if (!step.admits(run.graph(), vertex)) {
      return;
    }
    suspect(SeekStep.EVERY, vertex, suspects);
    switch (step.mode) {
      case SCAN -> {}
      case VISIT -> suspect(vertex, vertex, suspects);
      case ID -> suspect(run.graph().id(vertex), vertex, suspects);
      case RANGE ->
          forEachSource(source -> suspects.add(new Candidate(source, vertex, NO_EDGE, false)));
      case PROPERTY -> {
        Object old = sourceOf(vertex, run.before);
        Object now = sourceOf(vertex, run.graph());
        suspect(old, vertex, suspects);
        suspect(now, vertex, suspects);
      }
    }
  }

  /** With no label, each label of the graph is a segment. A label made meanwhile comes last. */
  private boolean findById(Walk walk, Object id, Snapshot graph) {
    List<Name> labels = step.label == null ? graph.labels() : List.of(step.label);
    walk.vertex = Snapshot.NONE;
    while (walk.vertex == Snapshot.NONE && walk.segments < labels.size()) {
      walk.vertex = graph.findVertex(labels.get(walk.segments++), id);
    }
    return walk.vertex != Snapshot.NONE;
  }

  private void suspect(@Nullable Object source, int vertex, Suspects suspects) {
    if (source != null && hasSource(source)) {
      suspects.add(new Candidate(source, vertex, NO_EDGE, step.mode == Mode.VISIT));
    }
  }

  private boolean leadsTo(Object source, int vertex, Snapshot graph) {
    if (source instanceof Places places) {
      return places.has(graph.vertexProperty(vertex, property()));
    }
    return source.equals(SeekStep.EVERY) || source.equals(sourceOf(vertex, graph));
  }

  private @Nullable Object sourceOf(int vertex, Snapshot graph) {
    return SeekStep.sourceFor(graph.vertexProperty(vertex, property()));
  }

  private boolean scans(Object source) {
    return lacksIndex
        || (step.mode == Mode.ID && step.label == null)
        || source.equals(SeekStep.EVERY);
  }

  private boolean hasIndex(Run run) {
    return requireNonNull(step.index()).isIn(run.graph());
  }

  private Name label() {
    return requireNonNull(step.label);
  }

  private Name property() {
    return requireNonNull(step.property);
  }
}
