package dev.abreast.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.core.Scheduler;
import com.alipay.sofa.jraft.util.timer.Timer;
import java.util.List;
import org.junit.jupiter.api.Test;

final class TimerPluginTest {
  @Test
  void eachTimerHasItsThreadBeforeItsFirstUse() {
    var plugin = new TimerPlugin();
    List<Timer> timers =
        List.of(
            plugin.createTimer("unused-plain"),
            plugin.getElectionTimer(false, "unused-election"),
            plugin.getVoteTimer(false, "unused-vote"));
    try {
      assertThat(Thread.getAllStackTraces().keySet())
          .filteredOn(thread -> thread.getName().startsWith("unused-"))
          .hasSameSizeAs(timers);
    } finally {
      timers.forEach(Timer::stop);
    }
  }

  @Test
  void soHasTheSchedulerOfALeadersHeartbeats() {
    Scheduler scheduler = new TimerPlugin().getRaftScheduler(false, 1, "idle-scheduler");
    try {
      assertThat(Thread.getAllStackTraces().keySet())
          .anyMatch(thread -> thread.getName().startsWith("idle-scheduler"));
    } finally {
      scheduler.shutdown();
    }
  }
}
