package dev.abreast.transfer;

import dev.abreast.client.Client;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import dev.abreast.model.Rows;
import dev.abreast.protocol.RequestJson;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Applies batches in order and exactly once, with several in flight.
 *
 * <p>A {@link Bookmark} in the graph, named for the input, counts the batches applied. Each commit
 * is guarded on the count before it, and raises it. So a batch that overtakes another is refused
 * and sent again, and a later run on the same input goes on where an interrupted one stopped. The
 * bookmark is deleted at the end.
 */
final class Loader {
  private static final int MAX_IN_FLIGHT = 16;

  /** After a sign of another writer, batches go one at a time for this long. */
  private static final long YIELD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /**
   * @param atRefusal gives the changes that record the refusal of one of the batch's lines. It is
   *     null if the input can't be corrected
   */
  private record Step(long number, Batch batch, @Nullable LongFunction<List<Change>> atRefusal) {}

  /**
   * @param isFirstInFlight whether every batch before it had been acknowledged when it was sent
   */
  private record Sent(Step step, boolean isFirstInFlight, CompletableFuture<Outcome> outcome) {}

  private final Client client;
  private final Http http;
  private final Bookmark bookmark;
  private final Progress progress;
  private final Deque<Sent> inFlight = new ArrayDeque<>();
  private long batches;
  private long lastRevision = Long.MAX_VALUE;
  private long yieldUntilNanos = System.nanoTime();

  Loader(Client client, Http http, Bookmark bookmark, Progress progress) {
    this.client = client;
    this.http = http;
    this.bookmark = bookmark;
    this.progress = progress;
  }

  static List<List<@Nullable Object>> rows(
      Client client, String query, Map<String, @Nullable Object> params) {
    return switch (client.query(Map.of("q", new Member(query, params))).join().members().get("q")) {
      case Rows rows -> rows.rows();
      case Failure failure -> throw new AbreastException(failure);
      case null -> List.of();
    };
  }

  /** The first value of a query's first row, if it has a row. */
  static @Nullable Object firstValue(
      Client client, String query, Map<String, @Nullable Object> params) {
    List<List<@Nullable Object>> rows = rows(client, query, params);
    return rows.isEmpty() ? null : rows.getFirst().getFirst();
  }

  /** For input that can't be corrected. After a refusal, a later run tries the same batch again. */
  void add(Batch batch) {
    add(batch, null);
  }

  /** If the data refuses a line, {@code atRefusal}'s changes commit with the lines before it. */
  void add(Batch batch, @Nullable LongFunction<List<Change>> atRefusal) {
    Step step = new Step(++batches, batch, atRefusal);
    if (batches <= bookmark.batches()) {
      progress.add(batch.commit().changes().size());
      return;
    }
    if (batch.commit().retryKey() != null) {
      // Its own key makes it safe to repeat, but only if its body stays as it is.
      sendAlone(step, commit -> commit(commit).join());
      return;
    }
    awaitFewerThan(System.nanoTime() - yieldUntilNanos < 0 ? 1 : MAX_IN_FLIGHT);
    if (isTooLarge(send(step)) && CommitFile.isRepeatable(batch.commit())) {
      // A line may fill a request, and leave no room for the bookmark.
      inFlight.removeLast();
      sendAlone(step, this::post);
    }
  }

  /** Waits for every batch, and returns a revision that holds them all and {@code last}. */
  long finish(List<Change> last) {
    awaitFewerThan(1);
    return client.commit(closing(List.of(), last)).join().revision();
  }

  /** Only HTTP adds nothing to a commit. Returns its refusal, or null. */
  private @Nullable Failure post(Commit commit) {
    try {
      var _ = http.post("/v1/commit", RequestJson.encodeCommit(commit));
      return null;
    } catch (AbreastException refused) {
      return refused.failure();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CompletionException(e);
    }
  }

  private Commit closing(List<Guard> guards, List<Change> changes) {
    List<Change> all = new ArrayList<>(changes);
    all.add(bookmark.delete());
    return new Commit(guards, all);
  }

  private CompletableFuture<Outcome> send(Step step) {
    Commit commit = chained(step.number(), step.batch().commit());
    inFlight.add(new Sent(step, inFlight.isEmpty(), commit(commit)));
    return inFlight.getLast().outcome();
  }

