package dev.abreast.live.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CallTest {
  @Test
  void aQueuedStepKeepsNothingAliveOnceItsCallHasEnded() {
    var call = new Call(_ -> {}, () -> {});
    List<Runnable> steps = new ArrayList<>(List.of(call::hasEnded));
    var watched = new WeakReference<>(steps.getFirst());
    Runnable queued = call.later(steps.removeFirst());

    assertThat(call.end()).isTrue();
    System.gc();

    assertThat(watched.get()).isNull();
    queued.run();
  }
}
