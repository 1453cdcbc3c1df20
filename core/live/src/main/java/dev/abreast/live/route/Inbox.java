package dev.abreast.live.route;

import dev.abreast.view.View;
import java.util.Arrays;

/** Changes that concern one view, each with its revision, in no particular order. */
public final class Inbox {
  /** An inbox this small is kept until the node's total has been spent twice. */
  public static final int SMALL = 256;

  public static final int BYTES_EACH = 4 * Long.BYTES;
  private static final int STRIDE = 4;
  private static final int REVISION = 3;

  private long[] entries = new long[2 * STRIDE];
  private int end;
  private long oldest = Long.MAX_VALUE;
  private long newest = Long.MIN_VALUE;

  public void add(long key, long mask, long detail, long revision) {
    if (end == entries.length) {
      entries = Arrays.copyOf(entries, end * 2);
    }
    entries[end] = key;
    entries[end + 1] = mask;
    entries[end + 2] = detail;
    entries[end + REVISION] = revision;
    end += STRIDE;
    oldest = Math.min(oldest, revision);
    newest = Math.max(newest, revision);
  }

  public int size() {
    return end / STRIDE;
  }

  public long oldestRevision() {
    return oldest;
  }

  public long newestRevision() {
    return newest;
  }

  /** Adds those of {@code source} whose revision is later than {@code after}, up to the other. */
  public Inbox addBetween(Inbox source, long after, long upTo) {
    long[] from = source.entries;
    for (int at = 0; at < source.end; at += STRIDE) {
      if (from[at + REVISION] > after && from[at + REVISION] <= upTo) {
        add(from[at], from[at + 1], from[at + 2], from[at + REVISION]);
      }
    }
    return this;
  }

  public void tell(View view) {
    for (int at = 0; at < end; at += STRIDE) {
      view.touch(entries[at], entries[at + 1], entries[at + 2]);
    }
  }
}
