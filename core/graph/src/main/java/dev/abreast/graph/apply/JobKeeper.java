package dev.abreast.graph.apply;

import static java.util.Objects.requireNonNullElse;

import dev.abreast.graph.Jobs;
import dev.abreast.graph.OtherLabels;
import dev.abreast.graph.store.Registers.Register;
import dev.abreast.graph.store.Store;
import dev.abreast.model.AbreastException;
import dev.abreast.model.BrokenInvariant;
import dev.abreast.model.Change;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.HalfLoaded;
import dev.abreast.model.Job;
import dev.abreast.model.JobStep;
import dev.abreast.model.VertexId;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies commits' {@link JobStep}s, and keeps other writers from the labels that jobs reserve. */
public final class JobKeeper {
  private final Store store;
  private Jobs newest;
  private volatile Jobs published;

  /** Whether the graph had vertices after the last revision. */
  private boolean hadVertices;

  JobKeeper(Store store) {
    this.store = store;
    newest = Jobs.decode(store.registers.get(Register.JOBS));
    published = newest;
    hadVertices = store.labels.totalCount() > 0;
  }

  /** Those of the newest revision that can be read, or of the next block. Any thread may ask. */
  public Jobs published() {
    return published;
  }

  void publish() {
    published = newest;
  }

  void saveRegister() {
    store.registers.set(Register.JOBS, newest.encode());
  }

  boolean closesGraph() {
    return newest.closesGraph();
  }

  /** Why steps can't apply to the jobs at {@code revision}, the newest, or null if they can. */
  @Nullable Failure check(List<JobStep> steps, long revision) {
    if (steps.isEmpty()) {
      return null;
    }
    try {
      var _ = newest.after(steps, revision + 1);
      return null;
    } catch (AbreastException refused) {
      return new Failure(
          refused.code(), refused.failure().message(), Failure.NONE, revision, Failure.NONE);
    }
  }

  /**
   * Whether steps were refused since their run has lost its job. That is final even if it is not
   * remembered, since a token never comes back. A job's absence does, so that doesn't count.
   */
  boolean areStale(List<JobStep> steps, Failure failure) {
    return JobStep.isRefusal(failure)
        && steps.stream()
            .anyMatch(step ->
                step instanceof JobStep.Check check
                    && !check.token().equals(Job.NO_TOKEN)
                    && newest.hasOtherToken(step));
  }

  /** Takes each new revision, with the steps of its commit, which have been checked. */
  void pass(List<JobStep> steps, long revision) {
    if (!steps.isEmpty()) {
      newest = newest.after(steps, revision);
    }
    boolean hasVertices = store.labels.totalCount() > 0;
    if (hadVertices && !hasVertices && !newest.isEmpty()) {
      newest = newest.afterEmptying(steps);
    }
    hadVertices = hasVertices;
  }

  /**
   * The refusal of the first change that writes under a label which the steps don't hold, or null.
   * Statements have become plain changes by now.
   *
   * @param before how many changes of the same revision come before this body's
   */
  @Nullable Failure checkLabels(
      EncodedCommit body, List<JobStep> steps, int before, long revision) {
    if (newest.reservedLabels().isEmpty()) {
      return null;
    }
    Set<String> reserved = newest.reservedLabels();
    Set<String> held = newest.labelsHeldBy(steps);
    Predicate<String> isForeign = label -> reserved.contains(label) && !held.contains(label);
    if (body.names()
        .map(name -> requireNonNullElse(OtherLabels.labelIn(name), name))
        .noneMatch(isForeign)) {
      return null;
    }
    body.in.seek(body.changesAt);
    for (int index = 0; index < body.changeCount; index++) {
      Optional<String> label =
          labelsOf(ChangeReader.next(body)).filter(isForeign).min(String::compareTo);
      if (label.isPresent()) {
        return new Failure(
            ErrorCode.BAD_VALUE, describe(label.get()), before + index, revision, Failure.NONE);
      }
    }
    return null;
  }

  private static Stream<String> labelsOf(Change change) {
    return switch (change) {
      case Change.Put(var vertex, var update) ->
          Stream.concat(Stream.of(vertex.label()), update.labels().keySet().stream());
      case Change.Delete(var vertex) -> Stream.of(vertex.label());
      case Change.Link(var edge, _) -> Stream.of(edge.from().label(), edge.to().label());
      case Change.Unlink(var edges) ->
          Stream.concat(Stream.ofNullable(edges.from()), Stream.ofNullable(edges.to()))
              .map(VertexId::label);
      case Change.Cypher _ -> throw new BrokenInvariant("a body holds only plain changes");
    };
  }

  private String describe(String label) {
    String name =
        newest.all().stream()
            .filter(job -> job.reservedLabels().contains(label))
            .findFirst()
            .orElseThrow()
            .name();
    // Only the commands of releases before jobs write under that label.
    String finish =
        label.equals(HalfLoaded.MARK.label())
            ? "Finish that job with release 0.10.0 or later"
            : "Let that job finish";
    return "the label %s is reserved by the unfinished job %s. %s, or give it up with: %s"
        .formatted(label, name, finish, Job.commandToAbandon(List.of(name)));
  }
}
