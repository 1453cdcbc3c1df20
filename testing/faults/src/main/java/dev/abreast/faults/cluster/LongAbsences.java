package dev.abreast.faults.cluster;

import static dev.abreast.faults.cluster.Cluster.except;

import dev.abreast.cli.NodeProcess;
import dev.abreast.faults.load.Await;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Faults in which a voter stays away, crossed with old and empty disks. Together, the voters that
 * are written off and those whose disks go back are always a minority.
 */
final class LongAbsences {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final Cluster cluster;
  private final Chance chance;
  private final Consumer<String> log;

  LongAbsences(Cluster cluster, Chance chance, Consumer<String> log) {
    this.cluster = cluster;
    this.chance = chance;
    this.log = log;
  }

  /** Two others crash in turn and must come back. The last crash meets the absent one's return. */
  void crashBesideAbsent() throws IOException, InterruptedException {
    TestedNode absent = chance.any(cluster.voters());
    List<TestedNode> living = except(cluster.voters(), List.of(absent));
    chance.any(living).copyDisk();
    removeFromReach(absent);
    for (int crash = 0; crash < 3; crash++) {
      if (living.size() == 2
          && !Await.until(PATIENCE, () -> living.stream().allMatch(it -> it.excludes(absent)))) {
        cluster.onFailure.accept(living + " have not excluded " + absent);
        return;
      }
      if (crash == 2) {
        bringBack(absent);
        Thread.sleep(chance.random().nextInt(3_000));
      }
      TestedNode victim = chance.any(living);
      NodeProcess.kill(List.of(victim));
      startOnAnyDisk(victim);
      if (!cluster.awaitReady(living)) {
        return;
      }
    }
  }

  /** All nodes lose power, and some voters stay away. The rest must wait for the operator. */
  void writeOff() throws IOException, InterruptedException {
    List<TestedNode> voters = chance.shuffled(cluster.voters());
    int minority = voters.size() / 2;
    List<TestedNode> gone = voters.subList(0, chance.random().nextInt(minority) + 1);
    List<TestedNode> forgetful = voters.subList(gone.size(), minority);
    List<TestedNode> left = except(voters, gone);
    for (TestedNode node : forgetful) {
      node.copyDisk();
    }
    chance.sleepSeconds(1, 3);
    NodeProcess.kill(cluster.nodes);
    log.accept("killed all nodes, of which " + gone + " stay away");
    for (TestedNode node : except(cluster.nodes, gone)) {
      if (forgetful.contains(node)) {
        startOnAnyDisk(node);
      } else {
        node.start();
      }
    }
    Await.until(PATIENCE, () -> left.stream().noneMatch(node -> node.status().isEmpty()));
    if (Await.until(Duration.ofSeconds(15), () -> left.stream().anyMatch(TestedNode::leads))) {
      cluster.onFailure.accept(left + " went on by themselves after a power loss");
      return;
    }
    cluster.writeOff(gone, chance.any(left));
    if (cluster.awaitReady(left)) {
      chance.sleepSeconds(1, 3);
      for (TestedNode node : gone) {
        startOnAnyDisk(node);
      }
    }
  }

  /**
   * A standby replaces a voter, while it or another voter may crash. The replaced one then comes
   * back as a voter, with its old list, in time for a power loss. At last it is removed, and made a
   * replica.
   */
  void replaceByStandby() throws IOException, InterruptedException {
    TestedNode standby = chance.any(cluster.replicas());
    TestedNode absent = chance.any(cluster.voters());
    List<TestedNode> staying = except(cluster.voters(), List.of(absent));
    TestedNode forgetful = chance.any(staying);
    forgetful.copyDisk();
    standby.terminate();
    standby.standBy(true);
    standby.start();
    cluster.awaitReady(List.of(standby));
    removeFromReach(absent);
    if (chance.random().nextBoolean()
        && Await.until(
            PATIENCE,
            () -> staying.size() > 2 || staying.stream().allMatch(it -> it.excludes(absent)))) {
      NodeProcess.kill(List.of(forgetful));
      startOnAnyDisk(forgetful);
    } else {
      crashDuringReplacement(standby, staying);
    }
    if (!Await.until(
        PATIENCE,
        () -> staying.stream().allMatch(it -> lists(it, standby) && !lists(it, absent)))) {
      cluster.onFailure.accept(standby + " has not replaced " + absent);
      return;
    }
    standby.standBy(false);
    standby.votes = true;
    absent.votes = false;
    cluster.awaitReady(cluster.voters());
    bringBack(absent);
    chance.sleepSeconds(1, 3);
    log.accept("killing all nodes, which keep their old lists");
    NodeProcess.kill(cluster.nodes);
    if (forgetful.disk.hasCopy() && chance.random().nextBoolean()) {
      log.accept("giving " + forgetful + " a disk from before the replacement");
      forgetful.disk.restore();
    }
    for (TestedNode node : cluster.nodes) {
      node.start();
    }
    cluster.awaitReady(cluster.voters());
    NodeProcess.kill(List.of(absent));
    absent.disk.wipe();
    cluster.removeReplaced(absent);
    cluster.nodes.forEach(node -> node.listVoters(cluster.voters()));
  }

  /** The crash comes when the standby has been chosen, has started as a voter, or is listed. */
  private void crashDuringReplacement(TestedNode standby, List<TestedNode> staying)
      throws IOException, InterruptedException {
    TestedNode victim = chance.random().nextInt(3) == 0 ? standby : chance.any(staying);
    int step = chance.random().nextInt(3);
    Await.until(
        PATIENCE,
        () ->
            staying.stream().anyMatch(it -> lists(it, standby))
                || (step == 0 && !standby.isReady())
                || (step <= 1 && "follower".equals(standby.status().get("role"))));
    log.accept("killing " + victim + " at step " + step + " of the replacement");
    NodeProcess.kill(List.of(victim));
    victim.start();
  }

  private static boolean lists(TestedNode node, TestedNode voter) {
    return node.status().get("voters") instanceof List<?> named && named.contains(voter.address);
  }

  private void removeFromReach(TestedNode voter) throws IOException, InterruptedException {
    switch (chance.random().nextInt(4)) {
      case 0 -> {
        log.accept("killing " + voter);
        NodeProcess.kill(List.of(voter));
      }
      case 1 -> {
        log.accept("stopping " + voter);
        voter.terminate();
      }
      case 2 -> {
        log.accept("pausing " + voter);
        voter.pause();
      }
      default -> {
        log.accept("cutting off " + voter);
        for (TestedNode other : except(cluster.nodes, List.of(voter))) {
          cluster.network.cut(voter.number, other.number);
          cluster.network.cut(other.number, voter.number);
        }
      }
    }
  }

  private void bringBack(TestedNode voter) throws IOException, InterruptedException {
    log.accept("bringing back " + voter);
    cluster.network.heal();
    voter.resume();
    voter.start();
  }

  private void startOnAnyDisk(TestedNode node) throws IOException, InterruptedException {
    log.accept("starting " + node + " on " + node.disk.keepWipeOrRestore(chance.random()));
    node.start();
  }
}
