package dev.abreast.live.cut;

/**
 * A whole group at one revision. Nobody changes the array.
 *
 * @param first the earliest revision since the previous cut at which the group may have changed, or
 *     {@link #UNCHANGED}
 * @param versions of the members in order
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and a list would cost a cache miss.
public record Cut(long revision, long timeMillis, long mark, long first, Version[] versions) {
  public static final long UNCHANGED = Long.MAX_VALUE;

  /** This cut, for a console that never saw {@code skipped}. */
  public Cut after(Cut skipped) {
    return skipped.first < first
        ? new Cut(revision, timeMillis, mark, skipped.first, versions)
        : this;
  }
}
