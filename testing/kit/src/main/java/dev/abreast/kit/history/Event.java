package dev.abreast.kit.history;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * One entry of a record.
 *
 * @param client the client concerned, or {@link #NOBODY}
 * @param millis the time since the record began
 */
@SuppressWarnings("ArrayRecordComponent") // Tens of millions of messages pass through uncopied.
public record Event(Kind kind, int client, long millis, byte[] body) {
  public static final int NOBODY = -1;

  /** The order of these is part of the stored format. */
  public enum Kind {
    /** A message to a node. */
    SENT,
    /** A message from a node. */
    RECEIVED,
    /** The client has opened a socket to the URL in the body. */
    OPENED,
    /** The client may stop reading, so what it receives says nothing about when that was sent. */
    STALLS,
    /** The fault that the body names begins. */
    FAULT,
    /** A node exited by itself, or did not become ready. */
    NODE_FAILED,
    /** The client library gave up on a commit while a majority was up. */
    COMMIT_FAILED,
    /** All faults are over, and the consoles have had time to reach the last commit. */
    SETTLED,
    /** The client's next message has waited for the client's own thread, for the body's millis. */
    BACKLOG,
    /** The body is a {@link MemorySample}. */
    MEMORY,
    /** The client has hung up for good, so it is owed nothing more. */
    LEFT,
    /** The recording process has not run at all for the body's millis, which end at this event. */
    PAUSED
  }

  @Override
  public String toString() {
    return millis + " " + client + " " + kind + " " + text();
  }

  public String text() {
    return new String(body, UTF_8);
  }
}
