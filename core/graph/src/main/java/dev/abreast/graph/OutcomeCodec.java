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

/** The results and refusals of commits, as they are kept and as they travel between nodes. */
public final class OutcomeCodec {
  /** The outcome of a commit that needs a higher level than the cluster has. */
  public static final Failure LEVEL_TOO_LOW =
      new Failure(
          ErrorCode.UNSUPPORTED,
          "this commit uses a feature that the cluster gains once every voter has been upgraded");

private OutcomeCodec() {}

  /**
   * A commit's outcome, in its own terms if a leader of release 0.2.0 answered for its envelope.
   */
  public static Outcome explain(byte[] commit, Outcome outcome) {
    return outcome instanceof Failure failure
            && failure.code() == ErrorCode.EXPIRED
            && failure.message().startsWith("the deadline was " + -Envelope.levelNeeded(commit) + ",")
        ? LEVEL_TOO_LOW
        : outcome;
  }

  /** What a commit's Cypher changes returned, as it travels between nodes. */
  public static byte[] encodeResults(List<Rows> results) {
    return StoredJson.encodeResults(results);
  }

  public static List<Rows> decodeResults(byte[] results) {
    return StoredJson.decodeResults(results, 0, results.length);
  }

}
