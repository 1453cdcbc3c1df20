package dev.abreast.graph.apply;

import dev.abreast.graph.Block;
import dev.abreast.model.JobStep;
import java.util.ArrayList;
import java.util.List;

/** Reads what the commits of a block asked of jobs, and did to them. */
public final class BlockJobSteps {
  private BlockJobSteps() {}

  /** The steps of each of its revisions, in order. */
  public static List<List<JobStep>> of(Block block) {
    List<List<JobStep>> steps = new ArrayList<>();
    EncodedCommit reader = new EncodedCommit();
    int end = BlockKeys.startIn(block);
    for (int at = Block.HEADER_BYTES; at < end; ) {
      if (StagedBody.startsAt(block.bytes(), at)) {
        StagedBody staged = StagedBody.at(block.bytes(), at);
        steps.add(staged.jobSteps());
        at = staged.to();
      } else {
        reader.openBody(block.bytes(), at);
        steps.add(reader.jobSteps());
        at = reader.guardsAt;
      }
    }
    return steps;
  }
}
