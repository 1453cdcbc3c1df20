package dev.abreast.client;

import dev.abreast.model.RetryKey;
import org.jspecify.annotations.Nullable;

/**
 * One commit's place in the line of a client's open commits, which apply in that order. Owned by
 * the client's thread.
 *
 * <p>Commits are pipelined. Each attempt names the open commit before it, and the log turns it away
 * with {@code out_of_order} until that one has an outcome. It is then sent again behind that one.
 */
final class OpenCommit {
  /** Names a client's commits, and keeps the line of those that are open. */
  static final class Writer {
    private final String name;
    private long lastSeq;
    private long attempts;
    private @Nullable OpenCommit last;

    Writer(String name) {
      this.name = name;
    }
  }

  final RetryKey key;

  private final Writer writer;
  private final Operation operation;
  private @Nullable OpenCommit before;
  private @Nullable OpenCommit after;
  private boolean inFlight;
  private boolean wasEarly;

  /** The number of its last attempt, among all of the writer's. */
  private long attempt;

  /** Joins the end of the line. */
  OpenCommit(Writer writer, Operation operation) {
    this.writer = writer;
    this.operation = operation;
    key = new RetryKey(writer.name, ++writer.lastSeq);
    before = writer.last;
    if (before != null) {
      before.after = this;
    }
    writer.last = this;
  }

  /** Begins an attempt, unless the log would only turn it away, and says whether it did. */
  boolean take() {
    if (before != null && (!before.inFlight || (wasEarly && before.attempt < attempt))) {
      return false;
    }
    inFlight = true;
    attempt = ++writer.attempts;
    return true;
  }

  /** The fields that name this attempt, as JSON. The rest was encoded on the caller's thread. */
  String fields(boolean withFollows) {
    String named = "\"writer\":\"" + key.writer() + "\",\"seq\":" + key.seq();
    return withFollows ? named + ",\"follows\":" + (before == null ? 0 : before.key.seq()) : named;
  }

  /** {@code early} says that the attempt reached the log before the one that it follows. */
  void onAttemptEnded(boolean early) {
    inFlight = false;
    wasEarly = early;
  }

  /** The commit behind this one. */
  @Nullable Operation next() {
    return after == null ? null : after.operation;
  }

  void leave() {
    if (before != null) {
      before.after = after;
    }
    if (after != null) {
      after.before = before;
    } else {
      writer.last = before;
    }
  }
}
