package dev.abreast.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.client.Client;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Guard;
import dev.abreast.model.Job;
import dev.abreast.model.JobStep;
import dev.abreast.model.VertexId;
import dev.abreast.protocol.JobJson;
import dev.abreast.protocol.RequestJson;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One run's hold on the {@link Job} that keeps a bulk update's {@link UpdateBookmark}.
 *
 * <p>The run gives the job a new token, and each batch checks that token and the number of batches
 * before it. So no vertex comes twice, whatever became of earlier batches and runs. The job
 * reserves the label of the vertices in which releases before 0.12.0 keep their places. Those can't
 * see a job, and would start the same update afresh.
 */
public final class UpdateJob {
  public static final String PREFIX = "update-";

  private static final Pattern PLAIN_NAME = Pattern.compile("[\\w.-]{1,100}");

  private final Client client;
  private final String name;
  private final String jobName;
  private final String token = Job.newToken();

  UpdateJob(Client client, String name) {
    this.client = client;
    this.name = name;
    jobName = nameOf(name);
  }

  /** The name of the job of the update that a user knows by {@code name}. */
  public static String nameOf(String name) {
    return PREFIX
        + (PLAIN_NAME.matcher(name).matches()
            ? name
            : UUID.nameUUIDFromBytes(name.getBytes(UTF_8)));
  }

  /** Where a run would go on. */
  UpdateBookmark peek() {
    return look().bookmark();
  }

  /**
   * Starts the job, or takes it from an earlier run. It throws if such a run has ended since {@code
   * beganMillis}, when the user could not yet know of its result.
   *
   * @param check throws if this run can't go on from a bookmark
   * @param onStart hears of the commit that starts the update from its first vertex
   */
  void take(long beganMillis, Consumer<UpdateBookmark> check, Consumer<Committed> onStart) {
    long revision = FirstLook.revisionOf(client);
    for (boolean hasSeenRun = false; ; ) {
      Found found = look();
      boolean goesOn = found.job != null || found.vertex != null;
      if (!goesOn && (hasSeenRun || JobRecords.hasEndedSince(client, jobName, beganMillis))) {
        throw overtaken();
      }
      hasSeenRun |= goesOn;
      check.accept(found.bookmark());
      Commit taking = found.taking();
      try {
        Optional<Committed> taken =
            tryTo(taking.withJobSteps(List.of(new JobStep.CheckNotEnded(jobName, revision))));
        if (taken.isPresent()) {
          taken.filter(_ -> !goesOn).ifPresent(onStart);
          return;
        }
      } catch (CompletionException e) {
        throw BulkUpdate.failureOf(e).code() == ErrorCode.GUARD_FAILED ? overtaken() : e;
      }
    }
  }

  private static IllegalArgumentException overtaken() {
    return new IllegalArgumentException(
        "another run of this update has ended since this one began, so this one has changed nothing. Look at what that run printed: if it has done all, running the command again would apply the update a second time");
  }

  /** The vertices may have been loaded afresh, or brought back with their changes. */
  private IllegalArgumentException askWhetherToGoOn(Job job) {
    List<JobStep> goOn =
        List.of(
            new JobStep.Check(jobName, job.token(), job.position()),
            new JobStep.Edit(jobName, null, job.position(), Map.of()));
    return new IllegalArgumentException(
        """
        an earlier run has done a part of this update, and every vertex of the graph has been deleted since. If the vertices that it changed are gone for good, start afresh. For that, first run:
          %s
        If they have been brought back, go on where that run stopped. For that, first run:
          abreast commit '%s'\
        """
            .formatted(
                Job.commandToAbandon(List.of(jobName)),
                new String(RequestJson.encodeCommit(Commit.of().withJobSteps(goOn)), UTF_8)));
  }

  /** Where this run has come. It throws if the run no longer holds the job. */
  UpdateBookmark read() {
    return findIn(JobRecords.readAll(client))
        .filter(job -> job.token().equals(token))
        .map(this::bookmarkIn)
        .orElseThrow(LoadRun::lost);
  }

