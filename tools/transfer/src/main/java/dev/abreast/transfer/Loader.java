package dev.abreast.transfer;

import static java.util.Objects.requireNonNull;

import dev.abreast.client.Client;
import dev.abreast.cypher.Cypher;
import dev.abreast.cypher.Mentions;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.Limits;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import dev.abreast.model.Rows;
import dev.abreast.protocol.RequestJson;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies batches in order and exactly once, with several in flight.
 *
 * <p>A {@link Bookmark} in the graph, named for the input, counts the batches applied. Each commit
 * is guarded on this run's {@link Claim} and on the count before it, and raises that. So a batch
 * that overtakes another is refused and sent again, and a later run on the same input goes on where
 * an interrupted one stopped.
 */
final class Loader {
  private static final int MAX_IN_FLIGHT = 16;

  /** After a sign of another writer, batches go one at a time for this long. */
  private static final long YIELD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /**
   * @param commit the batch's own, or what is left to do once that has applied
   * @param atRefusal gives the changes that record the refusal of one of the batch's lines. It is
   *     null if the input can't be corrected
   * @param edges gives further guards, if the batch must overwrite no edge
   */
  private record Step(
      long number,
      Batch batch,
      Commit commit,
      @Nullable LongFunction<List<Change>> atRefusal,
      @Nullable EarlierEdges edges) {
    Commit guarded() {
      return edges == null ? commit : new Commit(edges.guardsFor(number, batch), commit.changes());
    }

    Step from(long line) {
      Batch rest = batch.from(line);
      return new Step(number, rest, rest.commit(), atRefusal, edges);
    }
  }

  /**
   * @param isFirstInFlight whether every batch before it had been acknowledged when it was sent
   */
  private record Sent(
      Step step, List<Guard> guards, boolean isFirstInFlight, CompletableFuture<Outcome> outcome) {}

  private record Refusal(long line, Failure failure) {}

  private final Client client;
  private final Http http;
  private final Claim claim;
  private final Progress progress;
  private final Deque<Sent> inFlight = new ArrayDeque<>();
  private long batches;
  private long earlierChanges;
  private long lastRevision = Long.MAX_VALUE;
  private long yieldUntilNanos = System.nanoTime();

  Loader(Client client, Http http, Claim claim, Progress progress) {
    this.client = client;
    this.http = http;
    this.claim = claim;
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
    add(batch, null, null);
  }

  /** If the data refuses a line, {@code atRefusal}'s changes follow the lines before it. */
  void add(
      Batch batch, @Nullable LongFunction<List<Change>> atRefusal, @Nullable EarlierEdges edges) {
    Step whole = new Step(++batches, batch, batch.commit(), atRefusal, edges);
    if (batches <= claim.earlierBatches()) {
      passOver(batch.commit().changes().size());
      return;
    }
    boolean hasBegun = batches == claim.earlierBatches() + 1 && claim.earlierPart() > 0;
    Step step = hasBegun ? whole.from(claim.earlierPart()) : whole;
    passOver(batch.commit().changes().size() - step.commit().changes().size());
    if (batches == 1 && batch.commit().guards().stream().anyMatch(Loader::maySeeClaim)) {
      claim.stepAside();
    }
    if (batch.commit().retryKey() != null) {
      Receipt receipt = Receipt.of(batch.commit());
      sendAlone(step, () -> applyOnce(receipt), Commit.of(receipt.delete()));
      return;
    }
    if (EmptyNames.areIn(step.commit()) && CommitFile.isRepeatable(step.commit())) {
      sendAlone(step, () -> post(EmptyNames.PATH, step.commit()), Commit.of());
      return;
    }
    awaitFewerThan(System.nanoTime() - yieldUntilNanos < 0 ? 1 : MAX_IN_FLIGHT);
    if (isTooLarge(send(step)) && CommitFile.isRepeatable(step.commit())) {
      // A line may fill a request, and leave no room for the bookmark.
      inFlight.removeLast();
      sendAlone(step, () -> post("/v1/commit", step.commit()), Commit.of());
    }
  }

  void awaitAll() {
    awaitFewerThan(1);
  }

