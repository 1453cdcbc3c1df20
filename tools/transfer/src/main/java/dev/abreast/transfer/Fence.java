package dev.abreast.transfer;

import dev.abreast.model.ErrorCode;
import dev.abreast.model.RetryKey;
import java.util.Set;

/**
 * Stops a run if another has begun and ended on the same input while this one checked its files.
 * Such a run leaves no bookmark, so the order of one writer's commits shows it: a run starts with a
 * seq from the revision at which its command began, and ends with one from that of its claim.
 *
 * @param input stands for the whole input
 * @param firstRevision that of the {@link FirstLook}
 */
record Fence(String input, long firstRevision) {
  /** What a first commit gets if the writer has had its seq, or a higher one. */
  static final Set<ErrorCode> REFUSALS =
      Set.of(ErrorCode.EXPIRED, ErrorCode.SEQ_REUSED, ErrorCode.OUTCOME_FORGOTTEN);

  static IllegalArgumentException overtaken() {
    return new IllegalArgumentException(
        "another run of this import has ended since this one began, or is ahead of it, so this one has loaded nothing. Look at what that run printed: if it has loaded all, running the command again would load it a second time");
  }

  RetryKey firstKey() {
    return key(2 * firstRevision + 1);
  }

  RetryKey lastKey(long revisionOfClaim) {
    return key(2 * revisionOfClaim);
  }

  private RetryKey key(long seq) {
    return new RetryKey(Bookmark.LABEL + "-" + input, seq, 0);
  }
}
