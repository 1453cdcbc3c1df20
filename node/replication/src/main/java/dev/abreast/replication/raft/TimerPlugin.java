package dev.abreast.replication.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.alipay.sofa.jraft.core.Scheduler;
import com.alipay.sofa.jraft.util.SPI;
import com.alipay.sofa.jraft.util.timer.DefaultRaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.DefaultTimer;
import com.alipay.sofa.jraft.util.timer.Timeout;
import com.alipay.sofa.jraft.util.timer.Timer;
import com.alipay.sofa.jraft.util.timer.TimerTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Gives JRaft timers that sleep until they are due, where its own tick every millisecond. It is
 * public only for JRaft's service loader.
 */
@SPI(priority = 1)
public final class TimerPlugin extends DefaultRaftTimerFactory {
  public TimerPlugin() {}

  @Override
  public Timer createTimer(String name) {
    return new StartedTimer(name);
  }

  /**
   * This timer only checks whether the leader has been silent for an election timeout. At JRaft's
   * own pace, which is that timeout and more, it could take over twice as long to notice.
   */
  @Override
  public Timer getElectionTimer(boolean shared, String name) {
    return new StartedTimer(name) {
      @Override
      public Timeout newTimeout(TimerTask task, long delay, TimeUnit unit) {
        return super.newTimeout(task, ThreadLocalRandom.current().nextLong(25, 200), MILLISECONDS);
      }
    };
  }

  @Override
  public Timer getVoteTimer(boolean shared, String name) {
    return new VoteTimer(name);
  }

  /** Only a leader uses it, but by then the process may be at its limit on threads. */
  @Override
  public Scheduler createScheduler(int threads, String name) {
    Scheduler scheduler = super.createScheduler(threads, name);
    for (int i = 0; i < threads; i++) {
      var _ = scheduler.schedule(() -> {}, 0, MILLISECONDS);
    }
    return scheduler;
  }

  /** Starts its thread at once, since by its first use the process may be at its limit. */
  private static class StartedTimer extends DefaultTimer {
    StartedTimer(String name) {
      super(1, name);
      super.newTimeout(_ -> {}, 0, MILLISECONDS);
    }
  }

  /**
   * Ends a candidacy that has not won. The first gets half of JRaft's time, so a split vote is soon
   * over. Each that follows gets twice as long: a vote takes three flushes, and on slow disks no
   * fixed time would ever be enough.
   */
  private static final class VoteTimer extends StartedTimer {
    private static final int MAX_DOUBLINGS = 4;
    private static final long FORGET_NANOS = SECONDS.toNanos(5);

    private int failures;
    private long failedAtNanos;

    VoteTimer(String name) {
      super(name);
    }

    @Override
    public synchronized Timeout newTimeout(TimerTask task, long delay, TimeUnit unit) {
      if (System.nanoTime() - failedAtNanos > FORGET_NANOS) {
        failures = 0;
      }
      TimerTask noting =
          timeout -> {
            noteFailure();
            task.run(timeout);
          };
      return super.newTimeout(noting, (delay / 2) << Math.min(failures, MAX_DOUBLINGS), unit);
    }

    private synchronized void noteFailure() {
      failures++;
      failedAtNanos = System.nanoTime();
    }
  }
}
