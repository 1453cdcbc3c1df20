package dev.abreast.graph;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.graph.memory.Bytes;
import java.util.UUID;

/**
 * What precedes an encoded commit that needs a {@link FeatureLevel} above the first: an empty
 * commit whose deadline is minus that level. So it may safely meet a node of any release. At too
 * low a level only the envelope is read, and it has expired.
 *
 * <p>From level 4, a flag may say that the hash of a console's subject lies between the two.
 */
public final class Envelope {
  public static final long NO_SUBJECT = 0;

  private static final int BYTES = envelope(FeatureLevel.NEWEST).length;

  /** To a lower level it means a field that an expired commit has no use for. */
  private static final int HAS_SUBJECT = CommitFormat.HAS_FOLLOWS;

  private Envelope() {}

  /** The number of the lowest feature level at which an encoded commit can be applied. */
  public static int levelNeeded(byte[] commit) {
    return commitStart(commit) == 0 ? 1 : (int) -new Bytes(0).wrap(commit).longAt(2);
  }

  /** Where an encoded commit starts, after its envelope if it has one. */
  public static int commitStart(byte[] commit) {
    if ((commit[1] & CommitFormat.IS_ENVELOPE) == 0) {
      return 0;
    }
    return (commit[1] & HAS_SUBJECT) == 0 ? BYTES : BYTES + Long.BYTES;
  }

  /** What stands for the subject of an encoded commit, or {@link #NO_SUBJECT}. */
  public static long subjectOf(byte[] commit) {
    return commitStart(commit) > BYTES ? new Bytes(0).wrap(commit).longAt(BYTES) : NO_SUBJECT;
  }

  /**
   * A copy of a console's commit that counts toward its subject's shares, and so needs level 4. The
   * subject is no part of what a retry must repeat. Its hash is one that nobody can match at will.
   */
  public static byte[] withSubject(byte[] commit, String subject) {
    long hash = UUID.nameUUIDFromBytes(subject.getBytes(UTF_8)).getLeastSignificantBits();
    Bytes out = envelope(FeatureLevel.FOUR).writeLong(hash);
    out.data[1] |= (byte) HAS_SUBJECT;
    return out.write(commit, commitStart(commit), commit.length).toArray();
  }

  /** A copy of an encoded commit that needs a higher level. It must use no name. */
  public static byte[] raisedTo(FeatureLevel level, byte[] commit) {
    return envelope(level).write(commit, commitStart(commit), commit.length).toArray();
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
