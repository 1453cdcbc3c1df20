package dev.abreast.replication.raft;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Lets a leader's log and all its appends share one copy of a long entry. Any thread may call it.
 */
final class LongEntries {
  /** JRaft never uses a buffer again that is longer than this. */
  private static final int MOST_SHORT_BYTES = 4 << 20;

  private final List<WeakReference<byte[]>> inUse = new ArrayList<>();

  static boolean isLong(int bytes) {
    return bytes > MOST_SHORT_BYTES;
  }

  /**
   * An array with these bytes that is on the heap already, or else this one, which must not change.
   */
  synchronized byte[] intern(byte[] bytes) {
    inUse.removeIf(gone -> gone.refersTo(null));
    for (WeakReference<byte[]> each : inUse) {
      byte[] other = each.get();
      if (other != null && Arrays.equals(other, bytes)) {
        return other;
      }
    }
    inUse.add(new WeakReference<>(bytes));
    return bytes;
  }
}
