package dev.abreast.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.replication.feed.SimNetwork;
import dev.abreast.replication.feed.SimRaft;
import dev.abreast.replication.peer.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** The nodes, their users, and the true history. Nothing moves unless {@link #run} is called. */
final class Cluster implements AutoCloseable {
  static final String ID = "simulated";

  final SimNetwork network;
  final Settings settings;
  final Verdict verdict;
  final History history;
  final List<Address> voters;
  final SimRaft raft;
  final List<Node> nodes = new ArrayList<>();
  final List<User> users = new ArrayList<>();

  Cluster(SimNetwork network, Settings settings) {
    this.network = network;
    this.settings = settings;
    verdict = new Verdict(network);
    history = new History(verdict);
    voters = IntStream.range(0, settings.voters()).mapToObj(Cluster::address).toList();
    raft = new SimRaft(network, voters, history::onEntry);
    for (int i = 0; i < settings.voters() + settings.replicas(); i++) {
      nodes.add(new Node(this, address(i), Disk.EMPTY));
    }
  }

  /** A new client that knows these nodes, and follows their hints if there are several. */
  User connect(List<Node> known) {
    users.add(new User(this, "u" + users.size(), known));
    return users.getLast();
  }

  /** Starts a node again, unless that has been done already. */
  void restart(Node node, Disk disk) {
    if (nodes.contains(node)) {
      node.kill();
      nodes.set(nodes.indexOf(node), new Node(this, node.address, disk));
    }
  }

  boolean has(Bug bug) {
    return settings.bug() == bug;
  }

  /** Whether any sound request may get this failure. */
  boolean excuses(Failure failure) {
    return failure.code().isTransient()
        || (settings.isTight() && failure.code() == ErrorCode.TOO_EXPENSIVE);
  }

  long nowMillis() {
    return NANOSECONDS.toMillis(network.now());
  }

  void after(long millis, Runnable task) {
    network.schedule(MILLISECONDS.toNanos(millis), task);
  }

  void run(long millis) {
    network.run(millis);
  }

  /** Runs until the condition holds, and says whether it did in time. */
  boolean runUntil(BooleanSupplier condition, long mostMillis) {
    for (long end = nowMillis() + mostMillis; !condition.getAsBoolean(); run(10)) {
      if (nowMillis() >= end) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void close() {
    nodes.forEach(Node::kill);
    raft.close();
  }

  private static Address address(int number) {
    return new Address("n" + number, 7400);
  }
}
