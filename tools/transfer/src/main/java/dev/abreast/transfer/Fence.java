package dev.abreast.transfer;

import dev.abreast.client.Client;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Commit;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.RetryKey;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Stops a run if another has ended on the same input while this one checked its files. Such a run
 * leaves no bookmark, so the order of one writer's commits shows it: a run starts with a seq from
 * the revision at which its command began, and ends with one from a revision after its last batch.
 *
 * <p>The other may also have ended before this one could ask for a revision. So a second writer's
 * seqs come from the clock: the time at which a process began, and at which it told its user of the
 * end.
 *
 * @param input stands for the whole input
 */
record Fence(Client client, String input, FirstLook look) {
  /** What a first commit gets if the writer has had its seq, or a higher one. */
  private static final Set<ErrorCode> REFUSALS =
      Set.of(ErrorCode.EXPIRED, ErrorCode.SEQ_REUSED, ErrorCode.OUTCOME_FORGOTTEN);

  /** A refused first commit uses up a seq and no revision, so each revision has several seqs. */
  private static final int SEQS_A_REVISION = 64;

  private static final int MOST_RIVALS = 16;

  static IllegalArgumentException overtaken() {
    return new IllegalArgumentException(
        "another run of this import has ended since this one began, or is ahead of it, so this one has loaded nothing. Look at what that run printed: if it has loaded all, running the command again would load it a second time");
  }

  /** Has a run's first commit made with this key, or with none. Throws if it is overtaken. */
  void pass(Consumer<@Nullable RetryKey> first) {
    if (!isLatest(look.startMillis) && hasCaughtUp()) {
      throw overtaken();
    }
    for (int turn = 1; turn < SEQS_A_REVISION; turn++) {
      try {
        first.accept(key(SEQS_A_REVISION * look.revision + turn));
        return;
      } catch (AbreastException e) {
        if (!REFUSALS.contains(e.code())) {
          throw e;
        }
      }
    }
    if (FirstLook.revisionOf(client) > look.revision) {
      throw overtaken();
    }
    // Nothing has been committed, so the seqs all went to runs whose first commits were refused.
    first.accept(null);
  }

  /** Has a run's last commit made with a key that overtakes all runs so far, if none has yet. */
  <T> T close(Function<@Nullable RetryKey, T> last) {
    return withKeyIfFree(key(SEQS_A_REVISION * FirstLook.revisionOf(client)), last);
  }

  /** The same for the commit after the user was told, and for all processes that have begun. */
  <T> T closeInTime(Function<@Nullable RetryKey, T> last) {
    return withKeyIfFree(timeKey(2 * System.currentTimeMillis()), last);
  }

  /**
   * Whether this machine's clock has reached the writer's last seq. One from a clock that is ahead
   * says nothing. It asks several times, since other runs may be asking too.
   */
  private boolean hasCaughtUp() {
    return IntStream.range(0, MOST_RIVALS).anyMatch(_ -> isLatest(System.currentTimeMillis()));
  }

  /** Whether no run has begun or ended after this time. It asks by a commit that can't apply. */
  private boolean isLatest(long millis) {

    try {
      Commit question = new Commit(List.of(Bookmark.NEVER), List.of());
      var _ = client.commit(question.withRetryKey(timeKey(2 * millis + 1))).join();
      return true;
    } catch (CompletionException e) {
      Failure failure = AbreastException.find(e).orElseThrow(() -> e);
      if (failure.code() != ErrorCode.GUARD_FAILED && !REFUSALS.contains(failure.code())) {
        throw Loader.interruption(failure);
      }
      return failure.code() == ErrorCode.GUARD_FAILED;
    }
  }

  private static <T> T withKeyIfFree(RetryKey key, Function<@Nullable RetryKey, T> last) {
    try {
      return last.apply(key);
    } catch (AbreastException e) {
      if (!REFUSALS.contains(e.code())) {
        throw e;
      }
      return last.apply(null);
    }
  }

  private RetryKey timeKey(long seq) {
    return new RetryKey(Bookmark.LABEL + "-time-" + input, seq, 0);
  }

  private RetryKey key(long seq) {
    return new RetryKey(Bookmark.LABEL + "-" + input, seq, 0);
  }
}
