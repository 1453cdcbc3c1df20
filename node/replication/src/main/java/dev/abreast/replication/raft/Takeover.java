package dev.abreast.replication.raft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import dev.abreast.replication.peer.Address;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes over from a new leader that is still applying its log.
 *
 * <p>Raft elects by the log alone, but a leader takes no commit until it has applied all of it, and
 * one that has just restarted may have many seconds to go. It can't always be passed over, as its
 * log may be the longest. Once it has shared that log, a follower that has applied it all stands.
 * This decides only when an ordinary election starts. The state belongs to the transport's thread.
 */
final class Takeover {
  private static final Logger LOG = LoggerFactory.getLogger(Takeover.class);
  private static final long ANSWER_TIMEOUT_MILLIS = 1_000;

  /** A leader that is up to date opens within a tick or two, even on a busy machine. */
  private static final int CLOSED_ANSWERS = 4;

  private final NodeImpl node;
  private final RaftDisk disk;
  private final Transport transport;
  private final LongConsumer stand;
  private long openTerm;
  private LogPosition closedAt = LogPosition.NONE;
  private int closedAnswers;
  private boolean asking;

  /** {@code stand} starts an election, unless the term that it is given has ended. */
  Takeover(NodeImpl node, RaftDisk disk, Transport transport, LongConsumer stand) {
    this.node = node;
    this.disk = disk;
    this.transport = transport;
    this.stand = stand;
  }

  /** To be called a few times a second, on a thread that may wait for JRaft's lock. */
  void tick() {
    PeerId leader = node.getLeaderId();
    LogPosition end = disk.position();
    if (leader != null && !node.isLeader() && node.getLastAppliedLogIndex() == end.index()) {
      transport.after(0, () -> ask(Peers.address(leader.getEndpoint()), end));
    }
  }

  private void ask(Address leader, LogPosition applied) {
    if (asking || applied.term() == openTerm || applied.term() != disk.vote().term()) {
      return;
    }
    asking = true;
    transport.call(
        leader,
        Transport.Channel.CONTROL,
        RaftMessages.Ask.STATUS,
        ANSWER_TIMEOUT_MILLIS,
        answer -> {
          asking = false;
          if (answer instanceof VoterStatus status && status.term() == applied.term()) {
            hear(leader, status, applied);
          }
        });
  }

  private void hear(Address leader, VoterStatus status, LogPosition applied) {
    if (status.leads()) {
      openTerm = status.term();
    } else if (status.position().equals(applied)) {
      closedAnswers = applied.equals(closedAt) ? closedAnswers + 1 : 1;
      closedAt = applied;
      if (closedAnswers == CLOSED_ANSWERS) {
        LOG.info("{} was elected but is still applying its log, so this voter stands.", leader);
      }
      // A voter that has just resigned may not stand at first.
      if (closedAnswers >= CLOSED_ANSWERS) {
        stand.accept(applied.term());
      }
    }
  }
}
