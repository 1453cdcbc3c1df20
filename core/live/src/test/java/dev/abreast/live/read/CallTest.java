package dev.abreast.live.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import org.junit.jupiter.api.Test;

class CallTest {
  @Test
  void aQueuedStepKeepsNothingAliveOnceItsCallHasEnded() {
    var call = new Call(_ -> {}, () -> {});
    var request = new StringBuilder();
    var watched = new WeakReference<>(request);
    Runnable queued = call.later(request::reverse);
    request = null;

    assertThat(call.end()).isTrue();
    System.gc();

    assertThat(watched.get()).isNull();
    Reference.reachabilityFence(queued);
  }
}
