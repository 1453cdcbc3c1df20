package dev.abreast.view.watch;

import dev.abreast.graph.Name;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The changes of a {@link Batch}, packed into longs. Each has all that happened to one subject in
 * one revision. Revisions must not go backwards.
 */
final class Changes {
  enum Kind {
    VERTEX,
    EDGE,
    /** A vertex came or went, and the mask holds the key of its id. */
    ID
  }

  /** An edge is its own identity. That of a vertex, or of its id, is negative. */
  private static final int IDENTITY = 0;

  private static final int MASK = 1;
  private static final int REVISION = 2;
  private static final int STRIDE = 3;
  private static final long OF_VERTEX = Long.MIN_VALUE;
  private static final long OF_ID = OF_VERTEX >> 1;
  private static final int FIRST_CAPACITY = 64;

  private long[] data = new long[FIRST_CAPACITY * STRIDE];
  private @Nullable Name[] labels = new Name[FIRST_CAPACITY];
  private boolean[] ofHubs = new boolean[FIRST_CAPACITY];
  private int size;

  /**
   * A hash table of the newest revision's changes, each as its index plus one. A slot that names an
   * earlier change is free, so the table never needs clearing and stays as small as one revision.
   */
  private int[] slots = new int[FIRST_CAPACITY];

  private int revisionStart;

  int size() {
    return size;
  }

  Kind kind(int change) {
    long identity = data[change * STRIDE + IDENTITY];
    return identity >= 0 ? Kind.EDGE : identity >= OF_ID ? Kind.ID : Kind.VERTEX;
  }

  long subject(int change) {
    long identity = data[change * STRIDE + IDENTITY];
    return identity >= 0 ? identity : identity & ~OF_ID;
  }

  @Nullable Name label(int change) {
    return labels[change];
  }

  long mask(int change) {
    return data[change * STRIDE + MASK];
  }

  long revision(int change) {
    return data[change * STRIDE + REVISION];
  }

  /** Whether routing it has walked many edges. */
  boolean isOfHub(int change) {
    return ofHubs[change];
  }

  void markAsOfHub(int change) {
    ofHubs[change] = true;
  }

  /** Makes a touch a part of an earlier change, and says whether there was one for it. */
  boolean absorb(Kind kind, long subject, @Nullable Name label, long mask, long revision) {
    if (kind == Kind.ID || !isNewest(revision)) {
      return false;
    }
    int earlier = slots[slotOf(identity(kind, subject))] - 1;
    boolean fits = earlier >= revisionStart && Objects.equals(labels[earlier], label);
    if (fits) {
      data[earlier * STRIDE + MASK] |= mask;
    }
    return fits;
  }

  void add(Kind kind, long subject, @Nullable Name label, long mask, long revision) {
    if (size == labels.length) {
      data = Arrays.copyOf(data, 2 * data.length);
      labels = Arrays.copyOf(labels, 2 * size);
      ofHubs = Arrays.copyOf(ofHubs, 2 * size);
    }
    revisionStart = isNewest(revision) ? revisionStart : size;
    data[size * STRIDE + IDENTITY] = identity(kind, subject);
    data[size * STRIDE + MASK] = mask;
    data[size * STRIDE + REVISION] = revision;
    labels[size] = label;
    int unfiled = size++;
    if (2 * (size - revisionStart) > slots.length) {
      slots = new int[4 * slots.length];
      unfiled = revisionStart;
    }
    for (; unfiled < size; unfiled++) {
      slots[slotOf(data[unfiled * STRIDE + IDENTITY])] = unfiled + 1;
    }
  }

  private boolean isNewest(long revision) {
    return size > 0 && revision(size - 1) == revision;
  }

  /** The slot that has an identity, or else the free one where it belongs. */
  private int slotOf(long identity) {
    int slot = (int) HashCommon.mix(identity) & (slots.length - 1);
    while (slots[slot] > revisionStart && data[(slots[slot] - 1) * STRIDE + IDENTITY] != identity) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private static long identity(Kind kind, long subject) {
    return switch (kind) {
      case EDGE -> subject;
      case VERTEX -> subject | OF_VERTEX;
      case ID -> subject | OF_ID;
    };
  }
}
