package dev.abreast.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Snapshot;
import dev.abreast.view.eval.Frame;
import dev.abreast.view.terms.ViewKey;
import dev.abreast.view.terms.ViewLimits;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CensusLockTest {
  private static final ViewLimits LIMITS = new ViewLimits(10, 200_000_000, 1 << 20);

  private final Planner planner = new Planner(LIMITS);

  /** The thread that has the memory may need that lock next. */
  @Test
  void aSearchHoldsNoLockWhileItWaitsForScratchMemory() throws InterruptedException {
    try (Roads roads = new Roads(30, 9)) {
      Snapshot graph = roads.graph.pinNewest();
      ViewKey key = planner.key(Roads.between(Roads.ROUTE, 0, 2));
      List<Frame> large = List.of(largeRow(graph), largeRow(graph));
      Thread search = Thread.ofPlatform().start(() -> Watched.read(planner, key, graph));
      while (search.isAlive() && search.getState() != Thread.State.TIMED_WAITING) {
        Thread.sleep(1);
      }

      ThreadInfo waiting =
          ManagementFactory.getThreadMXBean()
              .getThreadInfo(new long[] {search.threadId()}, true, false)[0];
      large.forEach(Frame::leaveScratch);
      search.join();

      assertThat(waiting.getStackTrace()).anyMatch(at -> at.getClassName().endsWith(".Census"));
      assertThat(waiting.getLockedMonitors()).isEmpty();
    }
  }

  private Frame largeRow(Snapshot graph) {
    var frame = new Frame(0, new Object[0], graph, 0, LIMITS) {};
    frame.enterScratch(planner.setting().scratch());
    frame.charge(Frame.mostWorkAtOnce(LIMITS));
    return frame;
  }
}
