package dev.abreast.graph;

import dev.abreast.graph.apply.Decision;
import dev.abreast.graph.apply.QueryGuards;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.model.Commit;
import dev.abreast.model.RetryKey;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The layout of an encoded commit, and what its header says.
 *
 * <pre>
 * commit  = [envelope] version flags [deadline] [writer seq hash] [definitions] [request] size body guards [statements] [stage] trailer
 * request = hash claims-used claims-held is-look-up, if it needs feature level 3 and has the two before
 * body    = count name...  count (name id)...  count change...
 * guards  = count guard...
 * statements = count (changes-before query)...
 * stage   = name part is-last length-of-these
 * query   = text parameters
 * trailer = [follows] [origin number] [verdicts]
 * </pre>
 *
 * <p>Names and vertices are listed once, and referred to by their place, so the writer can look up
 * a batch's vertices ahead of time. A {@link Block} holds the bodies as they are.
 *
 * <p>The first {@link FeatureLevel} never reads the trailer. From level 7, the log holds no query.
 * A decided commit has its {@link Decision} before {@code size}, the plain changes that it came to
 * in its body, a lone flag for each guard by query, and no statements or verdicts.
 */
public final class CommitFormat {
  public static final int VERSION = 1;

  /** The version of a commit that has a stage. */
  public static final int STAGED_VERSION = 2;

  /** The versions of those two with a {@link Decision}, from feature level 7. */
  public static final int DECIDED_VERSION = 3;

  public static final int DECIDED_STAGED_VERSION = 4;

  public static final int HAS_DEADLINE = 1;
  public static final int HAS_RETRY_KEY = 2;
  static final int IS_ENVELOPE = 4;
  public static final int HAS_FOLLOWS = 8;
  public static final int HAS_ORIGIN = 16;
  public static final int HAS_QUERIES = 32;
  public static final int HAS_VERDICTS = 64;
  public static final int USES_NAMES = 128;

  // A body with no changes may end in one of these and a file of definitions.
  static final int ADDS_DEFINITIONS = 1;
  public static final int REPLACES_ALL_DEFINITIONS = 2;

  /** Or, from feature level 8, in this and a command for the constraints. */
  public static final int COMMANDS_CONSTRAINTS = 3;

  // A change starts with one of these, and the flags of its update.
  public static final int PUT = 0;
  public static final int DELETE = 1;
  public static final int LINK = 2;
  static final int UNLINK = 3;
  public static final int KIND_MASK = 3;
  public static final int REPLACE = 4;
  public static final int IF_EXISTS = 8;

  // A guard starts with these flags.
  public static final int MUST_EXIST = 1;
  public static final int OF_EDGES = 2;
  // A query follows. With the second of these, so do a name and a digest.
  public static final int BY_QUERY = 4;
  public static final int UNCHANGED = 8;

  // An edge or a pattern is: these flags, from, type, to and key, less those that are open.
  public static final int ANY_FROM = 1;
  public static final int ANY_TO = 2;
  public static final int ANY_KEY = 4;

  /** In place of the definitions' revision, which 0 leaves unchecked. It needs feature level 4. */
  public static final long NEVER_DEFINED = Long.MAX_VALUE - 1;

  /** In place of that revision, one that never fits. */
  public static final long OTHER_DEFINITIONS = Long.MAX_VALUE;

  private CommitFormat() {}

  /** Whether an encoded commit has a guard by query or a Cypher change. */
  public static boolean hasQueries(byte[] commit) {
    return (commit[Envelope.commitStart(commit) + 1] & HAS_QUERIES) != 0;
  }

  /** Whether it still holds those queries. */
  public static boolean isUndecided(byte[] commit) {
    return hasQueries(commit) && commit[Envelope.commitStart(commit)] < DECIDED_VERSION;
  }

  /** Whether an encoded commit has a guard that only a build from before release 0.3.0 can read. */
  public static boolean isUnreleased(byte[] commit) {
    return isUndecided(commit) && QueryGuards.hasShortDigest(commit);
  }

