package dev.abreast.replication.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ErrandsTest {
  private final List<String> done = new ArrayList<>();

  @Test
  void tasksRunOnceAndInOrderWhenTheOutermostWorkEnds() {
    Runnable first = () -> done.add("first");
    try (Errands _ = Errands.collect()) {
      try (Errands _ = Errands.collect()) {
        assertThat(Errands.putOff(first)).isTrue();
        assertThat(Errands.putOff(() -> done.add("second"))).isTrue();
      }
      assertThat(Errands.putOff(first)).isTrue();
      assertThat(done).isEmpty();
    }

    assertThat(done).containsExactly("first", "second");
  }

  @Test
  void nothingIsPutOffOutsideTheWorkOrByAnotherThread() {
    Runnable first = () -> done.add("first");
    try (Errands _ = Errands.collect()) {
      assertThat(
              CompletableFuture.supplyAsync(() -> Errands.putOff(first), Thread::startVirtualThread)
                  .join())
          .isFalse();
      Errands.putOff(() -> done.add("" + Errands.putOff(first)));
    }

    assertThat(Errands.putOff(first)).isFalse();
    assertThat(done).containsExactly("false");
  }
}