  /** Waits for every batch, and returns a revision that holds them all. */
  long finish() {
    awaitAll();
    return claim.finish(batches);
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

  /** Applies a line that has its own key, unless it has applied. Returns its refusal, or null. */
  private @Nullable Failure applyOnce(Receipt receipt) {
    if (batches == claim.earlierBatches() + 1 && receipt.isIn(client)) {
      return null;
    }
    CompletableFuture<Outcome> sent = commit(receipt.signed());
    // Its writer may have sent it too, with no receipt, and a full request has no room for one.
    if (isTooLarge(sent)
        || (sent.join() instanceof Failure first && first.code() == ErrorCode.SEQ_REUSED)) {
      sent = commit(receipt.line());
    }
    return sent.join() instanceof Failure failure
            && !(failure.code() == ErrorCode.OUTCOME_FORGOTTEN && receipt.isIn(client))
        ? failure
        : null;
  }

  /**
   * Sends a commit that has no guard of its own by HTTP, which adds nothing to its size. Returns
   * its refusal, or null.
   */
  private @Nullable Failure post(String path, Commit commit) {
    byte[] guarded =
        RequestJson.encodeCommit(new Commit(List.of(claim.isHeld()), commit.changes()));
    try {
      var _ =
          http.post(
              path,
              guarded.length <= Limits.REQUEST_BYTES ? guarded : RequestJson.encodeCommit(commit));
      return null;
    } catch (AbreastException refused) {
      if (refused.code() == ErrorCode.GUARD_FAILED) {
        throw Claim.lost();
      }
      return refused.failure();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CompletionException(e);
    }
  }

  private CompletableFuture<Outcome> send(Step step) {
    claim.requireNoLongPause();
    Commit commit = claim.chained(step.number(), step.guarded());
    inFlight.add(new Sent(step, commit.guards(), inFlight.isEmpty(), commit(commit)));
    return inFlight.getLast().outcome();
  }

  /** Applies a batch that is safe to repeat, and then counts it in the commit {@code after}. */
  private void sendAlone(Step step, Supplier<@Nullable Failure> sender, Commit after) {
    awaitAll();
    claim.requireNoLongPause();
    Failure failure = sender.get();
    if (failure != null) {
      throw stop(step, applyLinesBefore(step, failure));
    }
    var _ = send(new Step(step.number(), step.batch(), after, null, null));
  }

  /** The client says so at once, and sends nothing. */
  private static boolean isTooLarge(CompletableFuture<Outcome> outcome) {
    return outcome.state() == Future.State.SUCCESS
        && outcome.resultNow() instanceof Failure failure
        && failure.code() == ErrorCode.TOO_LARGE;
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
            Commit line = oldest.step().batch().commit();
            if (line.retryKey() == null || line.changes().stream().noneMatch(Loader::mayEndClaim)) {
              throw Claim.lost();
            }
            claim.putBack(oldest.step().number(), Receipt.of(line));
          }
          sendAllAgain(oldest.step());
        }
        case Failure failure
            when failure.code() == ErrorCode.GUARD_FAILED && oldest.step().edges() != null -> {
          requireNonNull(oldest.step().edges()).onFailed(oldest.guards().get(failure.index()));
          sendAllAgain(oldest.step());
        }
        case Failure failure -> {
          Step step = oldest.step();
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

  private static boolean mayEndClaim(Change change) {
    return change instanceof Change.Cypher
        || (change instanceof Change.Delete(var vertex) && vertex.label().equals(Bookmark.LABEL));
  }

  /** Whether it may take the bookmark for the user's data. Only the cluster knows a name's text. */
  private static boolean maySeeClaim(Guard guard) {
    return guard instanceof Guard.ByQuery byQuery
        && (byQuery.query().name() != null
            || Mentions.in(Cypher.parse(byQuery.query().query())).matchesAnyVertex());
  }

  /**
   * Applies the lines of a refused step up to its first faulty one, and returns that line's
   * refusal. The cluster blames just one fault, so the lines before that one may be refused too.
   */
  private Refusal applyLinesBefore(Step step, Failure ofAll) {
    Batch batch = step.batch();
    int tried = batch.commit().changes().size();
    for (Failure failure = ofAll; ; ) {
      if (saysNothingOf(batch, failure.code())) {
        throw interruption(failure);
      }
      boolean keepsPart = step.atRefusal() != null || failure.code() == ErrorCode.TOO_LARGE;
      long line = batch.lineOf(keepsPart ? Math.min(failure.index(), tried - 1) : 0);
      List<Change> before = batch.before(line);
      if (before.isEmpty()
          || !(commit(claim.chainedPart(step.number(), before, line)).join()
              instanceof Failure next)) {
        progress.add(before.size());
        return new Refusal(line, failure);
      }
      if (next.code() == ErrorCode.GUARD_FAILED) {
        throw Claim.lost();
      }
      failure = next;
      tried = before.size();
    }
  }

  /** The oldest was refused, so the others in flight are refused too. */
  private void sendAllAgain(Step oldest) {
    inFlight.forEach(sent -> sent.outcome().join());
    List<Step> later = inFlight.stream().skip(1).map(Sent::step).toList();
    inFlight.clear();
    for (Step step : Stream.concat(Stream.of(oldest), later.stream()).toList()) {
      var _ = send(step);
    }
  }

  private static boolean saysNothingOf(Batch batch, ErrorCode code) {
    boolean wasOvertaken =
        code == ErrorCode.EXPIRED
            && batch.commit().deadlineMillis() == Commit.NO_DEADLINE
            && batch.commit().retryKey() == null;
    return wasOvertaken
        || code.isTransient()
        || code == ErrorCode.UNAUTHORIZED
        || code == ErrorCode.FORBIDDEN;
  }

  /** Leaves the graph in a state that the message can describe, and returns that message. */
  private AbreastException stop(Step step, Refusal refusal) {
    Batch batch = step.batch();
    Failure failure = refusal.failure();
    ErrorCode code = failure.code();
    if (step.atRefusal() == null) {
      return new AbreastException(
          code,
          "%s. The cluster holds only a part of %s; once it can take the rest, run the same command again to go on"
              .formatted(failure.message(), batch.origin().apply(batch.lineOf(0))));
    }
    long line = refusal.line();
    claim.stopAt(step.number(), step.atRefusal().apply(line));
    return new AbreastException(
        code,
        "%s: %s. %s".formatted(batch.origin().apply(line), failure.message(), advice(batch, code)));
  }

  private static String advice(Batch batch, ErrorCode code) {
    if (code == ErrorCode.OUTCOME_FORGOTTEN) {
      return "All before that line is loaded, and nothing after it. The line itself may have applied earlier: if the graph shows that it has, make the line empty, and else give it a new seq. Then run the command again";
    }
    return "All before that line is loaded, and nothing from it on; correct it%s and run the command again"
        .formatted(batch.commit().retryKey() == null ? "" : ", give it a new seq,");
  }
}
