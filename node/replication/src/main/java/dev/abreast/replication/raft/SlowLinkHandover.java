package dev.abreast.replication.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import dev.abreast.replication.peer.Address;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a leader on a slow or lossy link hand over, when a follower's link is much better.
 *
 * <p>The leader pings each follower behind its appends. The answer waits for neither a disk nor the
 * apply thread, so overload hardly shows in it. While a majority is slow to answer, the followers
 * time the same load on their own links, and {@link YieldPolicy} compares. The state belongs to the
 * transport's thread.
 */
final class SlowLinkHandover {
  private static final Logger LOG = LoggerFactory.getLogger(SlowLinkHandover.class);
  private static final long TICK_MILLIS = 100;
  private static final long ANSWER_MILLIS = 30_000;
  private static final long PROBE_MILLIS = 2_000;

  /** Less could pass in the burst that a throttled link allows. */
  private static final int LEAST_PROBE_BYTES = 128 << 10;

  /** A larger load is estimated from one of this size. */
  private static final int MOST_PROBE_BYTES = 1 << 20;

  private final Address self;
  private final Transport transport;
  private final JraftOverrides overrides;
  private final RunningRaft consensus;
  private final YieldPolicy policy = new YieldPolicy();
  private final Map<Address, Ping> pings = new HashMap<>();
  private long term;
  private long dueNanos = System.nanoTime();

  /** The one ping that may be on its way to a follower. */
  private static final class Ping {
    boolean open;
    long sentNanos;
    long tookNanos;
  }

  SlowLinkHandover(
      Address self, Transport transport, JraftOverrides overrides, RunningRaft consensus) {
    this.self = self;
    this.transport = transport;
    this.overrides = overrides;
    this.consensus = consensus;
  }

  /** Runs until the transport closes. */
  void start() {
    transport.after(0, this::tick);
  }

  /**
   * Answers with how long this voter takes to send so much, in all, and hear from a majority. The
   * leader doesn't count, because the others may have to elect this voter without it.
   */
  void onProbe(Address leader, RaftMessages.Probe probe, Consumer<Object> reply) {
    policy.onProbed();
    List<Address> others = others();
    int needed = Peers.majorityOf(consensus.voters()) - 1;
    long share = Math.max(LEAST_PROBE_BYTES, probe.bytes() / Math.max(1, others.size()));
    RaftMessages.Padding padding =
        new RaftMessages.Padding((int) Math.min(share, MOST_PROBE_BYTES));
    List<Address> reached = new ArrayList<>();
    for (Address voter : others.stream().filter(other -> !other.equals(leader)).toList()) {
      // The first, which is empty, opens the link.
      pad(
          voter,
          new RaftMessages.Padding(0),
          () -> {
            long startNanos = System.nanoTime();
            pad(
                voter,
                padding,
                () -> {
                  reached.add(voter);
                  if (reached.size() == needed) {
                    reply.accept(
                        new RaftMessages.Probed(
                            (System.nanoTime() - startNanos) * share / padding.bytes()));
                  }
                });
          });
    }
  }

  private void pad(Address to, RaftMessages.Padding padding, Runnable onArrival) {
    transport.call(
        to,
        Transport.Channel.BULK,
        padding,
        PROBE_MILLIS,
        answer -> {
          if (answer == RaftMessages.Done.DONE) {
            onArrival.run();
          }
        });
  }

  private void tick() {
    long now = System.nanoTime();
    long lateNanos = now - dueNanos;
    dueNanos = now + MILLISECONDS.toNanos(TICK_MILLIS);
    transport.after(TICK_MILLIS, this::tick);
    long leading = consensus.leadingTerm();
    if (leading != term) {
      term = leading;
      pings.clear();
      policy.reset();
    }
    List<Address> others = others();
    // The pings also keep a firewall from forgetting the link on a quiet cluster.
    long[] delays =
        others.stream()
            .filter(_ -> term != 0)
            .mapToLong(voter -> ping(voter, now))
            .sorted()
            .toArray();
    // Of two voters, either would lead over the same link.
    if (delays.length < 2) {
      policy.onFollowing();
      return;
    }
    long delayNanos = delays[Peers.majorityOf(consensus.voters()) - 2];
    switch (policy.onSample(delayNanos, lateNanos)) {
      case STAY -> {}
      case PROBE -> probe(others);
      case YIELD -> {
        LOG.warn(
            "A majority takes {} ms to hear this voter, and another's link is much better, so one of"
                + " them will lead.",
            NANOSECONDS.toMillis(policy.meanDelayNanos()));
        consensus.resign(term);
      }
    }
  }

  /** Pings a follower if it has answered, and returns the least that its link takes just now. */
  private long ping(Address voter, long now) {
    Ping ping = pings.computeIfAbsent(voter, _ -> new Ping());
    if (ping.open) {
      return Math.max(ping.tookNanos, now - ping.sentNanos);
    }
    ping.open = true;
    ping.sentNanos = now;
    transport.call(
        voter,
        Transport.Channel.BULK,
        overrides.ping(term),
        ANSWER_MILLIS,
        answer -> {
          ping.open = false;
          ping.tookNanos =
              answer instanceof AppendEntriesResponse
                  ? System.nanoTime() - now
                  : MILLISECONDS.toNanos(PROBE_MILLIS);
        });
    return ping.tookNanos;
  }

  private void probe(List<Address> others) {
    long bytes = others.stream().mapToLong(transport::unansweredBytes).sum();
    long asked = term;
    for (Address voter : others) {
      transport.call(
          voter,
          Transport.Channel.CONTROL,
          new RaftMessages.Probe(bytes),
          ANSWER_MILLIS,
          answer -> {
            if (answer instanceof RaftMessages.Probed probed && term == asked) {
              policy.onRival(probed.nanos());
            }
          });
    }
  }

  private List<Address> others() {
    return consensus.voters().stream().filter(voter -> !voter.equals(self)).toList();
  }
}
