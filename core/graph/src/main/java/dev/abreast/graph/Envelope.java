package dev.abreast.graph;

import dev.abreast.graph.memory.Bytes;

/**
 * What precedes an encoded commit that needs a {@link FeatureLevel} above the first: an empty
 * commit whose deadline is minus that level. So it may safely meet a node of any release. At too
 * low a level only the envelope is read, and it has expired.
 */
public final class Envelope {
  private static final int BYTES = envelope(FeatureLevel.NEWEST).length;

  private Envelope() {}

  /** The number of the lowest feature level at which an encoded commit can be applied. */
  public static int levelNeeded(byte[] commit) {
    return commitStart(commit) == 0 ? 1 : (int) -new Bytes(0).wrap(commit).longAt(2);
  }

  /** Where an encoded commit starts, after its envelope if it has one. */
  public static int commitStart(byte[] commit) {
    return (commit[1] & CommitFormat.IS_ENVELOPE) == 0 ? 0 : BYTES;
  }

  /** Makes an encoded commit, which has no envelope yet, need a level above the first. */
  static byte[] needing(FeatureLevel level, byte[] commit) {
    return envelope(level).write(commit, 0, commit.length).toArray();
  }

  private static Bytes envelope(FeatureLevel level) {
    Bytes envelope =
        new Bytes()
            .writeByte(CommitFormat.VERSION)
            .writeByte(CommitFormat.IS_ENVELOPE | CommitFormat.HAS_DEADLINE);
    // A body of three empty lists, and no guards.
    return envelope.writeLong(-level.number()).writeSized(new byte[3]).writeVarint(0);
  }
}
