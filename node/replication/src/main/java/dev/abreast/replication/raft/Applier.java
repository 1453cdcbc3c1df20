package dev.abreast.replication.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.LeaderChangeContext;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.storage.Capture;
import dev.abreast.replication.storage.CheckpointSchedule;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What JRaft's apply thread does: entries, checkpoints and changes of leader, in log order. */
final class Applier extends StateMachineAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(Applier.class);

  private final StateMachine machine;
  private final RaftDisk disk;
  private final Snapshots snapshots;
  private final CheckpointSchedule schedule;
  private final Events events;
  private final SlowEntryWatch slowEntry;
  private boolean preloaded;
  private boolean published;
  private volatile LogPosition applied = LogPosition.NONE;
  private volatile Progress progress = Progress.NONE;
  private volatile boolean stopping;
  private volatile @Nullable Thread checkpointWriter;

  /** What the rest of the node hears, on the apply thread. */
  interface Events {
    /** This voter leads, and has applied every entry of earlier terms. */
    void onLeading(long term);

    /** At this point in the log, another voter led, or nobody was known to. */
    void onFollowing();

    void onFatal(Throwable cause);
  }

  /** Goes through JRaft with an entry. JRaft runs it only if the entry fails. */
  static final class Ticket implements Closure {
    private final Proposal proposal;
    private volatile LogPosition position = LogPosition.NONE;

    Ticket(Proposal proposal) {
      this.proposal = proposal;
    }

    /** Where the entry is, once it has committed. */
    LogPosition position() {
      return position;
    }

    @Override
    public void run(Status status) {
      proposal.onFailed(
          status.getRaftError() == RaftError.EBUSY
              ? new Failure(ErrorCode.OVERLOADED, "the leader's log is busy").retryAfter(100)
              : new Failure(
                  ErrorCode.UNKNOWN_OUTCOME, "the leader changed before a majority answered"));
    }
  }

  /** The machine already holds the disk's checkpoint, if there is one. */
  Applier(
      StateMachine machine,
      RaftDisk disk,
      Snapshots snapshots,
      CheckpointSchedule schedule,
      Events events) {
    this.machine = machine;
    this.disk = disk;
    this.snapshots = snapshots;
    this.schedule = schedule;
    this.events = events;
    slowEntry = new SlowEntryWatch(disk, machine);
    preloaded = !disk.checkpointPosition().equals(LogPosition.NONE);
  }

  /** Whether the log so far has named the cluster. For the apply thread. */
  boolean isPublished() {
    return published;
  }

  /** The last entry or checkpoint that the state machine was given. */
  LogPosition applied() {
    return applied;
  }

  /** The index of that entry, and what it led to. */
  Progress progress() {
    return progress;
  }

  /** As {@link SlowEntryWatch#tick}. */
  void tick() throws IOException {
    slowEntry.tick();
  }

  /** Cuts a long replay or a checkpoint short. Any thread may call it. */
  void stop() {
    stopping = true;
    Thread writer = checkpointWriter;
    if (writer != null) {
      writer.interrupt();
    }
  }

  @Override
  public void onApply(Iterator entries) {
    for (; entries.hasNext(); entries.next()) {
      try {
        if (!stopping) {
          apply(entries);
          continue;
        }
      } catch (IOException | RuntimeException | Error e) {
        // JRaft would only log it.
        events.onFatal(e);
      }
      entries.setErrorAndRollback(1, new Status(RaftError.ESTOP, "the voter has stopped"));
      return;
    }
  }

  @Override
  public void onSnapshotSave(SnapshotWriter writer, Closure done) {
    try {
      startSaving(writer, machine.capture(), done);
    } catch (RuntimeException | Error e) {
      // JRaft would swallow it, and wait for this checkpoint for ever.
      events.onFatal(e);
    }
  }

  @Override
  public boolean onSnapshotLoad(SnapshotReader snapshot) {
    try (Snapshots.Reader reader = (Snapshots.Reader) snapshot) {
      if (!preloaded) {
        machine.load(reader.checkpoint());
      }
      preloaded = false;
      published = true;
      machine.publish();
      schedule.onCut(reader.checkpoint().fileBytes());
      reach(LogPosition.of(reader.load()));
      return true;
    } catch (IOException | RuntimeException | Error e) {
      events.onFatal(e);
      return false;
    }
  }

  @Override
  public void onLeaderStart(long term) {
    events.onLeading(term);
  }

  @Override
  public void onLeaderStop(Status status) {
    if (!stopping) {
      LOG.info("No longer the leader: {}", status.getErrorMsg());
    }
    events.onFollowing();
  }

  @Override
  public void onStartFollowing(LeaderChangeContext leader) {
    events.onFollowing();
  }

  @Override
  public void onStopFollowing(LeaderChangeContext leader) {
    events.onFollowing();
  }

  @Override
  public void onError(RaftException error) {
    events.onFatal(new IOException(error.getStatus().getErrorMsg(), error));
  }

  private void apply(Iterator entries) throws IOException {
    long startNanos = System.nanoTime();
    ByteBuffer entry = entries.getData().slice();
    LogPosition position = new LogPosition(entries.getTerm(), entries.getIndex());
    Ticket ticket = (Ticket) entries.done();
    if (ControlEntry.is(entry)) {
      join(ControlEntry.clusterId(entry));
      Address removed = ControlEntry.removed(entry);
      if (removed != null) {
        disk.replaced().onRemoved(removed, position.index());
      }
    }
    if (ticket != null) {
      // The next entry travels while this one is applied.
      ticket.position = position;
      ticket.proposal.onCommitted();
    }
    if (!ControlEntry.is(entry)) {
      slowEntry.begin(position.index(), startNanos);
      applyToMachine(position, entry, ticket == null ? null : ticket.proposal);
      slowEntry.end();
      disk.witness().check(position, machine.head());
    }
    reach(position);
    // Otherwise reads and the log's memory would wait for the end of a long run of entries.
    entries.commit();
    schedule.onApplied(LogRecord.HEADER_BYTES + entry.limit(), System.nanoTime() - startNanos);
  }

  private void reach(LogPosition position) {
    progress = new Progress(position.index(), machine.head().revision());
    applied = position;
  }

  private void applyToMachine(LogPosition position, ByteBuffer entry, @Nullable Proposal proposal)
      throws IOException {
    try {
      machine.apply(
          entry,
          proposal,
          () -> disk.appliedMark().raise(position.index()),
          () -> disk.witness().note(position, machine.head()));
    } catch (RuntimeException | Error e) {
      LOG.error(
          "Cannot apply log entry {}. If it halts every voter, see `abreast set-aside --help`.",
          position.index());
      disk.sealAppliedMark();
      throw e;
    }
  }

  private void join(@Nullable String clusterId) throws IOException {
    if (clusterId != null && !published) {
      disk.folder().adopt(clusterId);
      published = true;
      machine.publish();
      machine.onChange();
    }
  }

  private void startSaving(SnapshotWriter writer, Capture state, Closure done) {
    try {
      schedule.onCut(state.wholeBytes());
      Thread thread =
          DaemonThreads.named("checkpoint")
              .newThread(() -> done.run(save(writer.getCurrentMeta(), state)));
      checkpointWriter = thread;
      thread.start();
    } catch (OutOfMemoryError e) {
      // That is how the JVM says that the system allows no more threads just now.
      state.close();
      done.run(notWritten(e));
    }
  }

  private Status save(SnapshotMeta label, Capture state) {
    try (state) {
      snapshots.write(label, state, schedule);
      return Status.OK();
    } catch (IOException | RuntimeException e) {
      return notWritten(e);
    }
  }

  private Status notWritten(Throwable cause) {
    if (!stopping) {
      LOG.warn(
          "Could not write a checkpoint, so the log grows until one succeeds: {}",
          cause.toString());
    }
    // Any code but EIO, on which JRaft would stop the node.
    return new Status(RaftError.EAGAIN, "the checkpoint was not written");
  }
}
