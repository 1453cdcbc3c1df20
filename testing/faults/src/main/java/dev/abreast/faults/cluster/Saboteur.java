package dev.abreast.faults.cluster;

import dev.abreast.faults.load.Load;
import dev.abreast.faults.load.Patience;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Makes faults. It leaves nodes down and links cut, for {@link Cluster#recover} to mend. */
public final class Saboteur {
  private static final Duration CLOSE_WATCH = Duration.ofMillis(1);
  private static final List<Long> JUMP_SECONDS = List.of(-90_000L, -60L, -5L, 5L, 60L, 90_000L);

  private final Cluster cluster;
  private final Load load;
  private final Duration overloadTime;
  private final RandomGenerator random;
  private final Consumer<String> log;

  /** {@code overloadTime} is the length of a stall or a surge. */
  public Saboteur(
      Cluster cluster,
      Load load,
      Duration overloadTime,
      RandomGenerator random,
      Consumer<String> log) {
    this.cluster = cluster;
    this.load = load;
    this.overloadTime = overloadTime;
    this.random = random;
    this.log = log;
  }

  public void strike(Fault fault) throws IOException, InterruptedException {
    switch (fault) {
      case KILL_LEADER -> killForAWhile(List.of(cluster.leader()));
      case KILL_ANY -> killForAWhile(List.of(any(cluster.nodes)));
      case KILL_MINORITY -> killForAWhile(minority());
      case KILL_ALL -> kill(cluster.nodes);
      case KILL_IN_HOT_COMMIT -> killInHotCommit();
      case KILL_IN_CHECKPOINT -> killInCheckpoint();
      case KILL_IN_CATCH_UP -> killInCatchUp();
      case PAUSE_LEADER -> pause(cluster.leader());
      case PAUSE_ANY -> pause(any(cluster.nodes));
      case CUT_LEADER -> cutOff(withSomeReplicas(cluster.leader()), true, true);
      case CUT_ONE_WAY -> {
        boolean mute = random.nextBoolean();
        cutOff(List.of(leaderOrAny()), mute, !mute);
      }
      case CUT_ONE_LINK -> cutOneLink();
      case CUT_REPLICA -> cutOff(List.of(replicaIfAny()), true, true);
      case EMPTY_DISK -> wipe(leaderOrAny());
      case OLD_DISK -> {
        Node node = leaderOrAny();
        ageDisk(node);
        kill(List.of(node));
        node.disk.restore();
      }
      case DAMAGED_DISK -> {
        Node node = leaderOrAny();
        kill(List.of(node));
        log.accept(node.disk.damage(random));
      }
      case CHANGE_VOTERS -> changeVoters();
      case CHAOS -> makeChaos();
      case OLD_MAJORITY -> startOldMajority();
      case CLOCK_JUMP -> jumpClock(leaderOrAny());
      case ROLLING_RESTART -> restartInTurn();
      case STALL -> {
        load.stall(overloadTime);
        Thread.sleep(overloadTime);
      }
      case SURGE -> {
        load.multiplyRate(10);
        Thread.sleep(overloadTime);
        load.multiplyRate(1);
      }
    }
  }

  private void kill(List<Node> victims) {
    Cluster.kill(victims);
    log.accept("killed " + victims);
  }

  private void killForAWhile(List<Node> victims) throws InterruptedException {
    kill(victims);
    sleepSeconds(2, 5);
  }

  private void wipe(Node node) throws IOException, InterruptedException {
    kill(List.of(node));
    node.disk.wipe();
  }

  private void killInHotCommit() throws IOException, InterruptedException {
    Node victim = leaderOrAny();
    load.commitHot();
    Thread.sleep(random.nextInt(2, 30));
    killForAWhile(List.of(victim));
  }

  /** Fills the log until the victim begins a checkpoint. */
  private void killInCheckpoint() throws IOException, InterruptedException {
    Node victim = leaderOrAny();
    var ballast = new ArrayList<CompletableFuture<Void>>();
    boolean begun =
        Patience.await(
            Duration.ofMinutes(2),
            CLOSE_WATCH,
            () -> {
              ballast.removeIf(CompletableFuture::isDone);
              if (ballast.size() < 16) {
                ballast.add(load.commitBallast());
              }
              return victim.disk.hasCheckpointDraft();
            });
    if (!begun) {
      throw new IOException(victim + " began no checkpoint in two minutes");
    }
    killForAWhile(List.of(victim));
    log.accept("checkpoint half written: " + victim.disk.hasCheckpointDraft());
  }

  /** Kills an emptied node while it copies a checkpoint, or else soon after it has started. */
  private void killInCatchUp() throws IOException, InterruptedException {
    Node node = any(cluster.nodes);
    wipe(node);
    node.start();
    Patience.await(Duration.ofMinutes(1), () -> !node.status().isEmpty());
    Duration limit = Duration.ofMillis(random.nextInt(3000));
    Patience.await(limit, CLOSE_WATCH, node.disk::hasCheckpointDraft);
    kill(List.of(node));
    log.accept("checkpoint half copied: " + node.disk.hasCheckpointDraft());
  }

  private void pause(Node node) throws IOException, InterruptedException {
    log.accept("pausing " + node);
    node.pause();
    sleepSeconds(1, 12);
    node.resume();
  }

  private void cutOff(List<Node> side, boolean mute, boolean deaf) throws InterruptedException {
    log.accept("cutting off " + side + (mute ? ", mute" : "") + (deaf ? ", deaf" : ""));
    for (Node inside : side) {
      for (Node outside : except(cluster.nodes, side)) {
        if (mute) {
          cluster.network.cut(inside.number, outside.number);
        }
        if (deaf) {
          cluster.network.cut(outside.number, inside.number);
        }
      }
    }
    sleepSeconds(4, 10);
  }

  /** The leader and one follower lose each other, while both still reach all the rest. */
  private void cutOneLink() throws IOException, InterruptedException {
    Node leader = cluster.leader();
    Node follower = any(except(cluster.voters(), List.of(leader)));
    log.accept("cutting " + leader + " from " + follower);
    cluster.network.cut(leader.number, follower.number);
    cluster.network.cut(follower.number, leader.number);
    sleepSeconds(4, 10);
  }

  /** Makes sure of a saved disk that lacks some commits. Often it is from long ago. */
  private void ageDisk(Node node) throws IOException, InterruptedException {
    if (!node.disk.hasCopy() || random.nextBoolean()) {
      node.pause();
      node.disk.copy();
      node.resume();
      sleepSeconds(1, 3);
    }
  }

  /**
   * A minority stops, the others commit and stop, and one of those gets an old disk. It and the
   * minority then start: a majority in which nobody has the last commits.
   */
  private void startOldMajority() throws IOException, InterruptedException {
    List<Node> absent = minority();
    List<Node> present = except(cluster.voters(), absent);
    Node forgetful = any(present);
    ageDisk(forgetful);
    killForAWhile(absent);
    kill(present);
    forgetful.disk.restore();
    log.accept("starting " + absent + ", and " + forgetful + " on an old disk");
    forgetful.start();
    for (Node node : absent) {
      node.start();
    }
    Patience.await(Duration.ofMinutes(1), () -> !forgetful.status().isEmpty());
    sleepSeconds(5, 7);
  }

  private void jumpClock(Node node) throws IOException, InterruptedException {
    long seconds = any(JUMP_SECONDS);
    log.accept("moving the clock of " + node + " by " + seconds + " s");
    node.setClock(seconds);
    sleepSeconds(4, 8);
    node.setClock(0);
  }

  private void restartInTurn() throws IOException, InterruptedException {
    load.requireCommitsToSucceed(true);
    for (Node node : shuffled(cluster.nodes)) {
      node.terminate();
      if (!cluster.recover()) {
        break;
      }
    }
    load.requireCommitsToSucceed(false);
  }

  private void changeVoters() throws IOException, InterruptedException {
    Node voter = random.nextBoolean() ? cluster.leader() : any(cluster.voters());
    log.accept("taking the vote from " + voter + ", and giving it back");
    cluster.changeVoters("remove", voter);
    sleepSeconds(1, 3);
    kill(List.of(voter));
    if (random.nextBoolean()) {
      voter.disk.wipe();
    }
    voter.start();
    cluster.changeVoters("add", voter);
  }

  /** Faults that overlap, each striking before the cluster is over the last. */
  private void makeChaos() throws IOException, InterruptedException {
    Node forgetful = any(cluster.nodes);
    for (int blow = 0; blow < 30; blow++) {
      Node node = any(cluster.nodes);
      switch (random.nextInt(10)) {
        case 0 -> kill(List.of(node));
        case 1 -> wipe(forgetful);
        case 2 -> node.pause();
        case 3, 4 -> {
          Node other = any(except(cluster.nodes, List.of(node)));
          log.accept("cutting " + node + " to " + other);
          cluster.network.cut(node.number, other.number);
        }
        case 5 -> cluster.network.reset();
        case 6 -> cluster.network.heal();
        default -> wakeAll();
      }
      Thread.sleep(random.nextInt(1200));
    }
    wakeAll();
  }

  private void wakeAll() throws IOException, InterruptedException {
    for (Node node : cluster.nodes) {
      node.resume();
      node.start();
    }
  }

  private Node leaderOrAny() throws IOException, InterruptedException {
    return random.nextBoolean() ? cluster.leader() : any(cluster.nodes);
  }

  private Node replicaIfAny() {
    List<Node> replicas = except(cluster.nodes, cluster.voters());
    return any(replicas.isEmpty() ? cluster.nodes : replicas);
  }

  private List<Node> withSomeReplicas(Node voter) {
    return cluster.nodes.stream()
        .filter(node -> node.equals(voter) || (!node.votes && random.nextBoolean()))
        .toList();
  }

  private List<Node> minority() {
    return shuffled(cluster.voters()).subList(0, cluster.voters().size() / 2);
  }

  private static List<Node> except(List<Node> nodes, List<Node> others) {
    return nodes.stream().filter(node -> !others.contains(node)).toList();
  }

  private List<Node> shuffled(List<Node> nodes) {
    var copy = new ArrayList<>(nodes);
    Collections.shuffle(copy, random);
    return copy;
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private void sleepSeconds(int least, int most) throws InterruptedException {
    Thread.sleep(random.nextLong(least * 1000L, most * 1000L));
  }
}
