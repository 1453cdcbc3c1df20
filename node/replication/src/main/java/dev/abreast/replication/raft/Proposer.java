package dev.abreast.replication.raft;

import com.alipay.sofa.jraft.entity.Task;
import dev.abreast.replication.peer.Errands;
import java.util.function.Consumer;

/**
 * Takes a leader's entries to its log and its followers, and tells them of each commit, with no
 * turn of another thread in between. Any thread may call it.
 */
final class Proposer {
  private final Transport transport;
  private final JraftOverrides overrides;

  /** This voter has led that term, so every entry of it is its own. */
  private volatile long lastTerm;

  Proposer(Transport transport, JraftOverrides overrides) {
    this.transport = transport;
    this.overrides = overrides;
  }

  /**
   * To be called once JRaft has started.
   *
   * @param announce hears that an entry of this voter's has committed, on the thread that found out
   */
  void start(Consumer<LogPosition> announce) {
    overrides.onCommitAsLeader(entry -> {
      if (entry.term() == lastTerm && entry.term() != 0) {
        announce.accept(entry);
      }
    });
  }

  /** Entries enter the log in the order of these calls. The task hears of a failure. */
  void propose(Task task) {
    transport.execute(() -> {
      lastTerm = task.getExpectedTerm();
      // JRaft's tasks of sending it to each follower run here too, once its locks are free.
      try (Errands _ = Errands.collect()) {
        overrides.appendNow(task);
      }
    });
  }
}
