package dev.abreast.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.model.AbreastException;
import dev.abreast.model.Commit;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.RetryKey;
import dev.abreast.protocol.ProtocolViolation;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.Response;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A request with one answer, sent again until that comes or the time is up. */
final class Call<T extends Response> extends Operation {
  /** Longer than an election, during which no other node could do better. */
  private static final long MOVE_AFTER_MILLIS = 1500;

  /** For each further node, once the trouble has outlasted an election. */
  private static final long LATER_MOVE_AFTER_MILLIS = 300;

  final CompletableFuture<T> answer = new CompletableFuture<>();

  private final byte[] request;
  private final Class<T> answerType;
  private final boolean takesDeadline;
  private @Nullable RetryKey retryKey;
  private @Nullable OpenCommit turn;
  private Environment.Timer timeout = Environment.Timer.NONE;
  private @Nullable Long firstSentHereMillis;
  private @Nullable Failure lastRefusal;
  private long moveAfterMillis = MOVE_AFTER_MILLIS;
  private boolean inFlight;

  private Doubt doubt = new Doubt(false);

  /** Whether one of this call's own attempts may have applied. */
  private boolean leftDoubt;

  /** Whether an attempt got a deadline from the client, whose end says nothing of earlier ones. */
  private boolean wasGivenDeadline;

  private boolean wasWithheld;
  private boolean wasRefusedForGood;
  private boolean isSettled;

  Call(Session session, Request request, Class<T> answerType) {
    super(session, !(request instanceof Request.Commit));
    id = request.id();
    this.request = Client.encode(request);
    this.answerType = answerType;
    retryKey = request instanceof Request.Commit commit ? commit.commit().retryKey() : null;
    takesDeadline =
        request instanceof Request.Commit commit
            && commit.commit().deadlineMillis() == Commit.NO_DEADLINE;
  }

  /** A commit that has no retry key gets the next of {@code writer}, and applies in its turn. */
  void begin(OpenCommit.Writer writer) {
    if (answerType == Response.Committed.class && retryKey == null) {
      turn = new OpenCommit(writer, this);
      retryKey = turn.key;
    } else if (retryKey != null) {
      doubt = session.doubts.join(retryKey);
    }
    timeout = session.environment.schedule(session.timeoutMillis, this::timeOut);
    session.add(this);
  }

  @Override
  void start() {
    // A writer that the client has drawn is the same in every scope.
    Doubt.Occasion now = session.link.occasion(turn == null, session.revisionMillis);
    String obstacle = retryKey == null ? null : doubt.obstacle(now, takesDeadline);
    if (obstacle != null) {
      withhold(new Failure(ErrorCode.OUTCOME_FORGOTTEN, obstacle));
    }
    if (wasWithheld || (turn != null && !turn.take())) {
      return;
    }
    long deadlineMillis = takesDeadline ? doubt.deadlineMillis(now) : Commit.NO_DEADLINE;
    doubt.onAttemptBegan(now);
    if (firstSentHereMillis == null) {
      firstSentHereMillis = session.environment.monotonicMillis();
    }
    inFlight = true;
    boolean withFollows = session.link.hasFeature("follows");
    byte[] attempt = turn == null ? request : with(request, turn.fields(withFollows));
    if (deadlineMillis != Commit.NO_DEADLINE) {
      wasGivenDeadline = true;
      attempt = with(attempt, "\"deadline\":" + deadlineMillis);
    }
    session.attempt(this, id, attempt);
  }

  /** Fails in a task of its own, since each failure starts the next commit of the line. */
  private void withhold(Failure failure) {
    wasWithheld = true;
    timeout.cancel();
    timeout = session.environment.schedule(0, () -> session.fail(this, failure));
  }

  private void endAttempt(boolean mayHaveApplied) {
    if (inFlight) {
      inFlight = false;
      leftDoubt |= mayHaveApplied;
      doubt.onAttemptEnded(mayHaveApplied);
    }
  }

