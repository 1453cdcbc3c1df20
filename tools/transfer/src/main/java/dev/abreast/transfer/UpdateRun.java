package dev.abreast.transfer;

import dev.abreast.graph.Graph;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Guard;
import dev.abreast.model.Job;
import dev.abreast.model.JobStep;
import dev.abreast.model.VertexId;
import dev.abreast.transfer.Elements.State;
import java.util.HashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Picks one run of a bulk update from a replay. Later runs of the same statement have the same
 * name, so it ends where its job does, or where an earlier release has deleted its bookmark.
 */
public final class UpdateRun {
  private final String name;
  private final VertexId bookmark;
  private @Nullable State lastPlace;
  private @Nullable Job lastJob;
  private boolean hasEnded;

  public UpdateRun(String name) {
    this.name = name;
    bookmark = new VertexId(UpdateBookmark.LABEL, name);
  }

  /** Whether a revision is a step of this run. It must be given each in turn. */
  public boolean takes(Graph graph, long revision, List<JobStep> steps) {
    if (hasEnded || !Diff.isOfUpdate(graph, revision, steps, name)) {
      return false;
    }
    lastPlace = new Elements(graph.pin(revision)).of(bookmark);
    String job = UpdateJob.nameOf(name);
    if (steps.stream().anyMatch(step -> step instanceof JobStep.End && step.name().equals(job))) {
      lastJob = null;
      hasEnded = true;
    } else if (steps.isEmpty()) {
      hasEnded = lastPlace == null;
    } else {
      lastJob =
          graph.jobs().all().stream()
              .filter(each -> each.name().equals(job))
              .findAny()
              .orElse(null);
    }
    return true;
  }

  /**
   * The commit that abandons a run whose end the replay did not reach, or else null. Its guard
   * fails if the run has gone further than the replay.
   */
  public @Nullable Commit abandonment() {
    if (lastJob != null) {
      JobStep isUnmoved = new JobStep.Check(lastJob.name(), lastJob.token(), lastJob.position());
      return Commit.of().withJobSteps(List.of(isUnmoved, new JobStep.End(lastJob.name())));
    }
    return lastPlace == null
        ? null
        : new Commit(
            List.of(new Guard.Exists(bookmark, new HashMap<>(lastPlace.properties()))),
            List.of(new Change.Delete(bookmark)));
  }
}
