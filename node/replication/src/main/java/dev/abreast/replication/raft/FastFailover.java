package dev.abreast.replication.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.abreast.replication.peer.Address;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Elects a new leader at once when the old one's process ends, which closes its links. That lets
 * the election timeout be long enough for any pause of a busy machine.
 *
 * <p>A follower whose link from the leader closes tells the others where its log ends. Once a
 * majority has said so, the one with the longest log stands without waiting. This decides only when
 * an ordinary election starts, so a mistake here costs time and nothing else. The state belongs to
 * the transport's thread.
 */
final class FastFailover {
  private static final Logger LOG = LoggerFactory.getLogger(FastFailover.class);

  /** Lets the last entries reach the disk, and the last reports arrive. */
  private static final long SETTLE_MILLIS = 15;

  private static final long REPORT_LIFE_NANOS = MILLISECONDS.toNanos(500);
  private static final long KEEP_ALIVE_MILLIS = 1_000;

  /** Giving up on this link also cuts a checkpoint off, behind which an answer may well be slow. */
  private static final long LEADER_ANSWER_MILLIS = 10_000;

  private final Address self;
  private final RaftDisk disk;
  private final Transport transport;
  private final Supplier<List<Address>> voters;
  private final Consumer<Long> stand;
  private final Map<Address, Report> reports = new HashMap<>();
  private long nextKeepAliveNanos = System.nanoTime();

  private record Report(Address voter, RaftMessages.LeaderLost loss, long heardNanos) {}

  /** {@code stand} starts an election, unless the term that it is given has ended. */
  FastFailover(
      Address self,
      RaftDisk disk,
      Transport transport,
      Supplier<List<Address>> voters,
      Consumer<Long> stand) {
    this.self = self;
    this.disk = disk;
    this.transport = transport;
    this.voters = voters;
    this.stand = stand;
  }

  /**
   * Keeps a follower's links to the other followers open and tried, so that an election waits for
   * no handshake, and loses no message to a link that died unseen. The same goes for its own link
   * to the leader, on which it may have to leave a {@link StopToken}. For one thread, a few times a
   * second.
   */
  void tick(@Nullable Address leader) {
    if (leader == null || System.nanoTime() - nextKeepAliveNanos < 0) {
      return;
    }
    nextKeepAliveNanos = System.nanoTime() + MILLISECONDS.toNanos(KEEP_ALIVE_MILLIS);
    transport.call(
        leader, Transport.Channel.CONTROL, RaftMessages.KEEP_ALIVE, LEADER_ANSWER_MILLIS, _ -> {});
    for (Address voter : voters.get()) {
      if (!voter.equals(self) && !voter.equals(leader)) {
        for (Transport.Channel channel : Transport.Channel.values()) {
          transport.call(voter, channel, RaftMessages.KEEP_ALIVE, KEEP_ALIVE_MILLIS, _ -> {});
        }
      }
    }
  }

  void onLeaderHungUp(Address leader) {
    long term = disk.vote().term();
    transport.after(
        SETTLE_MILLIS,
        () -> {
          RaftMessages.LeaderLost loss = new RaftMessages.LeaderLost(term, disk.position());
          for (Address voter : voters.get()) {
            if (voter.equals(self)) {
              onReport(self, loss);
            } else if (!voter.equals(leader)) {
              transport.tell(voter, Transport.Channel.CONTROL, loss);
            }
          }
        });
  }

  void onReport(Address voter, RaftMessages.LeaderLost loss) {
    reports.put(voter, new Report(voter, loss, System.nanoTime()));
    boolean allIn = current(loss.term()).size() >= voters.get().size() - 1;
    transport.after(allIn ? 0 : SETTLE_MILLIS, () -> decide(loss.term()));
  }

  private void decide(long term) {
    List<Report> current = current(term);
    Comparator<Report> fitness =
        Comparator.comparing((Report report) -> report.loss().position())
            .thenComparing(report -> report.voter().toString());
    if (current.size() >= Peers.majorityOf(voters.get())
        && Collections.max(current, fitness).voter().equals(self)) {
      LOG.info("The leader of term {} has closed its links, so this voter stands.", term);
      stand.accept(term);
    }
  }

  private List<Report> current(long term) {
    reports
        .values()
        .removeIf(report -> System.nanoTime() - report.heardNanos() > REPORT_LIFE_NANOS);
    return reports.values().stream().filter(report -> report.loss().term() == term).toList();
  }
}
