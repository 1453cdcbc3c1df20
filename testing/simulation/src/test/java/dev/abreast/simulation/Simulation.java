package dev.abreast.simulation;

import dev.abreast.graph.Head;
import dev.abreast.kit.check.Promise;
import dev.abreast.kit.check.Verdict;
import dev.abreast.live.terms.LiveStats;
import dev.abreast.model.BrokenInvariant;
import dev.abreast.replication.feed.SimNetwork;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * One run: faults under load, then a healed cluster that must converge, then one with no clients.
 */
final class Simulation {
  private static final int FAULTS = 25;
  private static final long RECOVERY_MILLIS = 20_000;

  /** An untouched group hears of a new revision within five seconds. */
  private static final long HEARTBEAT_MILLIS = 5_200;

  /** Views outlive their groups by 30 s, and shared parts outlive those views. */
  private static final long LINGER_MILLIS = 65_000;

  private final Cluster cluster;
  private final Verdict verdict;

  private Simulation(Cluster cluster) {
    this.cluster = cluster;
    verdict = cluster.verdict;
  }

  /** Prints the digest of one seed's trace. */
  public static void main(String[] arguments) {
    System.out.println(run(Long.parseLong(arguments[0]), null).digest.getValue());
  }

  /** Runs one seed, with a planted bug or null, and returns the stopped cluster. */
  static Cluster run(long seed, Bug bug) {
    // Near seeds give java.util.Random near first draws.
    var network = new SimNetwork(new SplittableRandom(seed).nextLong());
    try (var cluster = new Cluster(network, Settings.random(network.random, bug))) {
      cluster.trace(cluster.settings.toString());
      try {
        new Simulation(cluster).play(new Workload(cluster, seed));
      } catch (RuntimeException | BrokenInvariant halt) {
        var stack = new StringWriter();
        halt.printStackTrace(new PrintWriter(stack));
        cluster.verdict.check(Promise.NODES_RECOVER, false, stack::toString);
      }
      return cluster;
    }
  }

  private void play(Workload workload) {
    Random random = cluster.network.random;
    var injector = new FaultInjector(cluster);
    for (int i = 0; i < FAULTS; i++) {
      cluster.run(random.nextInt(random.nextBoolean() ? 300 : 3_000));
      if (isDecided()) {
        return;
      }
      injector.strike();
    }
    cluster.run(random.nextInt(FaultInjector.LONGEST_MILLIS));
    workload.stop();
    cluster.forcesPacing = false;
    cluster.run(FaultInjector.LONGEST_MILLIS);
    cluster.trace("healed");
    awaitNodes();

    awaitAnswers();
    awaitGroups(RECOVERY_MILLIS);
    var last = workload.commitLast();
    cluster.runUntil(last::isDone, RECOVERY_MILLIS);
    verdict.check(
        Promise.EVERYTHING_SETTLES,
        last.state() == Future.State.SUCCESS,
        () -> "the last commit: " + last);
    awaitGroups(HEARTBEAT_MILLIS);
    cluster.run(6_000);
    groups().forEach(Watched::checkClock);
    checkNothingLeaks();
  }

  /** A run ends early at its first breach, or at the one that its planted bug should cause. */
  private boolean isDecided() {
    Bug bug = cluster.settings.bug();
    return bug == null ? !verdict.breaches().isEmpty() : verdict.breaches().containsKey(bug.breaks);
  }

  private void awaitNodes() {
    cluster.runUntil(
        () -> cluster.nodes.stream().allMatch(SimulatedNode::isReady), RECOVERY_MILLIS);
    for (SimulatedNode node : cluster.nodes) {
      verdict.check(
          Promise.NODES_RECOVER, node.isReady(), () -> node + ": " + node.feed.waitingFor());
    }
  }

  private void awaitAnswers() {
    Supplier<List<String>> open =
        () -> users().flatMap(user -> user.unanswered().stream()).toList();
    boolean answered = cluster.runUntil(() -> open.get().isEmpty(), RECOVERY_MILLIS);
    verdict.check(Promise.EVERYTHING_SETTLES, answered, () -> "no answer to " + open.get());
  }

  private void awaitGroups(long mostMillis) {
    long revision = cluster.revision();
    cluster.runUntil(() -> groups().allMatch(group -> group.isLiveAt(revision)), mostMillis);
    groups()
        .forEach(group ->
            verdict.check(
                Promise.EVERYTHING_SETTLES,
                group.isLiveAt(revision),
                () -> group.name + " is not live at " + revision + ": " + group.shown()));
  }

  private void checkNothingLeaks() {
    cluster.users.forEach(user -> user.client.close());
    cluster.runUntil(() -> cluster.nodes.stream().allMatch(Simulation::isIdle), LINGER_MILLIS);
    for (SimulatedNode node : cluster.nodes) {
      verdict.check(
          Promise.NOTHING_LEAKS, isIdle(node), () -> node + " has " + node.engine.stats());
      Head head = node.applier.graph().head();
      verdict.check(
          Promise.NODES_RECOVER,
          head.equals(cluster.raft.graph().head()),
          () -> node + " ends at " + head);
    }
  }

  private static boolean isIdle(SimulatedNode node) {
    LiveStats it = node.engine.stats();
    return LongStream.of(
            it.groups(),
            it.groupsStarting(),
            it.views(),
            it.viewsAway(),
            it.watches(),
            it.memoryBytes(),
            it.reads())
        .allMatch(count -> count == 0);
  }

  private Stream<Watched> groups() {
    return users().flatMap(user -> user.groups.stream());
  }

  private Stream<User> users() {
    return cluster.users.stream().filter(user -> !user.isTurnedAway());
  }
}