  /** Whether an encoded commit has a writer and a seq, and so is safe to send again. */
  public static boolean hasRetryKey(byte[] commit) {
    return (commit[Envelope.commitStart(commit) + 1] & HAS_RETRY_KEY) != 0;
  }

  /**
   * A copy of an encoded commit that says where it entered the cluster. The log refuses it after a
   * commit of the same origin with a higher number.
   *
   * @param number from 1
   */
  public static byte[] withOrigin(byte[] commit, long origin, long number) {
    Bytes out = new Bytes(0).wrap(Arrays.copyOf(commit, commit.length + 2 * Long.BYTES));
    out.data[Envelope.commitStart(commit) + 1] |= (byte) HAS_ORIGIN;
    out.setLong(commit.length, origin);
    out.setLong(commit.length + Long.BYTES, number);
    return out.data;
  }

  /** What {@link #withOrigin} gave an encoded commit, or 0. */
  public static long originOf(byte[] commit) {
    int flags = commit[Envelope.commitStart(commit) + 1];
    if ((flags & HAS_ORIGIN) == 0) {
      return 0;
    }
    Bytes in = new Bytes(0).wrap(commit);
    int end =
        (flags & HAS_VERDICTS) == 0 ? commit.length : (int) in.longAt(commit.length - Long.BYTES);
    return in.longAt(end - 2 * Long.BYTES);
  }

  /**
   * A copy of a commit from {@link CommitCodec#defining} that is safe to send again. Every level
   * that has definitions reads the key as it does any commit's.
   */
  public static byte[] withRetryKey(byte[] defining, RetryKey key) {
    int flagsAt = Envelope.commitStart(defining) + 1;
    return new Bytes()
        .write(defining, 0, flagsAt)
        .writeByte(HAS_RETRY_KEY)
        .writeSized(key.writer().getBytes(StandardCharsets.UTF_8))
        .writeVarint(key.seq())
        .writeLong(new Bytes(0).wrap(defining).hash())
        .write(defining, flagsAt + 1, defining.length)
        .toArray();
  }

  /**
   * Has a commit from {@link CommitCodec#defining} apply only while the definitions are those of a
   * revision, and only from a feature level on. Neither is part of what its retry key stands for,
   * so they are added after the key.
   */
  public static byte[] whileDefinedAt(
      byte[] defining, long definitionsRevision, FeatureLevel leastLevel) {
    FeatureLevel level =
        leastLevel.max(definitionsRevision == NEVER_DEFINED ? FeatureLevel.FOUR : FeatureLevel.TWO);
    int start = Envelope.commitStart(defining);
    Bytes in = new Bytes(0).wrap(defining).seek(start + 2);
    NamedRequest request = null;
    if (hasRetryKey(defining)) {
      in.readString();
      in.readVarlong();
      request = new NamedRequest(in.readLong(), ClaimHashes.NONE, ClaimHashes.NONE, false);
    }
    Bytes guarded = new Bytes().write(defining, start, in.at).writeVarint(definitionsRevision);
    guarded.data[1] |= (byte) USES_NAMES;
    if (request != null && definitionsRevision != 0 && level.atLeast(FeatureLevel.THREE)) {
      request.write(guarded);
    }
    return Envelope.needing(level, guarded.write(defining, in.at, defining.length).toArray());
  }

  /** The deadline of an encoded commit, or {@link Commit#NO_DEADLINE}. */
  public static long deadlineOf(byte[] commit) {
    Bytes in = new Bytes(0).wrap(commit).seek(Envelope.commitStart(commit) + 1);
    return (in.readByte() & HAS_DEADLINE) == 0 ? Commit.NO_DEADLINE : in.readLong();
  }

  /** The writer that an encoded commit names, or null. */
  public static @Nullable String writerOf(byte[] commit) {
    return hasRetryKey(commit) ? atWriter(commit).readString() : null;
  }

  private static Bytes atWriter(byte[] commit) {
    Bytes in = new Bytes(0).wrap(commit).seek(Envelope.commitStart(commit) + 1);
    if ((in.readByte() & HAS_DEADLINE) != 0) {
      in.readLong();
    }
    return in;
  }
}
