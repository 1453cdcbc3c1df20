package dev.abreast.transfer;

import dev.abreast.graph.Graph;
import dev.abreast.model.JobStep;
import dev.abreast.model.VertexId;
import java.util.List;

/**
 * Picks the commits of a bulk update from a replay. Later runs of the same statement have the same
 * name. A run ends where its job does, or where an earlier release has deleted its bookmark.
 */
public final class UpdateRun {
  private final String job;
  private final VertexId bookmark;
  private final boolean takesLaterRuns;
  private boolean hasEnded;

  public UpdateRun(String name, boolean takesLaterRuns) {
    job = UpdateJob.nameOf(name);
    bookmark = new VertexId(UpdateBookmark.LABEL, name);
    this.takesLaterRuns = takesLaterRuns;
  }

  /** Whether a revision is a step of this update. It must be given each in turn. */
  public boolean takes(Graph graph, long revision, List<JobStep> steps) {
    if (hasEnded && !takesLaterRuns) {
      return false;
    }
    List<JobStep> own =
        steps.stream()
            .filter(step -> step.name().equals(job) && !(step instanceof JobStep.Check))
            .toList();
    if (!own.isEmpty()) {
      hasEnded = own.getLast() instanceof JobStep.End;
      return true;
    }
    if (graph.effectsOn(bookmark, revision).isEmpty()) {
      return false;
    }
    hasEnded = !new Elements(graph.pin(revision)).has(bookmark);
    return true;
  }
}
