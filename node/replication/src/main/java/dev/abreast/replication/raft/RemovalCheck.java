package dev.abreast.replication.raft;

import dev.abreast.replication.peer.Address;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a voter that hears from no leader was removed while it was away. No leader
 * sends it the entry that says so, so its own log names it for ever.
 */
final class RemovalCheck {
  private static final long ASK_GAP_MILLIS = 1_000;

  private final RaftConfig config;
  private final Transport transport;
  private final GrowthCheck growthCheck;
  private long askedNanos = System.nanoTime();
  private volatile @Nullable List<Address> laterVoters;

  RemovalCheck(RaftConfig config, Transport transport, GrowthCheck growthCheck) {
    this.growthCheck = growthCheck;
    this.config = config;
    this.transport = transport;
  }

  /** What a node says that these voters don't include. */
  static String notAmong(List<Address> voters) {
    String advice =
        voters.size() == 1
            ? "stop it, and make a larger cluster of that voter with `abreast grow`"
            : "add it with `abreast voters add`, or stop it";
    return "not one of the voters (%s): %s".formatted(Peers.list(voters), advice);
  }

  /** To be called a few times a second, by one thread. */
  void tick(@Nullable Address leader, List<Address> voters, Supplier<VoterStatus> own) {
    long now = System.nanoTime();
    if (leader != null) {
      laterVoters = null;
      askedNanos = now;
    } else if (now - askedNanos >= TimeUnit.MILLISECONDS.toNanos(ASK_GAP_MILLIS)) {
      askedNanos = now;
      Set<Address> others = new LinkedHashSet<>(voters);
      config.lists().forEach(others::addAll);
      others.addAll(orElse(List.of()));
      others.remove(config.self());
      others.forEach(voter -> ask(voter, own.get()));
    }
  }

  /** The voters according to a log that is further on than this voter's, or else its own list. */
  List<Address> orElse(List<Address> own) {
    List<Address> heard = laterVoters;
    return heard == null ? own : heard;
  }

  private void ask(Address voter, VoterStatus own) {
    transport.call(
        voter,
        Transport.Channel.CONTROL,
        RaftMessages.Ask.STATUS,
        ASK_GAP_MILLIS,
        answer -> {
          if (answer instanceof VoterStatus status) {
            growthCheck.warn(voter, status);
            if (own.position().isBelow(status.position()) && !status.isOutgrownBy(own)) {
              laterVoters = status.voters();
            }
          }
        });
  }
}
