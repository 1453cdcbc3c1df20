package dev.abreast.view.rowview;

import it.unimi.dsi.fastutil.Arrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import org.jspecify.annotations.Nullable;

/**
 * What a view's units have read, as a sorted array of pairs: a key, and its <b>reader</b>, which is
 * a site and a unit. The view needs one watch for each key and site, however many units share it.
 */
final class ReadSet {
  /** In the place of a unit: the view as a whole. */
  static final int FIXED = -1;

  /** Hears when a key and a site get their first reader, and lose their last. */
  interface Listener {
    void onWatch(long key, int site, boolean begins);
  }

  private ReadSet() {}

  static long reader(Site site, int unit) {
    return (long) site.number << Integer.SIZE | Integer.toUnsignedLong(unit);
  }

  static int site(long reader) {
    return (int) (reader >>> Integer.SIZE);
  }

  static int unit(long reader) {
    return (int) reader;
  }

  /** Where the first pair is that is not before this one. */
  static int search(long[] set, long key, long reader) {
    int low = 0;
    for (int high = set.length / 2; low < high; ) {
      int middle = (low + high) >>> 1;
      if (compare(set[2 * middle], set[2 * middle + 1], key, reader) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return 2 * low;
  }

  static boolean holdsAll(long[] set, LongArrayList pairs) {
    for (int i = 0; i < pairs.size(); i += 2) {
      if (!holds(set, pairs.getLong(i), pairs.getLong(i + 1))) {
        return false;
      }
    }
    return true;
  }

  private static boolean holds(long[] set, long key, long reader) {
    int at = search(set, key, reader);
    return at < set.length && set[at] == key && set[at + 1] == reader;
  }

  /**
   * A set with other reads in the place of some units'. It is the same array if they are alike.
   *
   * @param units ascending, or null for all and for the view's own
   * @param fresh pairs in any order, which may repeat. It is sorted in place
   */
  static long[] replace(
      long[] set, @Nullable IntArrayList units, LongArrayList fresh, Listener listener) {
    int freshEnd = sortDistinct(fresh);
    long[] added = fresh.elements();
    int gone = 0;
    for (int at = 0; at < set.length; at += 2) {
      gone += isAmong(set[at + 1], units) ? 1 : 0;
    }
    int back = 0;
    int novel = 0;
    for (int i = 0; i < freshEnd; i += 2) {
      if (!holds(set, added[i], added[i + 1])) {
        novel++;
      } else if (isAmong(added[i + 1], units)) {
        back++;
      }
    }
    if (novel == 0 && back == gone) {
      return set;
    }
    long[] next = new long[set.length + 2 * (novel + back - gone)];
    for (int at = 0, i = 0, end = 0; end < next.length; ) {
      int order =
          at == set.length
              ? 1
              : i == freshEnd ? -1 : compare(set[at], set[at + 1], added[i], added[i + 1]);
      if (order >= 0 || !isAmong(set[at + 1], units)) {
        next[end++] = order >= 0 ? added[i] : set[at];
        next[end++] = order >= 0 ? added[i + 1] : set[at + 1];
      }
      at += order <= 0 ? 2 : 0;
      i += order >= 0 ? 2 : 0;
    }
    report(set, next, listener);
    return next;
  }

  /** Tells which watches one set has and the other lacks. */
  static void report(long[] old, long[] now, Listener listener) {
    for (int i = 0, j = 0; i < old.length || j < now.length; ) {
      int order =
          i == old.length
              ? 1
              : j == now.length ? -1 : compare(old[i], site(old[i + 1]), now[j], site(now[j + 1]));
      if (order < 0) {
        listener.onWatch(old[i], site(old[i + 1]), false);
      } else if (order > 0) {
        listener.onWatch(now[j], site(now[j + 1]), true);
      }
      i = order <= 0 ? afterWatch(old, i) : i;
      j = order >= 0 ? afterWatch(now, j) : j;
    }
  }

  private static int afterWatch(long[] set, int first) {
    int at = first + 2;
    while (at < set.length && set[at] == set[first] && site(set[at + 1]) == site(set[first + 1])) {
      at += 2;
    }
    return at;
  }

  private static boolean isAmong(long reader, @Nullable IntArrayList units) {
    return units == null
        || IntArrays.binarySearch(units.elements(), 0, units.size(), unit(reader)) >= 0;
  }

  /** Returns where the distinct pairs end. */
  private static int sortDistinct(LongArrayList pairs) {
    long[] all = pairs.elements();
    if (pairs.size() <= 2) {
      return pairs.size();
    }
    Arrays.quickSort(
        0,
        pairs.size() / 2,
        (a, b) -> compare(all[2 * a], all[2 * a + 1], all[2 * b], all[2 * b + 1]),
        (a, b) -> LongArrays.swap(all, 2 * a, 2 * b, 2));
    int end = 2;
    for (int at = 2; at < pairs.size(); at += 2) {
      if (all[at] != all[end - 2] || all[at + 1] != all[end - 1]) {
        all[end++] = all[at];
        all[end++] = all[at + 1];
      }
    }
    return end;
  }

  private static int compare(long key, long reader, long otherKey, long otherReader) {
    return key != otherKey ? Long.compare(key, otherKey) : Long.compare(reader, otherReader);
  }
}
