package dev.abreast.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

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
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Applies batches in order and exactly once, with several in flight.
 *
 * <p>A <b>bookmark</b> in the graph, named for the input, counts the batches applied. Each commit
 * is guarded on the count before it, and raises it. So a batch that overtakes another is refused
 * and sent again, and a later run on the same input goes on where an interrupted one stopped. The
 * bookmark is deleted at the end.
 */
final class Loader {
  static final String BOOKMARK_LABEL = "_Import";

  private static final int MAX_IN_FLIGHT = 16;

  /** After a sign of another writer, batches go one at a time for this long. */
  private static final long YIELD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /**
   * @param isFirstInFlight whether every batch before it had been acknowledged when it was sent
   */
  private record Sent(
      long number, Batch batch, boolean isFirstInFlight, CompletableFuture<Outcome> outcome) {}

  private final Client client;
  private final VertexId bookmark;
  private final Progress progress;
  private final Deque<Sent> inFlight = new ArrayDeque<>();
  private final long batchesOfEarlierRun;
  private long batches;
  private long lastRevision = Long.MAX_VALUE;
  private long yieldUntilNanos = System.nanoTime();

  /** {@code input} stands for the content of the files, and for all that decides their batches. */
  Loader(Client client, String input, Progress progress) {
    this.client = client;
    this.progress = progress;
    String layout = Batch.MAX_CHANGES + "/" + Batch.MAX_CHARS;
    bookmark =
        new VertexId(
            BOOKMARK_LABEL, UUID.nameUUIDFromBytes((layout + input).getBytes(UTF_8)).toString());
    String query = "MATCH (b:`%s` {id: $id}) RETURN b.batches".formatted(BOOKMARK_LABEL);
    batchesOfEarlierRun =
        firstValue(client, query, Map.of("id", bookmark.id())) instanceof Long done ? done : 0;
  }

  /** The first value of a query's first row, if it has a row. */
  static @Nullable Object firstValue(
      Client client, String query, Map<String, @Nullable Object> params) {
    return switch (client.query(Map.of("q", new Member(query, params))).join().members().get("q")) {
      case Rows rows -> rows.rows().isEmpty() ? null : rows.rows().getFirst().getFirst();
      case Failure failure -> throw new AbreastException(failure);
      case null -> null;
    };
  }

  boolean isResuming() {
    return batchesOfEarlierRun > 0;
  }

  void add(Batch batch) {
    if (++batches <= batchesOfEarlierRun) {
      progress.add(batch.commit().changes().size());
      return;
    }
    if (batch.commit().retryKey() == null) {
      awaitFewerThan(System.nanoTime() - yieldUntilNanos < 0 ? 1 : MAX_IN_FLIGHT);
      send(batches, batch);
      return;
    }
    // Its own key makes it safe to repeat, but only if its body stays as it is.
    awaitFewerThan(1);
    if (commit(batch.commit()).join() instanceof Failure failure) {
      throw stop(batch, failure);
    }
    progress.add(batch.commit().changes().size());
    send(batches, new Batch(Commit.of(), batch.lines(), batch.origin()));
  }

  /** Waits for every batch, and returns a revision that holds them all. */
  long finish() {
    awaitFewerThan(1);
    return client.commit(Commit.of(new Change.Delete(bookmark))).join().revision();
  }

  private void send(long number, Batch batch) {
    inFlight.add(
        new Sent(number, batch, inFlight.isEmpty(), commit(chained(number, batch.commit()))));
  }

  private Commit chained(long number, Commit commit) {
    List<Guard> guards = new ArrayList<>();
    guards.add(
        number == 1
            ? new Guard.Absent(bookmark)
            : new Guard.Exists(bookmark, Map.of("batches", number - 1)));
    guards.addAll(commit.guards());
    List<Change> changes = new ArrayList<>(commit.changes().size() + 1);
    changes.addAll(commit.changes());
    changes.add(new Change.Put(bookmark, Update.setting(Map.of("batches", number))));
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
          progress.add(oldest.batch().commit().changes().size());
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
        case Failure failure -> throw stop(oldest.batch(), failure);
      }
    }
  }

  /** The oldest came too early, so the others in flight are refused too. */
  private void sendAllAgain() {
    List<Sent> refused = List.copyOf(inFlight);
    refused.forEach(sent -> sent.outcome().join());
    inFlight.clear();
    refused.forEach(sent -> send(sent.number(), sent.batch()));
  }

  /** Leaves the graph in a state that the message can describe, and returns that message. */
  private AbreastException stop(Batch batch, Failure failure) {
    ErrorCode code = failure.code();
    if (code.isTransient() || code == ErrorCode.UNAUTHORIZED || code == ErrorCode.FORBIDDEN) {
      return new AbreastException(
          code, failure.message() + ". Run the same command again to go on where this stopped");
    }
    long line = batch.lineOf(code == ErrorCode.GUARD_FAILED ? 0 : failure.index());
    List<Change> before = batch.commit().changes().subList(0, batch.lines().indexOf(line));
    List<Change> last = new ArrayList<>(before);
    last.add(new Change.Delete(bookmark));
    client.commit(new Commit(List.of(), last)).join();
    return new AbreastException(
        code,
        "%s: %s. All before that line is loaded, and nothing from it on"
            .formatted(batch.origin().apply(line), failure.message()));
  }
}
