package dev.abreast.replication.voter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.replication.raft.Ports;
import dev.abreast.replication.voter.Voters.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class WriteOffTest extends VotersTestBase {
  @Test
  void fourOfFiveWaitForTheWriteOffAndThenLoseNothingToAnOldDisk() throws IOException {
    voters.start(5);
    voters.awaitAll(voters.commit(3, 10));
    List<Node> all = voters.all();
    Node old = all.get(2);
    Node gone = all.get(4);
    all.get(0).stop();
    old.stop();
    Path oldDisk = old.saveDisk();
    old.start().awaitRevision(3);
    all.get(1).stop();
    long acknowledged = voters.commit(5, 10);
    cutPower();
    old.restoreDisk(oldDisk);
    for (Node node : all.subList(0, 4)) {
      node.start();
    }
    old.awaitWaitingFor(gone.address.toString());
    voters.assertNobodyLeads();

    voters.writeOff(old, gone);

    assertThat(voters.commit(1, 10)).isEqualTo(acknowledged + 1);
    gone.start();
    voters.awaitAll(acknowledged + 1);
  }

  @Test
  void itDoesNotOutlastThePowerLossThatItWasGivenFor() throws IOException {
    List<Node> left = loseOneOfThree();
    Node gone = voters.all().getLast();
    voters.startEach(left);
    voters.writeOff(left.getFirst(), gone);
    assertThat(voters.commit(1, 10)).isEqualTo(4);

    cutPower();
    voters.startEach(left);

    left.getFirst().awaitWaitingFor(gone.address.toString());
    voters.assertNobodyLeads();
  }

  @Test
  void itIsRefusedWhereCommitsCouldBeLost() throws IOException {
    List<Node> left = loseOneOfThree();
    Node asked = left.getFirst();
    Node emptied = left.getLast();
    Node gone = voters.all().getLast();
    emptied.wipe();
    asked.start().awaitWaitingFor(gone.address.toString());

    assertRefused(asked, List.of(gone), emptied.address + " has not answered");
    assertRefused(asked, List.of(gone, emptied), "no majority");
    assertRefused(asked, List.of(asked), "this very node");
    assertThatThrownBy(asked.voter.writeOff(List.of(Ports.free()))::join)
        .hasMessageContaining("is not a voter");
    emptied.start().awaitWaitingFor(gone.address.toString());
    assertRefused(asked, List.of(emptied), "has just answered");
    assertRefused(asked, List.of(gone), "came back empty or damaged");
    voters.assertNobodyLeads();

    gone.start();
    assertThat(voters.commit(1, 10)).isEqualTo(4);
  }

  private List<Node> loseOneOfThree() throws IOException {
    voters.start(3);
    voters.awaitAll(voters.commit(3, 10));
    cutPower();
    return voters.all().subList(0, 2);
  }

  private void cutPower() throws IOException {
    for (Node node : voters.all()) {
      if (node.voter != null) {
        node.crash();
      }
    }
  }

  private static void assertRefused(Node asked, List<Node> gone, String words) {
    assertThatThrownBy(asked.voter.writeOff(gone.stream().map(node -> node.address).toList())::join)
        .hasMessageContaining(words);
  }
}
