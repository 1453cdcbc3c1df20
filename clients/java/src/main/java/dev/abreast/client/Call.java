package dev.abreast.client;

import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.protocol.ProtocolViolation;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.Response;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A request with one answer, sent again until that comes or the time is up. */
sealed class Call<T extends Response> extends Operation permits CommitCall {
  /** Longer than an election, during which no other node could do better. */
  private static final long MOVE_AFTER_MILLIS = 1500;

  /** For each further node, once the trouble has outlasted an election. */
  private static final long LATER_MOVE_AFTER_MILLIS = 300;

  final CompletableFuture<T> answer = new CompletableFuture<>();
  final byte[] request;

  Environment.Timer timeout = Environment.Timer.NONE;
  @Nullable Failure lastRefusal;
  boolean inFlight;

  private final Class<T> answerType;
  private @Nullable Long firstSentHereMillis;
  private long moveAfterMillis = MOVE_AFTER_MILLIS;

  Call(Session session, Request request, Class<T> answerType) {
    super(session, !(request instanceof Request.Commit));
    id = request.id();
    this.request = Client.encode(request);
    this.answerType = answerType;
  }

  void begin() {
    timeout = session.environment.schedule(session.timeoutMillis, this::timeOut);
    session.add(this);
  }

  @Override
  void start() {
    send(request);
  }

  final void send(byte[] attempt) {
    if (firstSentHereMillis == null) {
      firstSentHereMillis = session.environment.monotonicMillis();
    }
    inFlight = true;
    session.attempt(this, id, attempt);
  }

  void endAttempt(boolean mayHaveApplied) {
    inFlight = false;
  }

  @Override
  final void receive(Response response) {
    if (!answerType.isInstance(response)) {
      if (response instanceof Response.Unknown) {
        return;
      }
      throw new ProtocolViolation("request " + id + " got the answer " + response);
    }
    session.remove(this);
    session.link.confirmWorking();
    timeout.cancel();
    succeed(answerType.cast(response));
  }

  void succeed(T response) {
    answer.complete(response);
  }

  @Override
  void onRefused(Failure failure) {
    endAttempt(failure.code() == ErrorCode.UNKNOWN_OUTCOME);
    if (failure.code() != ErrorCode.OUT_OF_ORDER) {
      lastRefusal = failure;
    }
  }

  /** Whether to try another node. Moving sends every call again, which would feed an overload. */
  final boolean shouldMove(Failure failure) {
    return failure.code() != ErrorCode.OVERLOADED
        && firstSentHereMillis != null
        && session.environment.monotonicMillis() - firstSentHereMillis >= moveAfterMillis;
  }

  @Override
  void onDisconnected(String reason) {
    endAttempt(true);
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
    timeout.cancel();
    answer.completeExceptionally(new AbreastException(failure));
  }
}
