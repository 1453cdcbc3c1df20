package dev.abreast.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.graph.GraphOptions;
import dev.abreast.model.Committed;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.raft.Ports;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole nodes that have been both a voter and a replica. */
class FormerVoterTest extends NodesTestBase {
  @Test
  void aFormerVoterThatHasRunAsAReplicaNeverLeadsAlone() throws Exception {
    startVoters(3);
    Address founder = voters.getFirst();
    awaitReady();
    Replication other = nodes.get(voters.getLast());
    await(() -> other.removeVoter(founder).handle((_, failure) -> failure == null).join());
    stop(founder);
    start(founder, voters.subList(1, 3));
    await(() -> Files.exists(data(founder).resolve("raft/former-voter")));
    stop(founder);
    start(founder);
    stop(founder);

    assertThatThrownBy(() -> start(founder, List.of(founder))).hasMessageContaining("only voter");
  }

  @Test
  void aVoterThatWasAddedBackKeepsItsVoteThoughItStopsAtOnce() throws Exception {
    startVoters(3);
    awaitReady();
    Address back = voters.getLast();
    Replication first = nodes.get(voters.getFirst());
    Path mark = data(back).resolve("raft/former-voter");
    stop(back);
    await(() -> first.removeVoter(back).handle((_, e) -> e == null).join());
    start(back, voters.subList(0, 2));
    await(() -> Files.exists(mark));
    stop(back);
    start(back);
    await(() -> first.addVoter(back).handle((_, e) -> e == null).join());
    awaitReady();

    stop(back);

    assertThat(mark).doesNotExist();
  }

  @Test
  void aVoterStartedWithAListThatLacksItGetsItsVoteBack() throws Exception {
    startVoters(3);
    awaitReady();
    Address hidden = voters.getLast();
    stop(hidden);

    Replication replica = start(hidden, voters.subList(0, 2));
    List<Address> corrected = replica.mustRestart().get();
    // With a graph, it could copy another or save its own, in the place of its log.
    assertThat(replica.hasGraph()).isFalse();
    stop(hidden);
    start(hidden, corrected);

    assertThat(corrected).containsExactlyInAnyOrderElementsOf(voters);
    awaitReady();
    stop(voters.getFirst());
    await(() -> commit(nodes.get(hidden), 1, 10).getFirst() instanceof Committed);
  }

  @ParameterizedTest
  @ValueSource(strings = {"promoted standby", "earlier release", "taken off its list"})
  void afterAFullStopAVoterWithAListThatLacksItGetsItsVoteBack(String kind) throws Exception {
    startVoters(3);
    awaitReady();
    Address hidden = voters.getLast();
    List<Address> stale = List.of(voters.getFirst(), Ports.free(), Ports.free());
    switch (kind) {
      case "promoted standby" -> restartAsPromoted(hidden, stale);
      case "earlier release" -> Files.delete(data(hidden).resolve("raft/listed"));
      default -> stale = voters.subList(0, 2);
    }
    voters.forEach(this::stop);
    start(voters.get(0));

    List<Address> corrected = start(hidden, stale).mustRestart().get();

    assertThat(corrected).containsExactlyInAnyOrderElementsOf(voters);
  }

  @Test
  void aPromotedStandbyGetsItsVoteBackBesideAnEmptiedVoterThatItsListLacks() throws Exception {
    startVoters(3);
    awaitReady();
    Address promoted = voters.getLast();
    List<Address> stale = List.of(voters.getFirst(), Ports.free(), Ports.free());
    restartAsPromoted(promoted, stale);
    voters.forEach(this::stop);
    Files.move(data(voters.get(1)), folder.resolve("lost"));
    startAllBut(promoted);

    Replication replica = start(promoted, stale);
    await(() -> replica.mustRestart().isDone() || replica.waitingFor().contains("an old copy"));

    assertThat(replica.mustRestart()).isDone();
    assertThat(replica.mustRestart().get()).containsExactlyInAnyOrderElementsOf(voters);
  }

  /** For all that it knows, it was replaced, and the two others are on old disks. */
  @Test
  void aVoterThatWasTakenOffItsListWaitsForTheOneNamedInItsPlace() throws Exception {
    startVoters(3);
    awaitReady();
    voters.forEach(this::stop);
    startAllBut(voters.getLast());
    List<Address> edited = List.of(voters.get(0), voters.get(1), Ports.free());

    Replication replica = start(voters.getLast(), edited);
    await(() -> replica.mustRestart().isDone() || replica.waitingFor().contains("an old copy"));

    assertThat(replica.mustRestart()).isNotDone();
  }

  @Test
  void votersWhoseListsAllLackThemGetTheirVotesBackFromTheirOwnLogs() throws Exception {
    List<Address> stale = List.of(Ports.free(), Ports.free(), Ports.free());
    startVoters(3);
    awaitReady();
    for (Address voter : voters) {
      restartAsPromoted(voter, stale);
    }
    voters.forEach(this::stop);

    List<Address> corrected = start(voters.getFirst(), stale).mustRestart().get();

    assertThat(corrected).containsExactlyInAnyOrderElementsOf(voters);
  }

