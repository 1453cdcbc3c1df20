package dev.abreast.replication.voter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.replication.voter.Voters.Node;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Of three voters, C is absent, and A and B have excluded it. */
class AbsentVoterTest extends VotersTestBase {
  private Node a;
  private Node b;
  private Node c;
  private Path earlyDiskOfB;
  private long revision;

  @BeforeEach
  void excludeC() throws IOException {
    voters.absenceMillis = 2_000;
    voters.start(3);
    voters.awaitAll(voters.commit(3, 10));
    b = voters.followers().getFirst();
    b.stop();
    earlyDiskOfB = b.saveDisk();
    b.start().awaitRevision(3);
    c = voters.all().stream().filter(node -> !node.equals(b)).findFirst().orElseThrow();
    a = voters.all().stream().filter(node -> !List.of(b, c).contains(node)).findAny().orElseThrow();
    c.stop();
    revision = voters.commit(3, 10);
    awaitExclusion();
  }

  @Test
  void eitherComesBackFromACrashOnAnyDisk() throws IOException {
    long seed = Long.getLong("seed", 1);
    Random random = new Random(seed);
    for (int round = 0; round < Integer.getInteger("rounds", 6); round++) {
      Node victim = random.nextBoolean() ? voters.leader() : b;
      victim.crash();
      if (round % 3 == 1) {
        victim.wipe();
      } else if (round % 3 == 2 && victim.equals(b)) {
        b.restoreDisk(earlyDiskOfB);
      }
      victim.start();
      assertNextCommitFollows();
      awaitExclusion();
    }

    c.start().awaitRevision(revision);
    b.stop();
    assertNextCommitFollows();
  }

  /** Both on old disks, they might be a minority of five voters by now. */
  @Test
  void afterACrashOfBothTheyWaitForTheThird() throws IOException {
    a.crash();
    b.crash();

    a.start();
    b.start().awaitWaitingFor(c.address.toString());
    voters.assertNobodyLeads();

    c.start();
    assertNextCommitFollows();
  }

  /** For all that A knows, B runs, and would vouch for it after a crash. */
  @Test
  void aVoterThatReturnsIsTakenBackOnlyByBoth() throws IOException {
    letAHoldTheTokenOfC();
    b.crash();
    c.start();

    voters.await("C to be admitted", () -> c.voter.waitingFor() == null);
    a.awaitWaitingFor("write-off " + b.address);
    voters.assertNobodyLeads();

    b.start();
    assertNextCommitFollows();
    voters.awaitAll(revision);
  }

  @Test
  void aPartnerThatIsWrittenOffBindsNoLonger() throws IOException {
    b.crash();
    c.start();
    a.awaitWaitingFor("write-off " + b.address);

    voters.writeOff(a, b);

    assertNextCommitFollows();
  }

  @Test
  void aPartnerThatStopsCleanlyBindsNoLonger() throws IOException {
    letAHoldTheTokenOfC();
    b.stop();

    c.start();

    assertNextCommitFollows();
  }

  @Test
  void onceItIsBackAnOldDiskAndAVoterThatMissedCommitsElectNobody() throws IOException {
    b.crash();
    Path duringExclusion = b.saveDisk();
    b.start();
    c.start();
    voters.awaitAll(revision);
    a.stop();
    revision = voters.commit(3, 10);
    a.start().awaitRevision(revision);
    c.crash();
    b.crash();
    b.restoreDisk(duringExclusion);
    a.crash();

    a.start();
    b.start().awaitWaitingFor(c.address.toString());
    voters.assertNobodyLeads();

    c.start();
    assertNextCommitFollows();
  }

  @Test
  void theClusterCanStillGrowToFive() throws IOException {
    c.start().awaitRevision(revision);

    for (int i = 0; i < 2; i++) {
      Node newcomer = voters.add().start();
      voters.leader().voter.addVoter(newcomer.address).join();
      voters.awaitAll(revision);
    }

    assertThat(voters.leader().voter.voters()).hasSize(5);
  }

  /** Swaps the names if need be, so that A alone can admit C. */
  private void letAHoldTheTokenOfC() throws IOException {
    String token = Files.readString(c.path.resolve("raft/stopped"), StandardCharsets.ISO_8859_1);
    if (token.contains(b.address.toString())) {
      Node holder = b;
      b = a;
      a = holder;
    }
  }

  private void awaitExclusion() {
    for (Node node : List.of(a, b)) {
      voters.await("an exclusion", () -> c.address.equals(node.voter.stats().excluded()));
    }
  }

  private void assertNextCommitFollows() {
    assertThat(voters.commit(1, 10)).isEqualTo(++revision);
  }
}
