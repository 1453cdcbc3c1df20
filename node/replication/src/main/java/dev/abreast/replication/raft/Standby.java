package dev.abreast.replication.raft;

import dev.abreast.replication.peer.Address;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's offer to take the place of a voter that is gone. It repeats the offer to each voter,
 * and the leader's {@link Replacement} decides. The state belongs to the transport's thread.
 */
public final class Standby implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Standby.class);
  private static final long OFFER_GAP_MILLIS = 2_000;

  private final Address self;
  private final Transport transport;
  private final long afterMillis;
  private final Supplier<Capabilities> capabilities;
  private final Supplier<List<Address>> voters;
  private final Set<Address> asked = new HashSet<>();
  private final CompletableFuture<List<Address>> promoted = new CompletableFuture<>();
  private String loggedReason = "";

  /**
   * Starts offering.
   *
   * @param afterMillis how long a voter must have been silent
   * @param voters gives none while the replica is not fit to offer
   */
  public Standby(
      RaftConfig config,
      long afterMillis,
      Supplier<Capabilities> capabilities,
      Supplier<List<Address>> voters) {
    self = config.self();
    transport = new Transport(config, new ClusterClock(config.clockMillis()));
    this.afterMillis = afterMillis;
    this.capabilities = capabilities;
    this.voters = voters;
    transport.startTimingCalls();
    transport.after(0, this::offer);
  }

  /** Completes with the list on which the node must start again, as a voter. */
  public CompletableFuture<List<Address>> promoted() {
    return promoted.copy();
  }

  @Override
  public void close() {
    transport.close();
  }

  private void offer() {
    List<Address> known = promoted.isDone() ? List.of() : voters.get();
    for (Address voter : known) {
      if (known.size() > 1 && asked.add(voter)) {
        transport.call(
            voter,
            Transport.Channel.CONTROL,
            new RaftMessages.Volunteer(afterMillis, capabilities.get()),
            2 * OFFER_GAP_MILLIS,
            answer -> hear(voter, answer));
      }
    }
    transport.after(OFFER_GAP_MILLIS, this::offer);
  }

  private void hear(Address voter, Object answer) {
    asked.remove(voter);
    if (answer instanceof RaftMessages.Promotion promotion) {
      LOG.warn("A voter is absent, so this standby starts again as a voter, to replace it.");
      promoted.complete(Stream.concat(promotion.voters().stream(), Stream.of(self)).toList());
    } else if (answer instanceof RaftMessages.Declined declined
        && !declined.reason().equals(loggedReason)) {
      loggedReason = declined.reason();
      LOG.warn("{}.", loggedReason);
    }
  }
}
