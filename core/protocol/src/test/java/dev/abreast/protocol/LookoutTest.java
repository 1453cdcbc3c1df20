package dev.abreast.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LookoutTest {
  private final FakeClient client = new FakeClient();
  private final Lookout lookout = new Lookout(client, new SplittableRandom(1));

  @Test
  void aWellNodeIsNeverCompared() {
    lookout.onLag(Lookout.LATE_MILLIS - 1);
    pass(60_000);
    assertThat(client.scouts).isZero();
  }

  @Test
  void nobodyMovesIfBothNodesRecoverTogether() {
    lookout.onLag(1600);
    lookout.onScoutLag(1600);
    pass(500);
    lookout.onScoutLag(0);
    pass(150);
    lookout.onLag(0);
    pass(5000);
    assertThat(client.moves).isEmpty();
    assertThat(client.openScouts).isZero();
  }

  @Test
  void anOverloadedClusterGetsFewScoutsAndNoMoves() {
    lookout.onLag(1600);
    pass(300_000);
    assertThat(client.scouts).isBetween(10, 25);
    assertThat(client.moves).isEmpty();
  }

  @Test
  void laterTroubleIsLookedIntoAtOnce() {
    lookout.onLag(1600);
    pass(100_000);
    lookout.onLag(0);
    pass(64_000);
    lookout.onLag(1700);
    lookout.onScoutLag(0);
    pass(200);
    assertThat(client.moves).containsExactly("lagged by 1700 ms, while another node was well");
    assertThat(client.openScouts).isZero();
  }

  private void pass(long millis) {
    long end = client.now + millis;
    while (client.reviewAt <= end) {
      client.now = client.reviewAt;
      client.reviewAt = Long.MAX_VALUE;
      lookout.review();
    }
    client.now = end;
  }

  private static final class FakeClient implements Lookout.Client, Lookout.Scout {
    final List<String> moves = new ArrayList<>();
    long now;
    long reviewAt = Long.MAX_VALUE;
    int scouts;
    int openScouts;

    @Override
    public long monotonicMillis() {
      return now;
    }

    @Override
    public void reviewIn(long millis) {
      assertThat(millis).isPositive();
      reviewAt = now + millis;
    }

    @Override
    public Lookout.Scout scout() {
      scouts++;
      assertThat(++openScouts).isOne();
      return this;
    }

    @Override
    public void close() {
      openScouts--;
    }

    @Override
    public void follow(String reason) {
      moves.add(reason);
    }
  }
}