  /** The request, with these fields at its end. */
  private static byte[] with(byte[] request, String fields) {
    byte[] end = ("," + fields + "}").getBytes(UTF_8);
    int kept = request.length - 1;
    return ByteBuffer.allocate(kept + end.length).put(request, 0, kept).put(end).array();
  }

  @Override
  @Nullable Operation next() {
    return turn == null ? null : turn.next();
  }

  private void finish() {
    timeout.cancel();
    if (turn != null) {
      Operation held = turn.leave();
      session.start(turn.next());
      session.start(held);
    } else if (retryKey != null) {
      session.doubts.leave(retryKey, doubt, isSettled);
    }
  }

  private void noteAnswer(boolean hasApplied) {
    endAttempt(hasApplied);
    if (turn != null) {
      turn.onAnswered();
    }
  }

  @Override
  void receive(Response response) {
    if (!answerType.isInstance(response)) {
      if (response instanceof Response.Unknown) {
        return;
      }
      throw new ProtocolViolation("request " + id + " got the answer " + response);
    }
    session.remove(this);
    session.link.confirmWorking();
    noteAnswer(true);
    isSettled = true;
    finish();
    answer.complete(answerType.cast(response));
  }

  /** A node has refused the current attempt for good. */
  void onAnswered(Failure failure) {
    noteAnswer(false);
    wasRefusedForGood = true;
    lastRefusal = failure;
    boolean isTooLate = wasGivenDeadline && failure.code() == ErrorCode.EXPIRED;
    isSettled = failure.settlesEveryAttempt() && !isTooLate;
  }

  @Override
  void onRefused(Failure failure) {
    boolean wasEarly = failure.code() == ErrorCode.OUT_OF_ORDER;
    endAttempt(failure.code() == ErrorCode.UNKNOWN_OUTCOME);
    if (turn != null) {
      turn.onRefused(wasEarly);
    }
    if (!wasEarly) {
      lastRefusal = failure;
    }
  }

  /** Whether to try another node. Moving sends every call again, which would feed an overload. */
  boolean shouldMove(Failure failure) {
    return failure.code() != ErrorCode.OVERLOADED
        && firstSentHereMillis != null
        && session.environment.monotonicMillis() - firstSentHereMillis >= moveAfterMillis;
  }

  @Override
  void onDisconnected(String reason) {
    endAttempt(true);
    if (turn != null) {
      turn.onDisconnected();
    }
    firstSentHereMillis = null;
    if (lastRefusal != null) {
      moveAfterMillis = LATER_MOVE_AFTER_MILLIS;
    }
  }

  private void timeOut() {
    String problem = inFlight ? "the node is slow" : session.link.lastProblem();
    String message = "no answer in " + session.timeoutMillis + " ms: " + problem;
    session.fail(
        this, lastRefusal == null ? new Failure(ErrorCode.UNAVAILABLE, message) : lastRefusal);
  }

  @Override
  void onFailed(Failure failure) {
    endAttempt(true);
    finish();
    if (retryKey != null && !isSettled && doubt.mayApply()) {
      // A caller that repeats a commit until its outcome is known must learn when to stop.
      boolean isLastWord =
          failure.code() == ErrorCode.OUTCOME_FORGOTTEN || (wasRefusedForGood && doubt.calls == 0);
      boolean isFinal = isLastWord && !leftDoubt;
      // A refusal's own words may say that its attempt applied nothing, which would mislead.
      String cause =
          lastRefusal == null || wasWithheld
              ? failure.message()
              : "the last attempt ended with " + failure.code().wireName();
      if (isFinal && wasRefusedForGood) {
        cause += ": " + failure.message();
      }
      failure =
          new Failure(
              isFinal ? ErrorCode.OUTCOME_FORGOTTEN : ErrorCode.UNKNOWN_OUTCOME,
              "the commit with writer \"%s\" and seq %d may or may not apply: %s"
                  .formatted(retryKey.writer(), retryKey.seq(), cause));
    }
    answer.completeExceptionally(new AbreastException(failure));
  }
}
