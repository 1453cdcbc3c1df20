package dev.abreast.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A restored cluster, whose only copy is lost after its voters have met. */
class FoundingLossTest extends PlayedVotersTestBase {
  @Test
  void theFounderThatComesBackEmptyIsNotAdmitted() throws Exception {
    Played empty = play(2);
    others.forEach(played -> played.position = LogPosition.NONE);
    start();

    empty.awaitRounds(5);

    assertThat(node.waitingFor()).contains("no voter holds the data of cluster id");
  }

  @Test
  void theOthersKeepTheirFloor() throws Exception {
    Played founder = play(2);
    Played empty = others.getLast();
    founder.position = LogPosition.FOUNDING;
    empty.position = LogPosition.NONE;
    startAndAwaitAdmission();

    founder.nonce = () -> 2;
    founder.position = LogPosition.NONE;
    founder.awaitRounds(5);

    assertThat(empty.winsVote(2, LogPosition.NONE)).isFalse();
  }
}
