package dev.abreast.graph.apply;

import dev.abreast.graph.Block;
import dev.abreast.graph.FeatureLevel;

/** Finds the commits that store named queries, writes or policies, without applying any. */
public final class DefiningCommits {
  private final EncodedCommit reader = new EncodedCommit();

  /** Whether a commit in a log entry of this level is one. The log may yet refuse it. */
  public boolean isOne(byte[] commit, FeatureLevel level) {
    reader.open(commit, level);
    return !reader.awaitsLevel && isAtOne();
  }

  /** Whether a block holds one. */
  public boolean areIn(Block block) {
    int end = BlockKeys.startIn(block);
    for (int at = Block.HEADER_BYTES; at < end; ) {
      if (StagedBody.startsAt(block.bytes(), at)) {
        at = StagedBody.at(block.bytes(), at).to();
      } else {
        reader.openBody(block.bytes(), at);
        if (isAtOne()) {
          return true;
        }
        at = reader.guardsAt;
      }
    }
    return false;
  }

  private boolean isAtOne() {
    return reader.isDefinition() && reader.constraintCommand() == null;
  }
}
