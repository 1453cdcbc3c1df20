package dev.abreast.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.graph.Block;
import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.Graph;
import dev.abreast.graph.GraphOptions;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.Outcome;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.replication.feed.ClientLoad;
import dev.abreast.replication.feed.Role;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.peer.PeerSecurity;
import dev.abreast.replication.raft.Ports;
import dev.abreast.replication.storage.BlockLog;
import dev.abreast.replication.storage.DataFolder;
import dev.abreast.replication.voter.NewCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole nodes in one process, on real sockets and files. */
@Timeout(180)
class ReplicationTest {
  private final Map<Address, Replication> nodes = new LinkedHashMap<>();
  private final List<Address> voters = new ArrayList<>();

  @TempDir Path folder;

  @AfterEach
  void stopNodes() {
    List.copyOf(nodes.values()).reversed().forEach(Replication::close);
  }

  @Test
  void everyNodeTakesCommitsInOrderAndReadsThemBack() throws Exception {
    startVoters(3);
    start(Ports.free());
    start(Ports.free());
    awaitReady();
    long revision = 0;
    for (Replication node : nodes.values()) {
      for (Outcome outcome : commit(node, 500, 10)) {
        assertThat(((Committed) outcome).revision()).isEqualTo(++revision);
      }
      for (Replication other : nodes.values()) {
        assertThat(other.confirm(60_000).get()).isEqualTo(revision);
      }
    }
    awaitSameHistory();
    Replication replica = List.copyOf(nodes.values()).getLast();
    Commit refused =
        new Commit(List.of(new Guard.Exists(new VertexId("None", 1), Map.of())), List.of());
    assertThat(send(replica, refused).get())
        .isInstanceOfSatisfying(
            Failure.class, failure -> assertThat(failure.code()).isEqualTo(ErrorCode.GUARD_FAILED));
    await(() -> replica.summary().nodes() == 5 && replica.hints().size() == 4);
  }

  @Test
  void commitsGoOnAfterTheLeaderStops() throws Exception {
    startVoters(3);
    Replication replica = start(Ports.free());
    awaitReady();
    stop(voters.stream().filter(v -> nodes.get(v).status().role() == Role.LEADER).findAny().get());
    await(() -> commit(replica, 1, 10).getFirst() instanceof Committed);
    awaitSameHistory();
  }

  @Test
  void aReplicaRestartsFromItsOwnFilesEvenIfTheyAreTorn() throws Exception {
    Replication voter = startVoters(1);
    Address address = Ports.free();
    start(address);
    awaitReady();
    for (int i = 0; i < 100; i++) {
      commit(voter, 1, 1 << 20);
    }
    awaitSameHistory();
    await(() -> !files(address, "checkpoints", ".checkpoint").isEmpty());
    stop(address);
    Path segment = files(address, "blocks", ".blocks").getLast();
    byte[] whole = Files.readAllBytes(segment);
    Files.write(segment, Arrays.copyOf(whole, whole.length - 10));
    stop(voters.getFirst());

    Replication replica = start(address);
    await(() -> replica.graph().revision() == 99);
    assertThat(replica.verified()).isFalse();
    start(voters.getFirst());
    awaitSameHistory();
  }

  @Test
  void aReplicaThatNoRingReachesCopiesTheGraph() throws Exception {
    Replication first = startVoters(1);
    awaitReady();
    while (files(voters.getFirst(), "checkpoints", ".checkpoint").isEmpty()
        || first.graph().revision() < 100) {
      commit(first, 1, 1 << 20);
    }
    stop(voters.getFirst());
    Replication voter = start(voters.getFirst());
    start(Ports.free());
    awaitReady();
    commit(voter, 10, 10);
    awaitSameHistory();
    await(() -> voter.stats().copiesServed() == 1);
  }

  @Test
  void aFounderPutBackToWhenItWasAloneSetsItsDataAsideAndRejoins() throws Exception {
    startVoters(1);
    Address founder = voters.getFirst();
    awaitReady();
    stop(founder);
    Path snapshot = folder.resolve("snapshot");
    copy(data(founder), snapshot);
    Replication first = start(founder);
    awaitReady();
    assertThat(first.confirm(60_000).get()).isZero();
    List<Address> others = List.of(Ports.free(), Ports.free());
    voters.addAll(others);
    for (Address other : others) {
      start(other);
      await(() -> first.addVoter(other).handle((_, failure) -> failure == null).join());
    }
    commit(first, 5, 10);
    awaitSameHistory();
    await(() -> nodes.values().stream().allMatch(node -> node.epoch() == 2));
    List.copyOf(nodes.keySet()).forEach(this::stop);

    Files.move(data(founder), folder.resolve("lost"));
    Files.move(snapshot, data(founder));
    Replication alone = start(founder, List.of(founder));
    await(() -> commit(alone, 1, 20).getFirst() instanceof Committed);
    assertThat(alone.epoch()).isEqualTo(1);
    for (Address other : others) {
      start(other);
    }
    List<Address> asked = alone.mustRestart().get();
    assertThat(alone.verified()).isFalse();
    stop(founder);
    Replication afresh = start(founder, asked);

    awaitSameHistory();
    assertThat(afresh.graph().stats().vertices()).isEqualTo(5);
    assertThat(nodes.values()).noneMatch(node -> node.mustRestart().isDone());
    try (DataFolder aside = DataFolder.open(data(founder).resolve("set-aside-1"))) {
      assertThat(NewCluster.recover(aside).revision()).isPositive();
    }
  }

