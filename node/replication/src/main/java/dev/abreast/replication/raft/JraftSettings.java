package dev.abreast.replication.raft;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import com.alipay.sofa.jraft.util.concurrent.DefaultFixedThreadsExecutorGroupFactory;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;

/** JRaft's settings, where they differ from its defaults. */
final class JraftSettings {
  static {
    // JRaft's own pool times every task, and each entry is one.
    ThreadPoolsFactory.registerThreadPool(Exchange.GROUP, DaemonThreads.onDemand("closures"));
    JraftOverrides.runReplicatorsTasksOn(DaemonThreads.aside("replicators"));
    // Each of a leader's threads would keep up to 256 buffers for appends, which only ever grow.
    System.setProperty("jraft.recyclers.maxCapacityPerThread", "0");
  }

  private JraftSettings() {}

  static void apply(NodeOptions options, ExecutorService workers, CommitRoom room) {
    options.setDisableCli(true);
    options.setTimerPoolSize(1);
    options.setRpcProcessorThreadPoolSize(1);
    options.setAppendEntriesExecutors(
        DefaultFixedThreadsExecutorGroupFactory.INSTANCE.newExecutorGroup(
            new ExecutorService[] {workers}));
    // The transport notices a dead peer, so these need only outlast slow work.
    options.setRpcDefaultTimeout((int) SECONDS.toMillis(30));
    options.setRpcInstallSnapshotTimeout((int) TimeUnit.HOURS.toMillis(24));
    // Any name turns snapshots on, and CheckpointSchedule says when.
    options.setSnapshotUri("checkpoints");
    options.setSnapshotIntervalSecs(0);

    RaftOptions raft = options.getRaftOptions();
    raft.setMaxElectionDelayMs(300);
    raft.setDisruptorBufferSize(4096);
    // Each is held in memory until the follower answers, so AppendWindow bounds their bytes too.
    raft.setMaxReplicatorInflightMsgs(8);
    // A follower with this much to flush or apply takes no more, except as JraftOverrides says.
    raft.setMaxLogsInMemoryBytes(room.backlogBytes());
  }
}
