package dev.abreast.transfer;

import dev.abreast.client.Client;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.JobStep;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import dev.abreast.model.Rows;
import dev.abreast.protocol.RequestJson;
import dev.abreast.protocol.Response;
import dev.abreast.protocol.ResponseJson;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Applies batches in order and exactly once, with several in flight.
 *
 * <p>A job, named for the input, counts the batches applied. Each commit checks this {@link
 * LoadRun}'s token and the count before it, and raises that. So a batch that overtakes another is
 * refused and sent again, and a later run on the same input goes on where an interrupted one
 * stopped.
 */
final class Loader {
  private static final int MAX_IN_FLIGHT = 16;

  /** After a sign of another writer, batches go one at a time for this long. */
  private static final long YIELD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** What an import does once all before a refused line has been loaded. */
  interface OnRefusal {
    /** Records the refusal, and returns what follows "run the command again" in the advice. */
    String stopAt(long line);
  }

  /**
   * @param absences by line, the guards on edges that the batch must not overwrite
   * @param onRefusal null if the input can't be corrected
   */
  private record Step(
      long number, Batch batch, SortedMap<Long, Guard> absences, @Nullable OnRefusal onRefusal) {
    Commit commit() {
      return absences.isEmpty()
          ? batch.commit()
          : new Commit(List.copyOf(absences.values()), batch.commit().changes());
    }

    Commit before(long line) {
      return new Commit(List.copyOf(absences.headMap(line).values()), batch.before(line));
    }

    Step from(long line) {
      return new Step(number, batch.from(line), absences.tailMap(line), onRefusal);
    }
  }

  /**
   * @param isFirstInFlight whether every batch before it had been acknowledged when it was sent
   */
  private record Sent(Step step, boolean isFirstInFlight, CompletableFuture<Outcome> outcome) {}

  private record Refusal(long line, Failure failure) {}

  private final Client client;
  private final Http http;
  private final LoadRun run;
  private final LoadRecord earlier;
  private final Progress progress;
  private final Deque<Sent> inFlight = new ArrayDeque<>();
  private long batches;
  private long earlierChanges;
  private long lastRevision = Long.MAX_VALUE;
  private long yieldUntilNanos = System.nanoTime();

  Loader(Client client, Http http, LoadRun run, Progress progress) {
    this.client = client;
    this.http = http;
    this.run = run;
    this.progress = progress;
    earlier = run.record();
  }

  static List<List<@Nullable Object>> rows(
      Client client, String query, Map<String, @Nullable Object> params) {
    return switch (client.query(Map.of("q", new Member(query, params))).join().members().get("q")) {
      case Rows rows -> rows.rows();
      case Failure failure -> throw new AbreastException(failure);
      case null -> List.of();
    };
  }

  /** A label or a type, as a query spells it. */
  static String quoted(String name) {
    return '`' + name.replace("`", "``") + '`';
  }

  /** The first value of a query's first row, if it has a row. */
  static @Nullable Object firstValue(
      Client client, String query, Map<String, @Nullable Object> params) {
    List<List<@Nullable Object>> rows = rows(client, query, params);
    return rows.isEmpty() ? null : rows.getFirst().getFirst();
  }

  /** For input that can't be corrected. After a refusal, a later run tries the same batch again. */
  void add(Batch batch) {
    add(batch, Collections.emptySortedMap(), null);
  }

  /** {@code absences} are as {@link KeylessEdges#guardsFor} gives them. */
  void add(Batch batch, SortedMap<Long, Guard> absences, @Nullable OnRefusal onRefusal) {
    Step whole = new Step(++batches, batch, absences, onRefusal);
    if (batches <= earlier.batches()) {
      passOver(batch.commit().changes().size());
      return;
    }
    boolean isFirst = batches == earlier.batches() + 1;
    Step step = isFirst && earlier.part() > 0 ? whole.from(earlier.part()) : whole;
    passOver(batch.commit().changes().size() - step.batch().commit().changes().size());
    if (batch.commit().retryKey() == null) {
      awaitFewerThan(System.nanoTime() - yieldUntilNanos < 0 ? 1 : MAX_IN_FLIGHT);
      send(step);
      return;
    }
    awaitAll();
    if (isFirst && earlier.receipts().contains(LegacyImports.receiptOf(batch.commit()))) {
      passOver(batch.commit().changes().size());
    } else {
      send(step);
      awaitAll();
    }
    // If its writer has sent it too, it got that commit's outcome, and its steps did not apply.
    run.countApplied(batches);
  }

  void awaitAll() {
    awaitFewerThan(1);
  }

  /** Waits for every batch, and returns a revision that holds them all. */
  long finish() {
    awaitAll();
    return run.finish(batches);
  }

  /** How many of the changes given were passed over, as an earlier run has applied them. */
  long earlierChanges() {
    return earlierChanges;
  }

  /** Adds to a failure that says nothing about the input how to go on. */
  static AbreastException interruption(Failure failure) {
    return new AbreastException(
        failure.code(),
        failure.message() + ". Run the same command again to go on where this stopped");
  }

  private void passOver(int changes) {
    earlierChanges += changes;
    progress.add(changes);
  }

  private void send(Step step) {
    inFlight.add(
        new Sent(step, inFlight.isEmpty(), commit(step.commit(), run.count(step.number()))));
  }

  private CompletableFuture<Outcome> commit(Commit commit, List<JobStep> steps) {
    if (EmptyNames.areIn(commit)) {
      return post(EmptyNames.PATH, commit, steps);
    }
    try {
      return client
          .commit(commit.withJobSteps(steps))
          .handle((done, problem) ->
              problem == null
                  ? done
                  : AbreastException.find(problem)
                      .orElseThrow(() -> new CompletionException(problem)));
    } catch (AbreastException _) {
      // A line may fill a request, and leave no room for the steps.
      return post("/v1/commit", commit, steps);
    }
  }

