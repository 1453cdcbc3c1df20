package dev.abreast.graph.apply;

import dev.abreast.graph.FeatureLevel;
import dev.abreast.model.HalfLoaded;
import java.util.stream.IntStream;

/**
 * At feature levels 9 and 10, where an import kept its place in a vertex, let it do so in a full
 * graph. Their logs need it to replay.
 */
final class ImportAllowance {
  private static final int BYTES_PAST_LIMIT = 256 << 10;
  private static final int MOST_COMMIT_BYTES = 64 << 10;

  private ImportAllowance() {}

  /** Whether a commit is free of the limit, as a small one that names only an import's vertices. */
  static boolean covers(EncodedCommit commit, GraphLimit limit, FeatureLevel level) {
    return level.atLeast(FeatureLevel.NINE)
        && !level.keepsJobs()
        && Math.abs(limit.bytes() - limit.usedBytes()) < BYTES_PAST_LIMIT
        && commit.guardsAt - commit.sizeAt <= MOST_COMMIT_BYTES
        && commit.vertexCount > 0
        && IntStream.range(0, commit.vertexCount)
            .allMatch(place -> commit.vertexId(place).label().equals(HalfLoaded.MARK.label()));
  }
}
