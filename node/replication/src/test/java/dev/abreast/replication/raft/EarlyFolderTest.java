package dev.abreast.replication.raft;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Failure;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.storage.DataFolder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A voter starts on a folder of a release that could grow a cluster without limit. */
class EarlyFolderTest extends PlayedVotersTestBase {
  @Test
  void anOnlyVoterAsksOnceAfterACrash() throws Exception {
    crashAtLevel(6, 0);

    assertAsks();

    Files.createFile(root.resolve("is-current"));
    commitAndCrash();
    assertLeadsUnasked();
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "2, 0", "6, 0", "1, 1", "6, 2", "6, 4"})
  void itAsksAfterACleanStopTooAtAnyEarlyLevelAndSize(int level, int played) throws Exception {
    startAtLevel(level, played);
    commit();
    node.close();
    others.forEach(other -> other.up = false);

    assertAsks();
  }

  @Test
  void itStillGivesWayToTheClusterThatHasOutgrownIt() throws Exception {
    crashAtLevel(6, 0);
    folder.raiseEpoch(1);
    assertAsks();
    Played other = new Played();
    others.add(other);
    other.epoch = 2;

    other.transport.tell(self, Transport.Channel.CONTROL, other.status());

    assertThat(machine.failures.poll(TIMEOUT_SECONDS, SECONDS))
        .isInstanceOf(DivergedException.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void oneOfSeveralTakesAnothersWordAndGivesNoneMeanwhile(int played) throws Exception {
    crashAtLevel(6, played);
    Played other = others.getFirst();
    others.forEach(each -> each.up = false);

    assertAsks();
    assertThat(other.send(other.transport, RaftMessages.Ask.STATUS).join())
        .isNotInstanceOf(VoterStatus.class);

    others.forEach(each -> each.up = true);
    await(node::leads);
  }

  @Test
  void itAsksTheOtherOfItsPairThoughOnlyItsLogNamesThatOne() throws Exception {
    crashAtLevel(6, 1);

    start(List.of(self));

    await(node::leads);
  }

  @Test
  void oneThatHasHeardOfLaterVotersNeverVouchesForTheOtherOfItsPair() throws Exception {
    crashAtLevel(6, 1);
    List<Address> pair = everyone();
    Played other = others.getFirst();
    other.position = new LogPosition(99, 99);
    others.add(new Played());
    others.getLast().up = false;

    for (int run = 0; run < 2; run++) {
      start(pair);
      await(() -> String.valueOf(node.waitingFor()).contains("to hear from"));
      Transport links = other.newLinks();
      Object answer = other.send(links, RaftMessages.Ask.STATUS).join();
      links.close();
      assertThat(answer)
          .isInstanceOfSatisfying(VoterStatus.class, said -> assertThat(said.whole()).isFalse());
      assertThat(root.resolve("is-current")).doesNotExist();
      node.close();
      other.up = false;
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aChangeThatHasOnlyBegunLeavesItInDoubtUntilTheNewcomerCanVouch(boolean newcomerComes)
      throws Exception {
    crashAtLevel(6, 1);
    Played other = others.getFirst();
    Played newcomer = new Played();
    others.add(newcomer);
    newcomer.up = false;
    for (Played played : others) {
      played.clusterId = folder.clusterId();
      played.position = new LogPosition(99, 99);
      played.joining = List.of(newcomer.address);
    }

    start();
    other.awaitRounds(3);

    assertThat(asks()).isTrue();
    if (newcomerComes) {
      newcomer.up = true;
    } else {
      Files.createFile(root.resolve("is-current"));
    }
    await(() -> !asks());
    Transport links = other.newLinks();
    Object answer = other.send(links, RaftMessages.Ask.STATUS).join();
    links.close();
    assertThat(answer)
        .isInstanceOfSatisfying(
            VoterStatus.class, said -> assertThat(said.whole()).isEqualTo(!newcomerComes));
  }

  @Test
  void itLearnsOfLaterVotersFromOneThatSpeaksToIt() throws Exception {
    crashAtLevel(6, 1);
    others.getFirst().up = false;
    assertAsks();
    Played later = new Played();
    others.add(later);
    later.clusterId = folder.clusterId();
    later.position = new LogPosition(99, 99);
    later.barrier = later.position;

    later.send(later.transport, RaftMessages.Ask.STATUS).join();

    await(() -> String.valueOf(node.waitingFor()).startsWith("catching up"));
  }

  @Test
  void itLearnsOfThemAgainIfItIsRestartedBeforeItHasCaughtUp() throws Exception {
    crashAtLevel(6, 1);
    List<Address> pair = everyone();
    Played other = others.getFirst();
    other.position = new LogPosition(99, 99);
    Played later = new Played();
    others.add(later);
    later.up = false;
    start(pair);
    await(() -> String.valueOf(node.waitingFor()).contains("to hear from"));
    node.close();
    other.up = false;
    start(pair);
    later.up = true;
    later.clusterId = folder.clusterId();
    later.position = other.position;
    later.barrier = later.position;

    await(() -> {
      var _ = later.send(later.transport, RaftMessages.Ask.STATUS);
      return String.valueOf(node.waitingFor()).startsWith("catching up");
    });
  }

  @Test
  void aCopyFromBeforeThePairProvesNothing() throws Exception {
    crashAtLevel(6, 1);
    Played other = others.getFirst();
    other.isAlone = true;

    start();
    other.awaitRounds(3);

    assertThat(asks()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"7, 0", "7, 2"})
  void aLaterLevelNeedsNoAnswer(int level, int played) throws Exception {
    crashAtLevel(level, played);

    assertLeadsUnasked();
    assertThat(root.resolve("is-current")).doesNotExist();
  }

  private void assertAsks() throws IOException {
    start();
    await(() -> node.leads() || asks());
    assertThat(node.leads()).isFalse();
  }

  private void assertLeadsUnasked() throws IOException {
    start();
    await(() -> node.leads() || asks());
    assertThat(asks()).isFalse();
  }

  private boolean asks() {
    return String.valueOf(node.waitingFor()).contains("is-current");
  }

  private void startAtLevel(int level, int played) throws IOException {
    machine.level = level;
    folder = DataFolder.open(root);
    for (int i = 0; i < played; i++) {
      others.add(new Played());
    }
    startAsLeader();
  }

  private void crashAtLevel(int level, int played) throws IOException {
    startAtLevel(level, played);
    commitAndCrash();
    others.forEach(other -> other.clusterId = folder.clusterId());
  }

  private void commit() {
    int before = machine.applied.get();
    Watched proposal = new Watched();
    await(() -> node.leads() && node.propose(ByteBuffer.wrap(new byte[] {1}), proposal));
    await(() -> proposal.isCommitted && machine.applied.get() > before);
  }

  /** Of a crash, only the mark that it leaves unsealed matters. */
  private void commitAndCrash() throws IOException {
    await(node::leads);
    commit();
    Path mark = root.resolve("raft/applied");
    Path unsealed = Files.copy(mark, root.resolve("unsealed"));
    node.close();
    Files.move(unsealed, mark, REPLACE_EXISTING);
  }

  private static final class Watched implements Proposal {
    volatile boolean isCommitted;

    @Override
    public void onCommitted() {
      isCommitted = true;
    }

    @Override
    public void onFailed(Failure failure) {}
  }
}