  /** Applies a batch that is safe to repeat just as it is, and then counts it. */
  private void sendAlone(Step step, Function<Commit, @Nullable Outcome> sender) {
    Batch batch = step.batch();
    awaitFewerThan(1);
    if (sender.apply(batch.commit()) instanceof Failure failure) {
      throw stop(step, failure);
    }
    progress.add(batch.commit().changes().size());
    Batch empty = new Batch(Commit.of(), batch.lines(), batch.origin());
    var _ = send(new Step(step.number(), empty, step.atRefusal()));
  }

  /** The client says so at once, and sends nothing. */
  private static boolean isTooLarge(CompletableFuture<Outcome> outcome) {
    return outcome.state() == Future.State.SUCCESS
        && outcome.resultNow() instanceof Failure failure
        && failure.code() == ErrorCode.TOO_LARGE;
  }

  private Guard isTurnOf(long number) {
    return number == 1
        ? new Guard.Absent(bookmark.vertex())
        : new Guard.Exists(bookmark.vertex(), Map.of("batches", number - 1));
  }

  private Commit chained(long number, Commit commit) {
    List<Guard> guards = new ArrayList<>();
    guards.add(isTurnOf(number));
    guards.addAll(commit.guards());
    List<Change> changes = new ArrayList<>(commit.changes().size() + 1);
    changes.addAll(commit.changes());
    changes.add(bookmark.put(number));
    return new Commit(guards, changes, null, commit.deadlineMillis());
  }

  private CompletableFuture<Outcome> commit(Commit commit) {
    try {
      return client
          .commit(commit)
          .handle((done, problem) ->
              problem == null
                  ? done
                  : AbreastException.find(problem)
                      .orElseThrow(() -> new CompletionException(problem)));
    } catch (AbreastException tooLarge) {
      return CompletableFuture.completedFuture(tooLarge.failure());
    }
  }

  private void awaitFewerThan(int count) {
    while (inFlight.size() >= count) {
      Sent oldest = inFlight.getFirst();
      switch (oldest.outcome().join()) {
        case Committed done -> {
          inFlight.removeFirst();
          progress.add(oldest.step().batch().commit().changes().size());
          if (done.revision() - 1 > lastRevision) {
            yieldUntilNanos = System.nanoTime() + YIELD_NANOS;
          }
          lastRevision = done.revision();
        }
        case Failure failure
            when failure.code() == ErrorCode.GUARD_FAILED && failure.index() == 0 -> {
          if (oldest.isFirstInFlight()) {
            throw new AbreastException(
                ErrorCode.GUARD_FAILED, "another import of the same input is under way");
          }
          sendAllAgain();
        }
        case Failure failure -> throw stop(oldest.step(), failure);
      }
    }
  }

  /** The oldest came too early, so the others in flight are refused too. */
  private void sendAllAgain() {
    List<Sent> refused = List.copyOf(inFlight);
    refused.forEach(sent -> sent.outcome().join());
    inFlight.clear();
    for (Sent sent : refused) {
      var _ = send(sent.step());
    }
  }

  /** Leaves the graph in a state that the message can describe, and returns that message. */
  private AbreastException stop(Step step, Failure failure) {
    Batch batch = step.batch();
    ErrorCode code = failure.code();
    if (code.isTransient() || code == ErrorCode.UNAUTHORIZED || code == ErrorCode.FORBIDDEN) {
      return new AbreastException(
          code, failure.message() + ". Run the same command again to go on where this stopped");
    }
    if (step.atRefusal() == null) {
      return new AbreastException(
          code,
          "%s. The cluster holds only a part of %s; once it can take the rest, run the same command again to go on"
              .formatted(failure.message(), batch.origin().apply(0)));
    }
    long line = batch.lineOf(code == ErrorCode.GUARD_FAILED ? 0 : failure.index());
    List<Change> before = batch.commit().changes().subList(0, batch.lines().indexOf(line));
    List<Change> last = new ArrayList<>(before);
    last.addAll(step.atRefusal().apply(line));
    client.commit(closing(List.of(isTurnOf(step.number())), last)).join();
    return new AbreastException(
        code,
        "%s: %s. All before that line is loaded, and nothing from it on; correct it and run the command again"
            .formatted(batch.origin().apply(line), failure.message()));
  }
}
