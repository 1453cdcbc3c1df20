package dev.abreast.graph;

import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Outcome;
import dev.abreast.model.Rows;
import dev.abreast.protocol.StoredJson;
import java.util.List;

/** The results and refusals of commits, as they are kept and as they travel between nodes. */
public final class OutcomeCodec {
  /** The outcome of a commit that needs a higher level than the cluster has. */
  public static final Failure LEVEL_TOO_LOW =
      new Failure(
          ErrorCode.UNSUPPORTED,
          "this commit uses a feature that the cluster gains once every voter has been upgraded");

  private OutcomeCodec() {}

  /** Whether it is {@link #LEVEL_TOO_LOW}, which may have come from another node. */
  public static boolean isLevelTooLow(Outcome outcome) {
    return outcome instanceof Failure failure && failure.is(LEVEL_TOO_LOW);
  }

  /** What a commit's Cypher changes returned, as it travels between nodes. */
  public static byte[] encodeResults(List<Rows> results) {
    return StoredJson.encodeResults(results);
  }

  public static List<Rows> decodeResults(byte[] results) {
    return StoredJson.decodeResults(results, 0, results.length);
  }
}
