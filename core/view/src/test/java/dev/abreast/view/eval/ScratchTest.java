package dev.abreast.view.eval;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Graph;
import dev.abreast.view.terms.ViewLimits;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class ScratchTest {
  private static final ViewLimits LIMITS = new ViewLimits(10, 200_000_000, 1 << 20);

  @AutoClose private final Graph graph = new Graph();
  private final Scratch scratch = new Scratch(LIMITS.memoryBytes());

  @Test
  void aThirdLargeRowWaitsForItsTurnAndASmallOneDoesNot() throws InterruptedException {
    Frame inTheRoom = build(Frame.mostWorkAtOnce(LIMITS));
    Frame overdrawn = build(Frame.mostWorkAtOnce(LIMITS));
    var hasBuilt = new AtomicBoolean();
    Thread third =
        Thread.ofPlatform()
            .start(() -> hasBuilt.set(build(Frame.mostWorkAtOnce(LIMITS)).leaveScratch()));
    while (third.isAlive() && third.getState() != Thread.State.TIMED_WAITING) {
      Thread.sleep(1);
    }

    assertThat(third.isAlive()).isTrue();
    assertThat(build(10).leaveScratch()).isFalse();
    assertThat(overdrawn.leaveScratch()).isTrue();
    third.join();
    assertThat(hasBuilt).isTrue();
    assertThat(inTheRoom.leaveScratch()).isTrue();
  }

  private Frame build(long work) {
    var frame = new Frame(0, new Object[0], graph.pinNewest(), 0, LIMITS) {};
    frame.enterScratch(scratch);
    frame.charge(work);
    return frame;
  }
}
