package dev.abreast.replication.feed;

import dev.abreast.replication.peer.Address;
import dev.abreast.replication.peer.Link;
import java.util.random.RandomGenerator;

/** The network, clock and randomness of one node. All its callbacks run on the feed's thread. */
public interface Environment {
  /** A monotonic clock, which any thread may read. */
  long nanoTime();

  void schedule(long delayNanos, Runnable task);

  RandomGenerator random();

  /** Connects to the feed of the node with this client address. */
  Link dial(Address node, Link.Listener listener);
}
