package dev.abreast.client;

import dev.abreast.model.RetryKey;
import org.jspecify.annotations.Nullable;

/**
 * One commit's place in the line of a client's open commits, which apply in that order. Owned by
 * the client's thread.
 *
 * <p>Commits are pipelined. Each attempt names the open commit before it, and the log turns it away
 * with {@code out_of_order} until that one has an outcome. It is then sent again behind that one.
 *
 * <p>One refusal thus wastes every attempt behind it. So it narrows the line to a window at its
 * front, which each answer widens by one, until the line is empty.
 */
final class OpenCommit {
  /** How many commits are sent after a refusal, until one of them is answered. */
  private static final long FIRST_WINDOW = 4;

  private static final long NO_WINDOW = Integer.MAX_VALUE;

  /** Names a client's commits, and keeps the line of those that are open. */
  static final class Writer {
    private final String name;
    private long lastSeq;
    private long attempts;
    private @Nullable OpenCommit first;
    private @Nullable OpenCommit last;

    /** How far past the first open commit's {@code seq} others may be sent. */
    private long window = NO_WINDOW;

    /** The first commit that the window has held back since it last moved. */
    private @Nullable OpenCommit held;

    Writer(String name) {
      this.name = name;
    }

    private boolean admits(OpenCommit commit) {
      if (first == null || commit.key.seq() - first.key.seq() < window) {
        return true;
      }
      if (held == null || commit.key.seq() < held.key.seq()) {
        held = commit;
      }
      return false;
    }

    private @Nullable Operation moveWindow() {
      if (first == null) {
        window = NO_WINDOW;
      }
      Operation waiting = held == null ? null : held.operation;
      held = null;
      return waiting;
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
    } else {
      writer.first = this;
    }
    writer.last = this;
  }

  /** Begins an attempt, unless the log would only turn it away, and says whether it did. */
  boolean take() {
    if (before != null && (!before.inFlight || (wasEarly && before.attempt < attempt))) {
      return false;
    }
    if (!writer.admits(this)) {
      return false;
    }
    inFlight = true;
    attempt = ++writer.attempts;
    return true;
  }

  /**
   * The fields that name this attempt, each after a comma. The rest was encoded on the caller's
   * thread.
   */
  String fields() {
    long follows = before == null ? 0 : before.key.seq();
    return ",\"writer\":\"" + key.writer() + "\",\"seq\":" + key.seq() + ",\"follows\":" + follows;
  }

  /** {@code early} says that the attempt reached the log before the one that it follows. */
  void onRefused(boolean early) {
    inFlight = false;
    wasEarly = early;
    writer.window = FIRST_WINDOW;
  }

  void onDisconnected() {
    inFlight = false;
    wasEarly = false;
  }

  /** A node has given its outcome. */
  void onAnswered() {
    writer.window++;
  }

  /** The commit behind this one. */
  @Nullable Operation next() {
    return after == null ? null : after.operation;
  }

  /** Gives the commit that was waiting for the window to move. */
  @Nullable Operation leave() {
    if (before != null) {
      before.after = after;
    } else {
      writer.first = after;
    }
    if (after != null) {
      after.before = before;
    } else {
      writer.last = before;
    }
    return writer.moveWindow();
  }
}
