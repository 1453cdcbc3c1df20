package dev.abreast.live.upkeep;

import dev.abreast.live.terms.Refusals;
import dev.abreast.model.Failure;
import dev.abreast.view.terms.ViewKey;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;

/**
 * Remembers the parts whose {@link Fallback} has lately ended views untried. Some of those may be
 * cheap, so the first time their clients are told to try again. If the same happens to those that
 * come back, they end for good, or the node would run every one to its limit. Coordinator only.
 */
final class RunawayParts {
  private static final long MEMORY_MILLIS = 600_000;
  private static final int MOST_PARTS = 4096;

  private static final Failure TRY_AGAIN =
      Refusals.overloaded("a part that it shares with other queries has become too expensive");

  /** By each key's hash, since a key may be large. The oldest is first. */
  private final Int2LongLinkedOpenHashMap forgetAtMillis = new Int2LongLinkedOpenHashMap();

  /** What the untried views of a part end with, once others have ended with {@code last}. */
  Failure giveUp(ViewKey part, Failure last, long nowMillis) {
    boolean isKnown = nowMillis < forgetAtMillis.getOrDefault(part.hashCode(), Long.MIN_VALUE);
    forgetAtMillis.putAndMoveToLast(part.hashCode(), nowMillis + MEMORY_MILLIS);
    if (forgetAtMillis.size() > MOST_PARTS) {
      forgetAtMillis.removeFirstLong();
    }
    return isKnown ? last : TRY_AGAIN;
  }
}
