package dev.abreast.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.abreast.model.Commit;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.RetryKey;
import dev.abreast.protocol.Protocol;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.Response;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A commit, which applies at most once. Each attempt names the cluster of the first, and has a
 * deadline that passes before that cluster can forget the writer.
 *
 * <p>A call that repeats a commit in doubt may be unable to learn its outcome. It then uses up the
 * key before it says so, and no attempt that is still on its way can apply afterwards.
 */
final class CommitCall extends Call<Response.Committed> {
  private static final Failure OTHER_SCOPE =
      new Failure(ErrorCode.OUTCOME_FORGOTTEN, "the client's subject or role has changed since");

  private static final Failure OTHER_USER =
      new Failure(
          ErrorCode.FORBIDDEN,
          "the client's subject or role has changed since the commit was made");

  private static final Failure TOO_OLD =
      new Failure(
          ErrorCode.OUTCOME_FORGOTTEN,
          "it is so old that the cluster may have forgotten its writer");

  /** Paces a caller that repeats a commit which can't be sent. */
  private static final long REPEAT_PAUSE_MILLIS = 1000;

  private final OpenCommit.Writer writer;
  private final Users.User user;
  private final long givenDeadlineMillis;

  /** The cluster to which another client may have sent it, if the caller says so. */
  private final @Nullable String cluster;

  private @Nullable RetryKey retryKey;
  private @Nullable OpenCommit turn;
  private Doubt doubt;

  /** Whether one of this call's own attempts may have applied. */
  private boolean leftDoubt;

  /** Whether {@code expired} could come from a cluster that has forgotten an earlier attempt. */
  private boolean mayExpireUnseen;

  private boolean wasWithheld;
  private boolean wasRefusedForGood;
  private boolean isSettled;

  /** While the key is being used up: why the commit's outcome can't be learned. */
  private @Nullable String forgottenBecause;

  CommitCall(Session session, OpenCommit.Writer writer, Commit commit, @Nullable String cluster) {
    super(
        session,
        new Request.Commit(session.newId(), commit.withDeadline(Commit.NO_DEADLINE)),
        Response.Committed.class);
    this.writer = writer;
    this.cluster = cluster;
    user = session.link.users.current();
    doubt = new Doubt(cluster != null);
    retryKey = commit.retryKey();
    givenDeadlineMillis = commit.deadlineMillis();
  }

  /** A commit that has no retry key gets the next of the client's, and applies in its turn. */
  @Override
  void begin() {
    if (retryKey == null) {
      turn = new OpenCommit(writer, this);
      retryKey = turn.key;
    } else {
      doubt = session.doubts.join(retryKey);
      doubt.isAssumed |= cluster != null;
      if (doubt.isAssumed && doubt.assumedUser == null) {
        doubt.assumedUser = user;
      }
    }
    super.begin();
  }

  @Override
  void start() {
    // A writer that the client has drawn is the same in every scope.
    Doubt.Occasion now = session.link.occasion(turn == null, session.revisionMillis);
    if (doubt.hasChangedScope(now, session.link.users)) {
      withholdFromOtherScope(now);
    } else if (!session.link.users.isCurrent(user)) {
      withhold(OTHER_USER, 0);
    } else if (forgottenBecause == null && doubt.isOld(now)) {
      withhold(TOO_OLD, 0);
    }
    if (wasWithheld || (turn != null && !turn.take())) {
      return;
    }
    String named = "," + (cluster == null ? session.link.clusterField : Link.fieldFor(cluster));
    if (forgottenBecause != null) {
      doubt.onAttemptBegan(now);
      send(with(usingUpKey(), named));
      return;
    }
    String fields = named + deadlineFields(now) + (turn == null ? "" : turn.fields());
    doubt.onAttemptBegan(now);
    send(with(request, fields));
  }

  private String deadlineFields(Doubt.Occasion now) {
    // An assumed attempt has a deadline of its own, which a correction leaves alone.
    boolean canCorrect = !doubt.mayOwnApply() && session.link.hasFeature(Protocol.FIRST);
    // A node of 0.9.3 can't put a wrong deadline right, so there it takes a revision's time too.
    boolean isTimeKnown = canCorrect || doubt.mayApply() || now.revisionMillis() > 0;
    long ownMillis = isTimeKnown ? doubt.deadlineMillis(now) : Commit.NO_DEADLINE;
    mayExpireUnseen |= ownMillis < givenDeadlineMillis || doubt.isAssumed || doubt.isOverdue(now);
    doubt.lastDeadlineMillis =
        Math.max(doubt.lastDeadlineMillis, Math.min(ownMillis, givenDeadlineMillis));
    if (ownMillis < givenDeadlineMillis) {
      return ",\"deadline\":" + ownMillis + (canCorrect ? ",\"first\":true" : "");
    }
    return givenDeadlineMillis == Commit.NO_DEADLINE ? "" : ",\"deadline\":" + givenDeadlineMillis;
  }

  /** An empty commit that has expired. The log remembers that, and it takes no revision. */
  private byte[] usingUpKey() {
    RetryKey key = requireNonNull(retryKey);
    Commit empty = Commit.of().withRetryKey(new RetryKey(key.writer(), key.seq())).withDeadline(0);
    return Client.encode(new Request.Commit(id, empty));
  }

  /** The request, with these fields at its end. */
  private static byte[] with(byte[] request, String fields) {
    byte[] added = fields.getBytes(UTF_8);
    return ByteBuffer.allocate(request.length + added.length)
        .put(request, 0, request.length - 1)
        .put(added)
        .put((byte) '}')
        .array();
  }

