package dev.abreast.replication.storage;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Revisions that one history has passed through, in rising order, and its digest at each. */
@SuppressWarnings("NonApiType") // They are read from JSON, and may be a million long.
public record Ancestors(LongArrayList revisions, LongArrayList digests) {
  /** Checks the parts, which may come from a file. */
  public Ancestors {
    if (revisions.size() != digests.size()) {
      throw new IllegalArgumentException("each revision needs one digest");
    }
  }

  public static Ancestors none() {
    return new Ancestors(new LongArrayList(), new LongArrayList());
  }

  /** The digest at a revision, or null if that is not among them. */
  public @Nullable Long digestAt(long revision) {
    int at = Arrays.binarySearch(revisions.elements(), 0, size(), revision);
    return at < 0 ? null : digests.getLong(at);
  }

  public boolean has(long revision, long digest) {
    return Long.valueOf(digest).equals(digestAt(revision));
  }

  static Ancestors decode(ByteBuffer pairs) {
    Ancestors all = none();
    while (pairs.hasRemaining()) {
      all.add(pairs.getLong(), pairs.getLong());
    }
    return all;
  }

  ByteBuffer encode() {
    ByteBuffer pairs = ByteBuffer.allocate(size() * 2 * Long.BYTES);
    for (int i = 0; i < size(); i++) {
      pairs.putLong(revisions.getLong(i)).putLong(digests.getLong(i));
    }
    return pairs.flip();
  }

  int size() {
    return revisions.size();
  }

  boolean endsIn(long revision, long digest) {
    int last = size() - 1;
    return last >= 0 && revisions.getLong(last) == revision && digests.getLong(last) == digest;
  }

  void add(long revision, long digest) {
    revisions.add(revision);
    digests.add(digest);
  }

  void dropFrom(long revision) {
    while (size() > 0 && revisions.topLong() >= revision) {
      revisions.popLong();
      digests.popLong();
    }
  }
}
