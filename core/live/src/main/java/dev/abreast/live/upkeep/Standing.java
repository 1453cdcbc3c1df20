package dev.abreast.live.upkeep;

import dev.abreast.live.cut.Version;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * At which revisions a view is known. Each cut reads this of every member, so it is kept apart from
 * the rest of {@link SharedView}, in about one line of the processor's cache.
 */
abstract class Standing {
  /** The {@link #knownThrough} of a view that nothing has touched since its last advance. */
  static final long CURRENT = Long.MAX_VALUE;

  /** The newest version, which holds from {@link #advancedTo} through {@link #knownThrough}. */
  @Nullable Version version;

  long advancedTo = -1;
  long knownThrough = -1;

  /** The last run of revisions at which it was known before the batch of its last advance. */
  long earlierFrom = -1;

  long earlierThrough = -1;

  /** The time from which the version no longer holds, whatever the data does. */
  long thresholdMillis = Long.MAX_VALUE;

  /** How many advances in a row have lacked a part. While any has, it has no version. */
  int unwhole;

  /** The shared parts that its last advance asked for. */
  List<SharedView> parts = List.of();

  /** Reads from both ends of this object. The result means nothing. */
  long readAhead() {
    return advancedTo + parts.size();
  }

  boolean isCurrent() {
    return knownThrough == CURRENT;
  }

  /** A part that is touched tells its dependents only once it has changed or gone away. */
  boolean isCurrentWithParts() {
    for (int i = 0; i < parts.size(); i++) {
      if (!parts.get(i).isCurrent()) {
        return false;
      }
    }
    return isCurrent();
  }

  /** The version at a revision that has been routed and has this time, if that is known. */
  @Nullable Version versionAt(long revision, long timeMillis) {
    boolean holds =
        unwhole == 0
            && advancedTo <= revision
            && revision <= knownThrough
            && timeMillis < thresholdMillis;
    return holds ? version : null;
  }

  /** How far from {@code start} on the view is known to have stayed as it was there, or less. */
  long unchangedFrom(long start) {
    return advancedTo <= start ? knownThrough : earlierFrom <= start ? earlierThrough : start;
  }
}
