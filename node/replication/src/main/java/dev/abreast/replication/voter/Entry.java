package dev.abreast.replication.voter;

import dev.abreast.graph.CommitFormat;
import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.Stamp;
import dev.abreast.graph.Turn;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * What one log entry holds: the leader's stamp, from feature level 7 its turn, and encoded commits.
 * The first byte is the feature level, which is also the version of the format. The stamp's heap
 * comes last, if it is known.
 */
record Entry(Stamp stamp, Turn turn, List<byte[]> commits) {
  /** The leader applies the entry that it made, so that must be the one that others decode. */
  Entry {
    turn = stamp.level().atLeast(FeatureLevel.SEVEN) ? turn : Turn.NONE;
  }

  /** The number of an encoded entry's level, which may be a later release's. */
  static int levelOf(ByteBuffer bytes) {
    return bytes.get(bytes.position());
  }

  static Entry decode(ByteBuffer bytes) {
    FeatureLevel level = FeatureLevel.of(bytes.get());
    long timeMillis = bytes.getLong();
    long steadyMillis = level == FeatureLevel.ONE ? timeMillis : bytes.getLong();
    long limitBytes = level == FeatureLevel.ONE ? Stamp.NO_LIMIT : bytes.getLong();
    Turn turn =
        level.atLeast(FeatureLevel.SEVEN) ? new Turn(bytes.getLong(), bytes.getLong()) : Turn.NONE;
    int count = bytes.getInt();
    List<byte[]> commits = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      byte[] commit = new byte[bytes.getInt()];
      bytes.get(commit);
      commits.add(commit);
    }
    long heapBytes = bytes.hasRemaining() ? bytes.getLong() : Stamp.NO_LIMIT;
    return new Entry(
        new Stamp(level, timeMillis, steadyMillis, limitBytes, heapBytes), turn, commits);
  }

  /**
   * Whether a development build wrote it, which decided level 2 by other rules. A leader of any
   * release that knows the graph's limit also knows the heap.
   */
  boolean isUnreleased() {
    boolean lacksHeap =
        stamp.level() == FeatureLevel.TWO
            && stamp.limitBytes() != Stamp.NO_LIMIT
            && stamp.heapBytes() == Stamp.NO_LIMIT;
    return commits.stream().anyMatch(commit -> lacksHeap || CommitFormat.isUnreleased(commit));
  }

  /** The bytes that these commits take in an entry. */
  static int bytesOf(List<byte[]> commits) {
    int bytes = 0;
    for (byte[] commit : commits) {
      bytes += Integer.BYTES + commit.length;
    }
    return bytes;
  }

  ByteBuffer encode() {
    ByteBuffer bytes = ByteBuffer.allocate(1 + 6 * Long.BYTES + Integer.BYTES + bytesOf(commits));
    bytes.put((byte) stamp.level().number()).putLong(stamp.timeMillis());
    if (stamp.level() != FeatureLevel.ONE) {
      bytes.putLong(stamp.steadyMillis()).putLong(stamp.limitBytes());
    }
    if (stamp.level().atLeast(FeatureLevel.SEVEN)) {
      bytes.putLong(turn.after()).putLong(turn.first());
    }
    bytes.putInt(commits.size());
    for (byte[] commit : commits) {
      bytes.putInt(commit.length).put(commit);
    }
    if (stamp.heapBytes() != Stamp.NO_LIMIT) {
      bytes.putLong(stamp.heapBytes());
    }
    return bytes.flip();
  }
}
