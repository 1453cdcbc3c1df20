package dev.abreast.replication.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.alipay.sofa.jraft.util.SPI;
import com.alipay.sofa.jraft.util.timer.DefaultRaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.DefaultTimer;
import com.alipay.sofa.jraft.util.timer.Timeout;
import com.alipay.sofa.jraft.util.timer.Timer;
import com.alipay.sofa.jraft.util.timer.TimerTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;

/**
 * Gives JRaft timers that sleep until they are due, where its own tick every millisecond. It is
 * public only for JRaft's service loader.
 */
@SPI(priority = 1)
public final class TimerPlugin extends DefaultRaftTimerFactory {
  public TimerPlugin() {}

  @Override
  public Timer createTimer(String name) {
    return new DefaultTimer(1, name);
  }

  /**
   * This timer only checks whether the leader has been silent for an election timeout. At JRaft's
   * own pace, which is that timeout and more, it could take over twice as long to notice.
   */
  @Override
  public Timer getElectionTimer(boolean shared, String name) {
    return sooner(name, _ -> ThreadLocalRandom.current().nextLong(25, 200));
  }

  /** This timer ends a split vote. */
  @Override
  public Timer getVoteTimer(boolean shared, String name) {
    return sooner(name, millis -> millis / 2);
  }

  private static Timer sooner(String name, UnaryOperator<Long> delayMillis) {
    return new DefaultTimer(1, name) {
      @Override
      public Timeout newTimeout(TimerTask task, long delay, TimeUnit unit) {
        return super.newTimeout(task, delayMillis.apply(unit.toMillis(delay)), MILLISECONDS);
      }
    };
  }
}
