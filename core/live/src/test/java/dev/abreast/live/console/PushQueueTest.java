package dev.abreast.live.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

final class PushQueueTest {
  private final PushQueue<String> pushes = new PushQueue<>();
  private final List<String> sent = new ArrayList<>();

  @Test
  void aSmallCommitsPushesPassAHotOnes() {
    Collections.nCopies(5000, "hot").forEach(push -> pushes.add(push, 1));
    pushes.add("small", 2);
    Collections.nCopies(5000, "hot").forEach(push -> pushes.add(push, 1));

    takeTurn();
    takeTurn();
    assertThat(sent).contains("small");

    while (!pushes.isEmpty()) {
      takeTurn();
    }
    assertThat(sent).hasSize(10_001);
  }

  @Test
  void aHotCommitGetsHalfOfALaneThatSmallOnesWouldFill() {
    Collections.nCopies(5000, "hot").forEach(push -> pushes.add(push, 0));
    for (long millis = 1; millis <= 100; millis++) {
      for (int i = 0; i < 40; i++) {
        pushes.add("small", millis);
      }
      takeTurn();
    }

    assertThat(Collections.frequency(sent, "hot")).isEqualTo(sent.size() / 2);
  }

  private void takeTurn() {
    var turn = new ArrayList<String>();
    pushes.takeTurn(32, turn);
    assertThat(turn).isNotEmpty();
    sent.addAll(turn);
  }
}