  /** Nobody else can use up a user's key, so only their deadlines end that user's attempts. */
  private void withholdFromOtherScope(Doubt.Occasion now) {
    if (doubt.lastDeadlineMillis == 0) {
      // An assumed attempt's deadline is no later than one that is chosen now.
      doubt.lastDeadlineMillis = Math.min(givenDeadlineMillis, doubt.deadlineMillis(now));
    }
    if (doubt.hasExpired(now)) {
      withhold(OTHER_SCOPE, 0);
    } else {
      withhold(
          new Failure(ErrorCode.UNKNOWN_OUTCOME, OTHER_SCOPE.message()),
          leftDoubt ? 0 : REPEAT_PAUSE_MILLIS);
    }
  }

  /** Fails in a task of its own, since each failure starts the next commit of the line. */
  private void withhold(Failure failure, long delayMillis) {
    wasWithheld = true;
    timeout.cancel();
    timeout = session.environment.schedule(delayMillis, () -> session.fail(this, failure));
  }

  @Override
  void endAttempt(boolean mayHaveApplied) {
    if (inFlight) {
      inFlight = false;
      leftDoubt |= mayHaveApplied;
      doubt.onAttemptEnded(mayHaveApplied);
    }
  }

  @Override
  @Nullable Operation next() {
    return turn == null ? null : turn.next();
  }

  private void leave() {
    if (turn != null) {
      Operation held = turn.leave();
      session.start(turn.next());
      session.start(held);
    } else if (retryKey != null && hasJoined()) {
      session.doubts.leave(retryKey, doubt, isSettled);
    }
  }

  private boolean hasJoined() {
    return doubt.calls > 0;
  }

  private void noteAnswer(boolean hasApplied) {
    endAttempt(hasApplied);
    if (turn != null) {
      turn.onAnswered();
    }
  }

  @Override
  void succeed(Response.Committed response) {
    noteAnswer(true);
    if (forgottenBecause != null) {
      // The key was that of an empty commit, which need not be this call's.
      failInDoubt(ErrorCode.OUTCOME_FORGOTTEN, forgottenBecause);
      return;
    }
    isSettled = true;
    leave();
    super.succeed(response);
  }

  /** A node has refused the current attempt for good. */
  void onAnswered(Failure failure) {
    noteAnswer(false);
    wasRefusedForGood = true;
    lastRefusal = failure;
    boolean isTooLate = mayExpireUnseen && failure.code() == ErrorCode.EXPIRED;
    if (isTooLate) {
      session.revisionMillis = 0;
    }
    isSettled =
        forgottenBecause == null
            ? failure.settlesEveryAttempt() && !isTooLate
            : showsKeyInvalid(failure);
  }

  /** Whether an empty commit was refused for a key that no commit can have. */
  private static boolean showsKeyInvalid(Failure refusal) {
    return (refusal.code() == ErrorCode.BAD_REQUEST || refusal.code() == ErrorCode.TOO_LARGE)
        && (refusal.message().contains("\"writer\"") || refusal.message().contains("\"seq\""));
  }

  @Override
  void onRefused(Failure failure) {
    super.onRefused(failure);
    if (turn != null) {
      turn.onRefused(failure.code() == ErrorCode.OUT_OF_ORDER);
    }
  }

  @Override
  void onDisconnected(String reason) {
    super.onDisconnected(reason);
    if (turn != null) {
      turn.onDisconnected();
    }
  }

  @Override
  void onFailed(Failure failure) {
    endAttempt(true);
    timeout.cancel();
    if (wasRefusedForGood && failure.code() == ErrorCode.WRONG_CLUSTER && doubt.isAssumed) {
      // A cluster that was grown, restored or recovered from that one may hold the commit.
      // It refuses every late attempt that names that one, too.
      failInDoubt(ErrorCode.OUTCOME_FORGOTTEN, failure.message());
      return;
    }
    if (isSettled || !doubt.mayApply()) {
      leave();
      super.onFailed(failure);
      return;
    }
    boolean isKeyUsed = wasRefusedForGood && showsKeyUsed(failure.code());
    if (forgottenBecause != null) {
      failInDoubt(
          isKeyUsed ? ErrorCode.OUTCOME_FORGOTTEN : ErrorCode.UNKNOWN_OUTCOME, forgottenBecause);
      return;
    }
    // A caller that repeats a commit until its outcome is known must learn when to stop.
    boolean isLastWord =
        failure.code() == ErrorCode.OUTCOME_FORGOTTEN || (wasRefusedForGood && doubt.calls == 1);
    // A refusal's own words may say that its attempt applied nothing, which would mislead.
    String cause =
        lastRefusal == null || wasWithheld
            ? failure.message()
            : "the last attempt ended with " + failure.code().wireName();
    if (!isLastWord || leftDoubt) {
      failInDoubt(ErrorCode.UNKNOWN_OUTCOME, cause);
      return;
    }
    cause += wasRefusedForGood ? ": " + failure.message() : "";
    if (isKeyUsed || failure.equals(OTHER_SCOPE)) {
      failInDoubt(ErrorCode.OUTCOME_FORGOTTEN, cause);
    } else {
      forgottenBecause = cause;
      wasWithheld = false;
      wasRefusedForGood = false;
      super.begin();
    }
  }

  /** Whether the log gives this only for a key under which nothing more can apply. */
  private static boolean showsKeyUsed(ErrorCode code) {
    return code == ErrorCode.EXPIRED
        || code == ErrorCode.SEQ_REUSED
        || code == ErrorCode.OUTCOME_FORGOTTEN;
  }

  private void failInDoubt(ErrorCode code, String cause) {
    leave();
    RetryKey key = requireNonNull(retryKey);
    super.onFailed(
        new Failure(
            code,
            "the commit with writer \"%s\" and seq %d may or may not apply: %s"
                .formatted(key.writer(), key.seq(), cause)));
  }
}