  @Test
  void aVoterThatWasToldToBeAReplicaDoesNotVoteOnItsOwnWord() throws Exception {
    startVoters(3);
    awaitReady();
    voters.forEach(this::stop);
    String other = voters.getLast().toString();

    Replication replica = start(voters.getFirst(), List.of(Ports.free()));
    // Only its own log names that voter.
    await(() -> replica.mustRestart().isDone() || replica.waitingFor().contains(other));

    assertThat(replica.mustRestart()).isNotDone();
  }

  /** For all that it knows, it was removed, and the two others are on old disks among five. */
  @Test
  void aListOfMoreVotersThanTheLogsNameKeepsANodeFromVoting() throws Exception {
    startVoters(3);
    awaitReady();
    voters.forEach(this::stop);
    Replication old = start(voters.getFirst());
    await(() -> String.valueOf(old.waitingFor()).contains(voters.getLast().toString()));
    List<Address> five =
        List.of(voters.get(0), voters.get(1), Ports.free(), Ports.free(), Ports.free());

    Replication replica = start(voters.getLast(), five);
    await(() -> replica.mustRestart().isDone() || replica.waitingFor().contains("" + five.get(4)));

    assertThat(replica.mustRestart()).isNotDone();
  }

  @Test
  void aVoterOfAnotherClusterIsToldToUseAnEmptyFolder() throws Exception {
    startVoters(1);
    Address stranger = Ports.free();
    start(stranger, List.of(stranger));
    awaitReady();
    stop(stranger);

    Replication replica = start(stranger, voters);
    await(() -> replica.waitingFor().contains("belongs to cluster"));

    assertThat(replica.waitingFor()).contains("an empty folder");
  }

  @Test
  void aNewcomerThatWasNeverAddedIsReadyAsAReplicaThoughAVoterIsDown() throws Exception {
    startVoters(3);
    awaitReady();
    stop(voters.getLast());
    Address newcomer = Ports.free();
    start(newcomer, List.of(voters.get(0), voters.get(1), newcomer)).foundRemoved().get();
    stop(newcomer);

    Replication replica = start(newcomer);
    await(() -> replica.ready() || String.valueOf(replica.waitingFor()).contains("--advertise"));

    assertThat(replica.waitingFor()).isNull();
  }

  @Test
  void aVoterOnAnOldDiskCannotGiveARemovedVoterItsVoteBack() throws Exception {
    startVoters(3);
    awaitReady();
    Address old = voters.getFirst();
    Address removed = voters.getLast();
    Path snapshot = folder.resolve("snapshot");
    stop(old);
    copy(data(old), snapshot);
    start(old);
    awaitReady();
    stop(removed);
    await(() -> nodes.get(old).removeVoter(removed).handle((_, e) -> e == null).join());
    Replication outsider = start(removed);
    outsider.foundRemoved().get();
    stop(removed);
    start(removed, voters.subList(0, 2));
    awaitReady();
    await(() -> Files.exists(data(removed).resolve("raft/former-voter")));
    List.copyOf(nodes.keySet()).forEach(this::stop);
    Files.move(data(old), folder.resolve("lost"));
    Files.move(snapshot, data(old));

    start(old);
    Replication replica = start(removed, voters.subList(0, 2));
    await(() -> replica.waitingFor().contains("correct --voters"));
    stop(removed);

    assertThat(replica.mustRestart()).isNotDone();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aVotersFolderAtAnotherAddressIsNotReadyUntilThatVoterIsRemoved(boolean knowsItsAddress)
      throws Exception {
    startVoters(3);
    awaitReady();
    Address moved = voters.getLast();
    Address mistyped = Ports.free();
    stop(moved);
    Files.move(data(moved), data(mistyped));
    if (!knowsItsAddress) {
      Files.delete(data(mistyped).resolve("raft/address"));
    }

    Replication replica = start(mistyped);
    await(() -> replica.ready() || String.valueOf(replica.waitingFor()).contains("--advertise"));

    assertThat(replica.waitingFor()).contains(moved.toString(), mistyped.toString());
    assertThat(data(mistyped).resolve("raft/former-voter")).doesNotExist();
    Replication first = nodes.get(voters.getFirst());
    await(() -> first.removeVoter(moved).handle((_, e) -> e == null).join());
    awaitReady();
  }

  @Test
  void aRemovedVoterIsReadyAsAReplicaAtAnyAddressThoughAnotherVoterIsDown() throws Exception {
    startVoters(4);
    awaitReady();
    Address removed = voters.removeLast();
    Address elsewhere = Ports.free();
    stop(removed);
    Replication first = nodes.get(voters.getFirst());
    await(() -> first.removeVoter(removed).handle((_, e) -> e == null).join());
    stop(voters.getLast());
    Files.move(data(removed), data(elsewhere));

    await(start(elsewhere)::ready);

    assertThat(nodes.get(elsewhere).voters()).containsExactlyInAnyOrderElementsOf(voters);
  }

  private void restartAsPromoted(Address voter, List<Address> ownList) throws Exception {
    stop(voter);
    ReplicationConfig promoted = config(voter, voters, ownList, GraphOptions.DEFAULT);
    nodes.put(voter, Replication.start(promoted, new Deaf()));
    awaitReady();
  }

  /** Returns once each of the others is waiting for that voter. */
  private void startAllBut(Address absent) throws Exception {
    for (Address voter : voters) {
      if (!voter.equals(absent)) {
        Replication node = start(voter);
        await(() -> String.valueOf(node.waitingFor()).contains(absent.toString()));
      }
    }
  }
}
