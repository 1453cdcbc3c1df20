package dev.abreast.transfer;

import dev.abreast.client.Client;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Job;
import dev.abreast.model.JobStep;
import dev.abreast.model.Outcome;
import dev.abreast.protocol.JobJson;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One run's hold on a {@link LoadRecord}.
 *
 * <p>The run gives the job a new token, in a commit that loads nothing, and checks that in every
 * later commit. So what an earlier run still has in flight can never apply. At the end it marks the
 * job finished, tells its user, and only then ends it. So a run whose end nobody saw is never taken
 * for one that never began.
 */
final class LoadRun {
  private final Client client;

  /** As the earlier runs have left it, with this run's token. */
  private LoadRecord held;

  private LoadRun(Client client, LoadRecord held) {
    this.client = client;
    this.held = held;
  }

  /**
   * @param earlier the record of the same name, on which the caller has decided to load
   * @param goesOn whether to keep that one's count
   * @param besides steps that must apply together with the start
   */
  static LoadRun start(
      Client client,
      LoadRecord wanted,
      Optional<LoadRecord> earlier,
      boolean goesOn,
      List<JobStep> besides) {
    String token = wanted.job().token();
    List<JobStep> steps = new ArrayList<>(besides);
    steps.add(
        earlier.map(LoadRecord::isHeld).orElse(new JobStep.Check(wanted.name(), Job.NO_TOKEN)));
    steps.add(goesOn ? new JobStep.Edit(wanted.name(), token, null, Map.of()) : wanted.put());
    LoadRun run = new LoadRun(client, wanted);
    var _ = run.commit(steps);
    if (goesOn) {
      // An earlier run's batches may have applied until the token changed.
      run.resume(wanted.findIn(LoadRecord.readAll(client)).orElseThrow(LoadRun::lost));
    }
    return run;
  }

  /**
   * Takes the place, the edges' tag and the exact followers from the earlier runs, and all else
   * from this one.
   */
  private void resume(LoadRecord found) {
    Map<String, @Nullable Object> kept = JobJson.valuesOf(found.job());
    kept.keySet()
        .retainAll(
            List.of(
                LoadRecord.PART,
                LoadRecord.FINISHED,
                LoadRecord.RECEIPTS,
                LoadRecord.EDGE_TAG,
                LoadRecord.EXACT_FOLLOWERS));
    held =
        held.with(kept)
            .at(held.job().token(), found.batches())
            .closingGraph(held.job().closesGraph() && !found.isFinished());
    var _ = commit(List.of(held.isUnmoved(), held.put()));
  }

  static AbreastException lost() {
    return new AbreastException(
        ErrorCode.GUARD_FAILED, "another run has taken this one's place, or its job was abandoned");
  }

  static IllegalArgumentException overtaken() {
    return new IllegalArgumentException(
        "another run of this import has ended since this one began, or too many others have for the cluster to tell, so this one has loaded nothing. Look at what that run printed: if it has loaded all, running the command again would load it a second time");
  }

  LoadRecord record() {
    return held;
  }

  /** Makes a commit the batch with this number, which applies only in its turn. */
  List<JobStep> count(long number) {
    return List.of(isAt(number - 1), moveTo(number, null, null));
  }

  /** Counts a batch that has applied, whether or not its own commit has counted it. */
  void countApplied(long number) {
    var _ = commit(List.of(held.isHeld(), moveTo(number, null, null)));
  }

  /**
   * Applies the start of a batch, up to a line. The position stays, so it takes a new token for a
   * check of the record to notice.
   */
  Outcome applyPart(long number, long line, Function<List<JobStep>, Outcome> send) {
    String token = Job.newToken();
    Outcome outcome = send.apply(List.of(isAt(number - 1), moveTo(number - 1, token, line)));
    if (outcome instanceof Committed) {
      held = held.at(token, held.batches());
    }
    return outcome;
  }

  private JobStep isAt(long batches) {
    return new JobStep.Check(held.name(), held.job().token(), batches);
  }

  private JobStep moveTo(long batches, @Nullable String token, @Nullable Long part) {
    return new JobStep.Edit(
        held.name(),
        token,
        batches,
        JobJson.stateOf(Collections.singletonMap(LoadRecord.PART, part)));
  }

  /** Opens the graph, and returns a revision that holds every batch. */
  long finish(long batches) {
    Map<String, @Nullable Object> entries = new HashMap<>(Map.of(LoadRecord.FINISHED, true));
    entries.put(LoadRecord.PART, null);
    held = held.with(entries).at(held.job().token(), batches).closingGraph(false);
    return commit(List.of(held.isUnmoved(), held.put())).revision();
  }

  /** Ends the job, and then applies further steps. */
  void end(List<JobStep> besides) {
    var _ = commit(Stream.concat(Stream.of(held.isHeld(), held.end()), besides.stream()).toList());
  }

  /** The same once the user has been told that all is loaded, when a failure is only a note. */
  void release(List<JobStep> besides, Consumer<String> report) {
    try {
      end(besides);
    } catch (AbreastException e) {
      List<String> names =
          Stream.concat(Stream.of(held.name()), besides.stream().map(JobStep::name))
              .distinct()
              .toList();
      report.accept(
          "All is loaded, but its job may be left (%s). If 'abreast jobs' lists %s, abandon that"
              .formatted(e.code().wireName(), String.join(" or ", names)));
    }
  }

  private Committed commit(List<JobStep> steps) {
    try {
      return client.commit(Commit.of().withJobSteps(steps)).join();
    } catch (CompletionException e) {
      Failure failure = AbreastException.find(e).orElseThrow(() -> e);
      if (!JobStep.isRefusal(failure)) {
        throw Loader.interruption(failure);
      }
      throw failure.message().contains(JobStep.CheckNotEnded.PROBLEM) ? overtaken() : lost();
    }
  }
}
