package dev.abreast.replication.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;

class FatalTest {
  @Test
  void aFaultReachesTheProcessesHandlerFromAThreadThatHasItsOwn() throws InterruptedException {
    Throwable fault = new IllegalStateException("fatal");
    Queue<Throwable> heard = new ConcurrentLinkedQueue<>();
    Thread.UncaughtExceptionHandler usual = Thread.getDefaultUncaughtExceptionHandler();
    Thread.setDefaultUncaughtExceptionHandler((_, e) -> heard.add(e));
    try {
      Thread.ofPlatform()
          .uncaughtExceptionHandler((_, _) -> {})
          .start(() -> Fatal.escalate(fault))
          .join();
    } finally {
      Thread.setDefaultUncaughtExceptionHandler(usual);
    }

    assertThat(heard).contains(fault);
  }
}