  @Test
  void aFormerVoterThatHasRunAsAReplicaNeverLeadsAlone() throws Exception {
    Replication first = startVoters(1);
    Address founder = voters.getFirst();
    awaitReady();
    Address other = Ports.free();
    voters.add(other);
    Replication second = start(other);
    await(() -> first.addVoter(other).handle((_, failure) -> failure == null).join());
    awaitReady();
    await(() -> second.removeVoter(founder).handle((_, failure) -> failure == null).join());
    stop(founder);
    start(founder, List.of(other));
    await(() -> Files.exists(data(founder).resolve("raft/former-voter")));
    stop(founder);
    start(founder, List.of(founder, other));
    stop(founder);

    assertThatThrownBy(() -> start(founder, List.of(founder))).hasMessageContaining("only voter");
  }

  /** With one log and one revision, only the digest tells them apart. Any of them may lead. */
  @Test
  void aVoterWithOtherRowsIsOutvotedBeforeItServesAnybody() throws Exception {
    Address wrong = startVotersOfWhichOneHasOtherRows();

    Replication outvoted = nodes.get(wrong);
    await(() -> outvoted.mustRestart().isDone() || outvoted.verified());

    assertThat(outvoted.verified()).isFalse();
    stop(wrong);
    start(wrong);
    awaitSameHistory();
    assertThat(nodes.values()).noneMatch(node -> node.mustRestart().isDone());
  }

