package dev.abreast.faults.cluster;

import dev.abreast.cli.NodeProcess;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;

/**
 * Grows and shrinks the set of voters at random. During each change some voters are killed, and
 * come back on their own disks, on empty ones, or on old ones from any earlier membership. They are
 * a minority both before the change and after it.
 *
 * <p>A cluster may have at most twice the fewest voters that it has had. So it never shrinks too
 * far to grow back.
 */
final class Churn {
  private static final int RANDOM_CHANGES = 5;

  private final Cluster cluster;
  private final Chance chance;
  private final Consumer<String> log;

  Churn(Cluster cluster, Chance chance, Consumer<String> log) {
    this.cluster = cluster;
    this.chance = chance;
    this.log = log;
  }

  /** Ends with as many voters as it began with, though seldom the same. */
  void run() throws IOException, InterruptedException {
    int usual = cluster.voters().size();
    int fewest = Math.max(2, (usual + 1) / 2);
    for (int step = 0; step < RANDOM_CHANGES || cluster.voters().size() != usual; step++) {
      int size = cluster.voters().size();
      int most = Math.min(cluster.nodes.size(), 2 * cluster.fewestVoters());
      boolean grows =
          step >= RANDOM_CHANGES
              ? size < usual
              : size == fewest || (size < most && chance.random().nextBoolean());
      chance.any(cluster.nodes).copyDisk();
      change(grows ? chance.any(cluster.replicas()) : chance.any(cluster.voters()), grows);
      if (!cluster.recover()) {
        return;
      }
    }
  }

  private void change(TestedNode node, boolean joins) throws IOException, InterruptedException {
    List<TestedNode> staying = Cluster.except(cluster.voters(), List.of(node));
    log.accept(
        (joins ? "adding %s to %s" : "removing %s, which leaves %s").formatted(node, staying));
    if (joins) {
      NodeProcess.kill(List.of(node));
      node.disk.wipe();
      node.listVoters(cluster.nodes.stream().filter(it -> it.votes || it.equals(node)).toList());
      node.start();
    }
    List<TestedNode> victims =
        chance.shuffled(cluster.voters()).subList(0, (staying.size() - 1) / 2);
    var change =
        new FutureTask<Void>(() -> {
          cluster.changeVoters(node, joins);
          return null;
        });
    Thread.ofPlatform().daemon().start(change);
    chance.sleepSeconds(0, joins ? 5 : 2);
    for (TestedNode victim : victims) {
      restartOnAnyDisk(victim);
    }
    try {
      change.get();
    } catch (ExecutionException e) {
      throw new IOException(e.getCause());
    }
    node.votes = joins;
    cluster.nodes.forEach(each -> each.listVoters(cluster.voters()));
    if (!joins) {
      restartOnAnyDisk(node);
    }
  }

  private void restartOnAnyDisk(TestedNode node) throws IOException, InterruptedException {
    NodeProcess.kill(List.of(node));
    log.accept("restarting " + node + " on " + node.disk.keepWipeOrRestore(chance.random()));
    node.start();
  }
}
