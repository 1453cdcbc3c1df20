package dev.abreast.graph;

import dev.abreast.model.Commit;

/** Turns a commit into the bytes that travel to the leader and into the log. Any thread. */
@SuppressWarnings("DoNotCallSuggester") // The bodies come with the store.
public final class CommitCodec {
  private CommitCodec() {}

  /**
   * Checks all that can be checked without the data, and encodes.
   *
   * @throws dev.abreast.model.AbreastException {@code bad_request} or {@code too_large}
   */
  public static byte[] encode(Commit commit) {
    throw new UnsupportedOperationException();
  }

  /** Whether an encoded commit has a writer and a seq, and so is safe to send again. */
  public static boolean hasRetryKey(byte[] commit) {
    throw new UnsupportedOperationException();
  }
}
