package dev.abreast.transfer;

import dev.abreast.graph.Graph;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Guard;
import dev.abreast.model.Job;
import dev.abreast.model.JobStep;
import dev.abreast.model.VertexId;
import dev.abreast.transfer.Elements.State;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * The imports, restores and updates of which an undo takes back a step. The place of such a job
 * vouches for rows that will be gone, so an unfinished one is abandoned first.
 */
public final class UndoneJobs {
  /** Begins the name of a job that keeps the graph closed in place of an abandoned one. */
  private static final String CLOSING_PREFIX = "undo-of-";

  private final Set<String> undone = new HashSet<>();
  private final Set<String> unfinished = new TreeSet<>();

  /** The vertices in which updates of releases before 0.12.0 keep their places, by job. */
  private final Map<String, VertexId> bookmarks = new HashMap<>();

  /** The jobs of which every step that changed the graph is undone. */
  private final Set<String> whole = new HashSet<>();

  /** Takes every revision in turn, from the first bad one on. */
  public void add(Graph graph, long revision, List<JobStep> steps, boolean isUndone) {
    for (JobStep step : steps) {
      if (step instanceof JobStep.Check(String name, _, Long position)
          && Objects.equals(position, 0L)) {
        whole.add(name);
      }
      if (!isUndone && whole.contains(step.name()) && !graph.effectsOf(revision).isEmpty()) {
        whole.remove(step.name());
      }
    }
    if (isUndone) {
      addUndone(graph, revision, steps);
    }
    boolean endsLoad = false;
    for (JobStep step : steps) {
      if (step instanceof JobStep.End) {
        endsLoad |= unfinished.remove(step.name()) && isLoad(step);
      }
    }
    for (JobStep step : steps) {
      // An update's job takes the place of its vertex, and a load's that of one that was refused.
      if (step instanceof JobStep.Put) {
        bookmarks.remove(step.name());
        if (endsLoad && isLoad(step)) {
          addUndone(step.name());
        }
      }
    }
    for (var entry : Map.copyOf(bookmarks).entrySet()) {
      if (!new Elements(graph.pin(revision)).has(entry.getValue())) {
        bookmarks.remove(entry.getKey());
        unfinished.remove(entry.getKey());
      }
    }
  }

  private void addUndone(Graph graph, long revision, List<JobStep> steps) {
    for (JobStep step : steps) {
      if (isLoad(step) || step.name().startsWith(UpdateJob.PREFIX)) {
        addUndone(step.name());
      }
    }
    for (Change change : graph.effectsOf(revision)) {
      if (change instanceof Change.Put(VertexId id, _) && id.label().equals(UpdateBookmark.LABEL)) {
        String name = UpdateJob.nameOf(id.id().toString());
        bookmarks.put(name, id);
        whole.add(name);
        addUndone(name);
      }
    }
  }

  private void addUndone(String name) {
    undone.add(name);
    unfinished.add(name);
  }

  private static boolean isLoad(JobStep step) {
    return step.name().startsWith(LoadRecord.nameOf(""));
  }

  /** Their names, as of the last revision. */
  public List<String> unfinished() {
    return List.copyOf(unfinished);
  }

  /**
   * The unfinished updates whose next run would skip rows or change some twice, whatever is done.
   */
  public List<String> partlyUndoneUpdates() {
    return unfinished.stream()
        .filter(name -> name.startsWith(UpdateJob.PREFIX) && !whole.contains(name))
        .toList();
  }

  /** Whether the undo takes back all that its loads have stored. */
  public boolean coversLoads() {
    return undone.stream()
        .allMatch(name -> whole.contains(name) || name.startsWith(UpdateJob.PREFIX));
  }

  /**
   * The commit that abandons them. It is refused if one has gone further than the copy. Consoles
   * must not see a half-loaded graph meanwhile, so a closed one stays closed.
   */
  public Commit abandonment(Graph copy) {
    List<JobStep> steps = new ArrayList<>();
    for (Job job : copy.jobs().all()) {
      if (unfinished.contains(job.name())) {
        steps.add(new JobStep.Check(job.name(), job.token(), job.position()));
        steps.add(new JobStep.End(job.name()));
        if (job.closesGraph()) {
          String name = CLOSING_PREFIX + job.name();
          steps.add(
              new JobStep.Put(new Job(name, Job.newToken(), 0, List.of(), true, Map.of(), false)));
        }
      } else if (!bookmarks.isEmpty() && job.reservedLabels().contains(UpdateBookmark.LABEL)) {
        // Only a commit that checks such a job may delete a bookmark.
        steps.add(new JobStep.Check(job.name(), job.token()));
      }
    }
    List<Guard> guards = new ArrayList<>();
    List<Change> changes = new ArrayList<>();
    for (VertexId bookmark : bookmarks.values()) {
      State place = new Elements(copy.pinNewest()).of(bookmark);
      if (place != null) {
        guards.add(new Guard.Exists(bookmark, new HashMap<>(place.properties())));
        changes.add(new Change.Delete(bookmark));
      }
    }
    return new Commit(guards, changes).withJobSteps(steps);
  }

  /**
   * The names of the jobs with which this undo, or an earlier run of it, keeps the graph closed.
   */
  public List<String> closingJobs(Graph copy) {
    Set<String> open = new HashSet<>();
    copy.jobs().all().forEach(job -> open.add(job.name()));
    return undone.stream().map(name -> CLOSING_PREFIX + name).filter(open::contains).toList();
  }
}
