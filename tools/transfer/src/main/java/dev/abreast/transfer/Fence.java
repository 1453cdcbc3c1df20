package dev.abreast.transfer;

import dev.abreast.client.Client;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.RetryKey;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Stops a run if another has ended on the same input while this one checked its files. Such a run
 * leaves no bookmark, so the order of one writer's commits shows it: a run starts with a seq from
 * the revision at which its command began, and ends with one from a revision after its last batch.
 *
 * @param input stands for the whole input
 * @param firstRevision that of the {@link FirstLook}
 */
record Fence(Client client, String input, long firstRevision) {
  /** What a first commit gets if the writer has had its seq, or a higher one. */
  private static final Set<ErrorCode> REFUSALS =
      Set.of(ErrorCode.EXPIRED, ErrorCode.SEQ_REUSED, ErrorCode.OUTCOME_FORGOTTEN);

  /** A refused first commit uses up a seq and no revision, so each revision has several seqs. */
  private static final int SEQS_A_REVISION = 64;

  static IllegalArgumentException overtaken() {
    return new IllegalArgumentException(
        "another run of this import has ended since this one began, or is ahead of it, so this one has loaded nothing. Look at what that run printed: if it has loaded all, running the command again would load it a second time");
  }

  /** Has a run's first commit made with this key, or with none. Throws if it is overtaken. */
  void pass(Consumer<@Nullable RetryKey> first) {
    for (int turn = 1; turn < SEQS_A_REVISION; turn++) {
      try {
        first.accept(key(SEQS_A_REVISION * firstRevision + turn));
        return;
      } catch (AbreastException e) {
        if (!REFUSALS.contains(e.code())) {
          throw e;
        }
      }
    }
    if (FirstLook.revisionOf(client) > firstRevision) {
      throw overtaken();
    }
    // Nothing has been committed, so the seqs all went to runs whose first commits were refused.
    first.accept(null);
  }

  /** Has a run's last commit made with a key that overtakes all runs so far, if none has yet. */
  <T> T close(Function<@Nullable RetryKey, T> last) {
    try {
      return last.apply(key(SEQS_A_REVISION * FirstLook.revisionOf(client)));
    } catch (AbreastException e) {
      if (!REFUSALS.contains(e.code())) {
        throw e;
      }
      return last.apply(null);
    }
  }

  private RetryKey key(long seq) {
    return new RetryKey(Bookmark.LABEL + "-" + input, seq, 0);
  }
}
