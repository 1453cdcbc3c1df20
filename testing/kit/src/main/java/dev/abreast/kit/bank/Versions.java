package dev.abreast.kit.bank;

import java.util.Arrays;

/** Every value that one integer has had, at eight bytes a version. */
final class Versions {
  static final int ABSENT = Integer.MIN_VALUE;

  /** The revision is the high half and the value the low half, so the array is sorted. */
  private long[] versions = new long[2];

  private int size;

  /** Revisions come in order; a second value at one revision replaces the first. */
  void set(long revision, int value) {
    if (size > 0 && versions[size - 1] >> Integer.SIZE == revision) {
      size--;
    } else if (size == versions.length) {
      versions = Arrays.copyOf(versions, size + size / 2);
    }
    versions[size++] = ((long) Math.toIntExact(revision) << Integer.SIZE) | (value & 0xffffffffL);
  }

  /** The value at a revision, or {@link #ABSENT} before the first. */
  int at(long revision) {
    long next = (revision + 1) << Integer.SIZE;
    int after = size;
    if (size > 0 && versions[size - 1] >= next) {
      int found = Arrays.binarySearch(versions, 0, size, next);
      after = found >= 0 ? found : -found - 1;
    }
    return after == 0 ? ABSENT : (int) versions[after - 1];
  }
}
