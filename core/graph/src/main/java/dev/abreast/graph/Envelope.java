package dev.abreast.graph;

import static dev.abreast.model.ErrorCode.BAD_REQUEST;
import static dev.abreast.model.ErrorCode.TOO_LARGE;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.graph.layout.Values;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.CompoundType;
import dev.abreast.model.Definition;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.Limits;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import dev.abreast.model.RetryKey;
import dev.abreast.model.Rows;
import dev.abreast.model.Stage;
import dev.abreast.model.Target;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.protocol.DefinitionJson;
import dev.abreast.protocol.StoredJson;
import dev.abreast.transaction.Program;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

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
    Bytes envelope = new Bytes().writeByte(CommitFormat.VERSION).writeByte(CommitFormat.IS_ENVELOPE | CommitFormat.HAS_DEADLINE);
    // A body of three empty lists, and no guards.
    return envelope.writeLong(-level.number()).writeSized(new byte[3]).writeVarint(0);
  }

}
