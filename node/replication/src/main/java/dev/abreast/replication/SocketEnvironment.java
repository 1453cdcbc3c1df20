package dev.abreast.replication;

import dev.abreast.replication.feed.Environment;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.peer.Link;
import dev.abreast.replication.peer.PeerNetwork;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;

/** The feed's real surroundings: the peer network's thread, and the machine's clock. */
record SocketEnvironment(PeerNetwork network) implements Environment {
  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    network.schedule(delayNanos, task);
  }

  @Override
  public RandomGenerator random() {
    return ThreadLocalRandom.current();
  }

  @Override
  public Link dial(Address node, Link.Listener listener) {
    return network.dial(node.feed(), listener);
  }
}