  /** A commit that applies only while the job is at {@code from}, and moves it one further. */
  Commit move(UpdateBookmark from, UpdateBookmark to, Commit batch) {
    return batch.withJobSteps(
        List.of(
            isAt(from),
            new JobStep.Edit(jobName, null, to.batches(), JobJson.stateOf(to.entries()))));
  }

  /** Ends the job, unless it has moved or another run has it. */
  void end(UpdateBookmark at) {
    JobStep end = at.isFinished() ? FirstLook.markEnd(jobName) : new JobStep.End(jobName);
    var _ = tryTo(Commit.of().withJobSteps(List.of(isAt(at), end)));
  }

  private JobStep isAt(UpdateBookmark at) {
    return new JobStep.Check(jobName, token, at.batches());
  }

  /** It is empty if another run has come first. */
  private Optional<Committed> tryTo(Commit commit) {
    try {
      return Optional.of(client.commit(commit).join());
    } catch (CompletionException e) {
      var failure = BulkUpdate.failureOf(e);
      if (failure.code() != ErrorCode.GUARD_FAILED
          || failure.message().contains(JobStep.CheckNotEnded.PROBLEM)) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private Optional<Job> findIn(List<Job> jobs) {
    return jobs.stream().filter(job -> job.name().equals(jobName)).findAny();
  }

  private UpdateBookmark bookmarkIn(Job job) {
    return UpdateBookmark.of(name, job.position(), JobJson.valuesOf(job));
  }

  /** The vertex comes first, since it may become a job at any time, and never the reverse. */
  private Found look() {
    String query = "MATCH (b:" + UpdateBookmark.LABEL + " {id: $name}) RETURN properties(b)";
    List<List<@Nullable Object>> rows = Loader.rows(client, query, Map.of("name", name));
    return new Found(
        JobRecords.readAll(client), rows.isEmpty() ? null : (Map<?, ?>) rows.getFirst().getFirst());
  }

  /** What earlier runs have left. */
  private final class Found {
    private final List<Job> jobs;
    private final @Nullable Job job;

    /** The properties of the vertex in which an earlier release has left its place. */
    private final @Nullable Map<?, ?> vertex;

    Found(List<Job> jobs, @Nullable Map<?, ?> vertex) {
      this.jobs = jobs;
      this.job = findIn(jobs).orElse(null);
      this.vertex = vertex;
    }

    UpdateBookmark bookmark() {
      if (job != null) {
        UpdateBookmark stored = bookmarkIn(job);
        if (job.wasEmptied() && !stored.place().isEmpty()) {
          throw askWhetherToGoOn(job);
        }
        return stored;
      }
      return vertex == null ? UpdateBookmark.start(name) : UpdateBookmark.of(name, 0, vertex);
    }

    Commit taking() {
      if (job != null) {
        // An earlier run's batches may apply until the token changes, so its place is left alone.
        return Commit.of()
            .withJobSteps(
                List.of(
                    new JobStep.Check(jobName, job.token()),
                    new JobStep.Edit(jobName, token, null, Map.of())));
      }
      List<JobStep> steps =
          new ArrayList<>(List.of(new JobStep.Check(jobName, Job.NO_TOKEN), put()));
      if (vertex == null) {
        return new Commit(List.of(new Guard.Absent(vertexId())), List.of()).withJobSteps(steps);
      }
      // Only a commit that checks such a job may delete the vertex.
      jobs.stream()
          .filter(other -> other.reservedLabels().contains(UpdateBookmark.LABEL))
          .limit(1)
          .forEach(other -> steps.add(new JobStep.Check(other.name(), other.token())));
      Map<String, @Nullable Object> unmoved = new HashMap<>();
      for (String property : List.of("run", "place", "finished")) {
        unmoved.put(property, vertex.get(property));
      }
      return new Commit(
              List.of(new Guard.Exists(vertexId(), unmoved)),
              List.of(new Change.Delete(vertexId())))
          .withJobSteps(steps);
    }

    private VertexId vertexId() {
      return new VertexId(UpdateBookmark.LABEL, name);
    }

    private JobStep put() {
      return new JobStep.Put(
          new Job(
              jobName,
              token,
              0,
              List.of(UpdateBookmark.LABEL),
              false,
              JobJson.wholeStateOf(bookmark().entries()),
              false));
    }
  }
}