  /** Sends a commit by HTTP, which adds nothing to its size, behind all that are in flight. */
  private CompletableFuture<Outcome> post(String path, Commit commit, List<JobStep> steps) {
    inFlight.forEach(sent -> sent.outcome().join());
    try {
      var done =
          (Response.Committed)
              ResponseJson.decodeBody(http.post(path, RequestJson.encodeCommit(commit), steps));
      return CompletableFuture.completedFuture(new Committed(done.revision(), done.timeMillis()));
    } catch (AbreastException refused) {
      return CompletableFuture.completedFuture(refused.failure());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CompletionException(e);
    }
  }

  private void awaitFewerThan(int count) {
    while (inFlight.size() >= count) {
      Sent oldest = inFlight.getFirst();
      Step step = oldest.step();
      switch (oldest.outcome().join()) {
        case Committed done -> {
          inFlight.removeFirst();
          progress.add(step.batch().commit().changes().size());
          if (done.revision() - 1 > lastRevision) {
            yieldUntilNanos = System.nanoTime() + YIELD_NANOS;
          }
          lastRevision = done.revision();
        }
        case Failure failure when JobStep.isRefusal(failure) && !oldest.isFirstInFlight() ->
            sendAllAgain(step);
        case Failure failure -> {
          Refusal refusal = applyLinesBefore(step, failure);
          if (refusal.failure().code() == ErrorCode.TOO_LARGE
              && !step.batch().before(refusal.line()).isEmpty()) {
            // Lines share the limits of their commit, so one is too large only if it comes first.
            sendAllAgain(step.from(refusal.line()));
          } else {
            throw stop(step, refusal);
          }
        }
      }
    }
  }

  /**
   * Applies the lines of a refused step up to its first faulty one, and returns that line's
   * refusal. The cluster blames just one fault, so the lines before that one may be refused too.
   */
  private Refusal applyLinesBefore(Step step, Failure ofAll) {
    Batch batch = step.batch();
    int tried = batch.commit().changes().size();
    for (Failure failure = ofAll; ; ) {
      requireFaultOfLines(step, failure);
      boolean keepsPart = step.onRefusal() != null || failure.code() == ErrorCode.TOO_LARGE;
      long line = batch.lineOf(keepsPart ? Math.min(failure.index(), tried - 1) : 0);
      Commit before = step.before(line);
      if (before.changes().isEmpty()
          || !(run.applyPart(step.number(), line, steps -> commit(before, steps).join())
              instanceof Failure next)) {
        progress.add(before.changes().size());
        return new Refusal(line, failure);
      }
      failure = next;
      tried = before.changes().size();
    }
  }

  /** Throws unless correcting a line could mend the failure. The job then stays where it is. */
  private static void requireFaultOfLines(Step step, Failure failure) {
    Commit commit = step.batch().commit();
    ErrorCode code = failure.code();
    if (JobStep.isRefusal(failure)) {
      throw LoadRun.lost();
    }
    if (code == ErrorCode.GUARD_FAILED && !step.absences().isEmpty()) {
      long line = List.copyOf(step.absences().keySet()).get(failure.index());
      throw KeylessEdges.met(step.batch().origin().apply(line), true);
    }
    boolean wasOvertaken =
        code == ErrorCode.EXPIRED
            && commit.deadlineMillis() == Commit.NO_DEADLINE
            && commit.retryKey() == null;
    boolean isInDoubt = code == ErrorCode.OUTCOME_FORGOTTEN && commit.retryKey() == null;
    if (wasOvertaken
        || isInDoubt
        || code.isTransient()
        || code == ErrorCode.UNAUTHORIZED
        || code == ErrorCode.FORBIDDEN) {
      throw interruption(failure);
    }
  }

  /** The oldest was refused, so the others in flight are refused too. */
  private void sendAllAgain(Step oldest) {
    inFlight.forEach(sent -> sent.outcome().join());
    List<Step> later = inFlight.stream().skip(1).map(Sent::step).toList();
    inFlight.clear();
    send(oldest);
    later.forEach(this::send);
  }

  /** Leaves the graph in a state that the message can describe, and returns that message. */
  private AbreastException stop(Step step, Refusal refusal) {
    Batch batch = step.batch();
    Failure failure = refusal.failure();
    ErrorCode code = failure.code();
    if (step.onRefusal() == null) {
      return new AbreastException(
          code,
          "%s. The cluster holds only a part of %s; once it can take the rest, run the same command again to go on"
              .formatted(failure.message(), batch.origin().apply(batch.lineOf(0))));
    }
    String proviso = step.onRefusal().stopAt(refusal.line());
    return new AbreastException(
        code,
        "%s: %s. %s%s"
            .formatted(
                batch.origin().apply(refusal.line()),
                failure.message(),
                advice(batch, code),
                proviso));
  }

  private static String advice(Batch batch, ErrorCode code) {
    if (code == ErrorCode.OUTCOME_FORGOTTEN) {
      return "All before that line is loaded, and nothing after it. The line itself may have applied earlier: if the graph shows that it has, make the line empty, and else give it a new seq. Then run the command again";
    }
    return "All before that line is loaded, and nothing from it on; %s%s and run the command again"
        .formatted(
            code == ErrorCode.GRAPH_FULL ? "make room for it" : "correct it",
            batch.commit().retryKey() == null ? "" : ", give it a new seq,");
  }
}