  @Test
  void aVoterThatIsOutvotedTwiceRunningStaysStopped() throws Exception {
    Address wrong = startVotersOfWhichOneHasOtherRows();
    nodes.get(wrong).mustRestart().get();
    stop(wrong);
    for (String part : List.of("raft", "checkpoints")) {
      copy(data(wrong).resolve("set-aside-1").resolve(part), data(wrong).resolve(part));
    }
    start(wrong).mustRestart().get();
    stop(wrong);

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> start(wrong))
          .hasMessageContaining("the release that it ran before")
          .hasMessageContaining("empty folder");
    }

    Files.delete(data(wrong).resolve("outvoted-twice"));
    start(wrong);
    awaitSameHistory();
  }

  /** The next start finds the same data wrong, and would count it a second time. */
  @Test
  void aVoterThatDoesNotGetToMoveItsFilesHasNoStrike() throws Exception {
    Address wrong = startVotersOfWhichOneHasOtherRows();
    nodes.get(wrong).mustRestart().get();
    Files.createSymbolicLink(data(wrong).resolve("set-aside-1"), folder.resolve("nothing"));

    assertThatThrownBy(() -> stop(wrong)).hasMessageContaining("set-aside-1");

    assertThat(data(wrong).resolve("outvoted-once")).doesNotExist();
  }

  @Test
  void nodesLeftFromAClusterThatAnotherHasReplacedAnswerNothing() throws Exception {
    startVoters(2);
    Replication replica = start(Ports.free());
    awaitReady();
    Address replaced = voters.getFirst();
    stop(replaced);
    Files.move(data(replaced), folder.resolve("abandoned"));

    start(replaced, List.of(replaced));

    for (Replication left : List.of(replica, nodes.get(voters.getLast()))) {
      await(() -> !left.verified());
      assertThat(left.waitingFor()).contains("belongs to cluster");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void recoveryFromAReplicaKeepsItsBlocks(int mebibytesBefore) throws Exception {
    Replication voter = startVoters(1);
    Address replica = Ports.free();
    start(replica);
    awaitReady();
    for (int i = 0; i < mebibytesBefore; i++) {
      commit(voter, 1, 1 << 20);
    }
    await(() -> mebibytesBefore == 0 || !files(replica, "checkpoints", ".checkpoint").isEmpty());
    commit(voter, 10, 10);
    awaitSameHistory();
    stop(replica);

    try (DataFolder folder = DataFolder.open(data(replica))) {
      assertThat(NewCluster.recover(folder).revision()).isEqualTo(voter.graph().revision());
    }
  }

  /** A copy of a running node's folder holds what {@code kill -9} would leave. */
  @Test
  void aQuietReplicaHasStoredAllThatItServes() throws Exception {
    Replication voter = startVoters(1);
    Address replica = Ports.free();
    start(replica);
    awaitReady();
    commit(voter, 10, 10);
    awaitSameHistory();

    await(() -> {
      try (Graph graph = new Graph()) {
        Path killed = Files.createTempDirectory(folder, "killed");
        copy(data(replica).resolve("blocks"), killed.resolve("blocks"));
        try (DataFolder left = DataFolder.open(killed)) {
          new BlockLog(left).replayInto(graph);
        }
        return graph.revision() == 10;
      } catch (IOException e) {
        throw new AssertionError(e);
      }
    });
  }

  @Test
  void aReplicaOnWhichABlockHasAnotherEffectStartsAfresh() throws Exception {
    Replication voter = startVoters(1);
    Address address = Ports.free();
    Replication replica = start(address);
    awaitReady();
    commit(voter, 1, 10);
    awaitSameHistory();
    Commit stray = Commit.of(new Change.Delete(new VertexId("Truck", 0)));
    replica.graph().apply(0, List.of(CommitCodec.encode(stray)));

    commit(voter, 1, 20);

    assertThat(replica.mustRestart().get()).isEqualTo(voters);
    stop(address);
    start(address);
    awaitSameHistory();
  }

  @Test
  void aVoterStartedWithAListThatLacksItGetsItsVoteBack() throws Exception {
    startVoters(3);
    awaitReady();
    Address hidden = voters.getLast();
    stop(hidden);

    List<Address> corrected = start(hidden, voters.subList(0, 2)).mustRestart().get();
    stop(hidden);
    start(hidden, corrected);

    assertThat(corrected).containsExactlyInAnyOrderElementsOf(voters);
    awaitReady();
    stop(voters.getFirst());
    await(() -> commit(nodes.get(hidden), 1, 10).getFirst() instanceof Committed);
  }

  @Test
  void afterAFullStopAVoterWithAListThatLacksItGetsItsVoteBack() throws Exception {
    startVoters(3);
    awaitReady();
    Address hidden = voters.getLast();
    stop(voters.get(0));
    stop(voters.get(1));
    stop(hidden);
    start(voters.get(0));

    List<Address> stale = List.of(voters.getFirst(), Ports.free(), Ports.free());
    List<Address> corrected = start(hidden, stale).mustRestart().get();

    assertThat(corrected).containsExactlyInAnyOrderElementsOf(voters);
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

  @Test
  void anyNodePassesAChangeOfVotersOnToTheLeader() throws Exception {
    startVoters(3);
    Replication replica = start(Ports.free());
    awaitReady();
    await(() -> replica.summary().voters().size() == 3);
    List<Address> followers =
        voters.stream().filter(v -> nodes.get(v).status().role() == Role.FOLLOWER).toList();

    assertThatThrownBy(nodes.get(followers.getFirst()).addVoter(Ports.free())::join)
        .hasMessageContaining("must be running");
    await(() -> replica.removeVoter(followers.getLast()).handle((_, e) -> e == null).join());

    await(() -> nodes.get(followers.getFirst()).voters().size() == 2);
  }

  @Test
  void aReplicaThatTheGraphOutgrowsStopsOnlyOnceItsMemoryIsReallyShort() throws Exception {
    Replication voter = startVoters(1);
    AtomicLong spareBytes = new AtomicLong(Long.MAX_VALUE);
    Address address = Ports.free();
    ReplicationConfig small = config(address, voters, new GraphOptions(1_000, 1 << 20, 1 << 20));
    Replication replica = RunningNode.start(small, new Deaf(), spareBytes::get);
    nodes.put(address, replica);
    awaitReady();
    for (int i = 0; i < 80; i++) {
      Update note = Update.setting(Map.of("note", "x".repeat(1 << 20)));
      send(voter, Commit.of(new Change.Put(new VertexId("Scan", i), note))).join();
    }
    awaitSameHistory();
    long revision = replica.graph().revision();

    spareBytes.set(0);
    commit(voter, 1, 1 << 20);

    await(() -> String.valueOf(replica.waitingFor()).contains("too small"));
    assertThat(replica.graph().revision()).isEqualTo(revision);
    assertThat(replica.verified()).isFalse();
    await(() -> voter.status().children() == 0);
  }

  @Test
  void aReplicaStopsLoadingACheckpointThatOutgrowsItAndKeepsItsFiles() throws Exception {
    voters.add(Ports.free());
    Address address = Ports.free();
    try (Graph graph = new Graph();
        DataFolder files = DataFolder.open(data(address))) {
      for (int i = 0; i < 80; i++) {
        Update note = Update.setting(Map.of("note", "x".repeat(1 << 20)));
        graph.apply(1, Commit.of(new Change.Put(new VertexId("Scan", i), note)));
      }
      files.adopt("id");
      try (var state = graph.checkpoint(false)) {
        files.checkpoints().write("id", new byte[0], state::writeTo);
      }
    }
    ReplicationConfig small = config(address, voters, new GraphOptions(1_000, 1 << 20, 1 << 20));

    Replication starved = RunningNode.start(small, new Deaf(), () -> -1);
    nodes.put(address, starved);
    await(() -> starved.hasGraph() || String.valueOf(starved.waitingFor()).contains("too small"));
    assertThat(starved.hasGraph()).isFalse();
    stop(address);

    Replication larger = RunningNode.start(small, new Deaf(), () -> Long.MAX_VALUE);
    nodes.put(address, larger);
    await(larger::hasGraph);
    assertThat(larger.graph().revision()).isEqualTo(80);
  }

  @Test
  void aNodeWithNoLeaderRefusesClearly() throws Exception {
    voters.add(Ports.free());
    Replication replica = start(Ports.free());
    CompletableFuture<Long> read = replica.confirm(60_000);
    assertThat(commit(replica, 1, 10).getFirst())
        .isInstanceOfSatisfying(
            Failure.class, failure -> assertThat(failure.code()).isEqualTo(ErrorCode.UNAVAILABLE));
    assertThatThrownBy(read::get).hasMessageContaining("no leader");
    assertThat(replica.waitingFor()).contains(voters.getFirst().toString());
  }

  private Address startVotersOfWhichOneHasOtherRows() throws IOException {
    IntStream.range(0, 3).forEach(_ -> voters.add(Ports.free()));
    Address wrong = voters.getFirst();
    for (Address voter : voters) {
      try (Graph graph = new Graph();
          DataFolder folder = DataFolder.open(data(voter))) {
        VertexId id = new VertexId(voter.equals(wrong) ? "Wrong" : "Right", 1);
        Commit put = Commit.of(new Change.Put(id, Update.setting(Map.of())));
        graph.apply(1, List.of(CommitCodec.encode(put)));
        NewCluster.restore(folder, graph);
        try (var founding = folder.checkpoints().latest();
            var state = graph.checkpoint(true)) {
          folder.checkpoints().write("shared", founding.label(), state::writeTo);
        }
        folder.reassign("shared");
      }
    }
    for (Address voter : voters) {
      start(voter);
    }
    return wrong;
  }

  private Replication startVoters(int count) throws IOException {
    IntStream.range(0, count).forEach(_ -> voters.add(Ports.free()));
    for (Address voter : voters) {
      start(voter);
    }
    return nodes.get(voters.getFirst());
  }

  private Replication start(Address address) throws IOException {
    return start(address, List.copyOf(voters));
  }

  private Replication start(Address address, List<Address> voters) throws IOException {
    nodes.put(
        address, Replication.start(config(address, voters, GraphOptions.DEFAULT), new Deaf()));
    return nodes.get(address);
  }

  private ReplicationConfig config(Address address, List<Address> voters, GraphOptions options) {
    return new ReplicationConfig(
        address.toString(),
        "http://" + address,
        data(address),
        address,
        address,
        voters,
        List.of(),
        PeerSecurity.none(),
        options,
        System::currentTimeMillis);
  }

  private void stop(Address address) {
    nodes.remove(address).close();
  }

  private static void copy(Path from, Path to) throws IOException {
    try (var files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)));
      }
    }
  }

  private Path data(Address address) {
    return folder.resolve("node" + address.port());
  }

  private List<Path> files(Address address, String subfolder, String ending) {
    try (var files = Files.list(data(address).resolve(subfolder))) {
      return files.filter(file -> file.toString().endsWith(ending)).sorted().toList();
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  private static List<Outcome> commit(Replication node, int count, int textBytes) {
    List<CompletableFuture<Outcome>> answers = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      Update note = new Update(Map.of("note", "x".repeat(textBytes) + i), Map.of(), false, false);
      answers.add(send(node, Commit.of(new Change.Put(new VertexId("Truck", i), note))));
    }
    return answers.stream().map(CompletableFuture::join).toList();
  }

  private static CompletableFuture<Outcome> send(Replication node, Commit commit) {
    CompletableFuture<Outcome> answer = new CompletableFuture<>();
    node.commit(CommitCodec.encode(commit), answer::complete);
    return answer;
  }

  private void awaitReady() throws InterruptedException {
    await(() -> nodes.values().stream().allMatch(Replication::ready));
  }

  private void awaitSameHistory() throws InterruptedException {
    awaitReady();
    await(() -> nodes.values().stream().map(node -> node.graph().head()).distinct().count() == 1);
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(10);
    }
  }

  private static final class Deaf implements Replication.Listener {
    @Override
    public void onGraph(Graph graph) {}

    @Override
    public void onBlock(Block block) {}

    @Override
    public ClientLoad load() {
      return ClientLoad.IDLE;
    }
  }
}
