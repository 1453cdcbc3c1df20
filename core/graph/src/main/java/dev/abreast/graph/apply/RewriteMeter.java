package dev.abreast.graph.apply;

import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.store.Store;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Limits;

/**
 * Bounds the stored properties that one commit, and one log entry, rewrite or remove. Their old
 * bytes stay in history until the entry has been published, whatever history's limit is. So without
 * a bound, a few small deletes could need the whole graph's memory a second time.
 */
final class RewriteMeter {
  static final Failure ENTRY_IS_FULL =
      new Failure(
              ErrorCode.OVERLOADED,
              "the commits just before this one removed much data; nothing was applied")
          .retryAfter(1);

  private static final long BYTES_IN_ENTRY = 64 << 20;

  private final Store store;
  private long inEntry;
  private long inCommit;
  private long inChange;

  RewriteMeter(Store store) {
    this.store = store;
  }

  void beginEntry() {
    inEntry = 0;
  }

  void beginCommit() {
    inCommit = 0;
    inChange = 0;
  }

  /**
   * Charges for bytes that are about to be copied to history.
   *
   * @throws Refusal if the commit has had too many
   */
  void charge(int bytes) {
    inChange += bytes;
    if (inCommit + inChange > Limits.REWRITTEN_BYTES_IN_COMMIT
        && store.level.atLeast(FeatureLevel.TWO)) {
      throw new Refusal(
          ErrorCode.TOO_LARGE,
          "a commit rewrites or removes at most %d MiB of properties: use several commits"
              .formatted(Limits.REWRITTEN_BYTES_IN_COMMIT >> 20));
    }
  }

  /** Only whole changes count for the entry: how far a refused one got differs between nodes. */
  void endChange() {
    inCommit += inChange;
    inEntry += inChange;
    inChange = 0;
  }

  /** Whether the entry's other commits must be sent again. */
  boolean isEntryFull() {
    return inEntry > BYTES_IN_ENTRY && store.level.atLeast(FeatureLevel.TWO);
  }
}
