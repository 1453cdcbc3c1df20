package dev.abreast.live.budget;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Time is counted in slices. */
class SlowLaneTest {
  private final Queue<Runnable> pool = new ArrayDeque<>();
  private int now;

  private final class Work implements BooleanSupplier {
    private int slicesLeft;
    private int endedAt;

    Work(int slices) {
      slicesLeft = slices;
    }

    @Override
    public boolean getAsBoolean() {
      assertThat(slicesLeft).isPositive();
      endedAt = ++now;
      return --slicesLeft == 0;
    }
  }

  private Work evaluate(SlowLane lane, Account client, int slices) {
    var work = new Work(slices);
    lane.evaluate(client, work);
    return work;
  }

  private void finish(SlowLane lane) {
    while (!pool.isEmpty()) {
      pool.remove().run();
    }
    assertThat(lane.longJobs()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void crowdOfLikeGroupsEndsInTurn(int threads) {
    var lane = new SlowLane(pool::add, threads);
    List<List<Work>> groups = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      var client = new Account();
      groups.add(List.of(evaluate(lane, client, 200), evaluate(lane, client, 200)));
    }
    finish(lane);
    assertThat(now).isEqualTo(40 * 400);
    assertThat(groups.subList(0, 10))
        .allSatisfy(group -> assertThat(group).allMatch(work -> work.endedAt < 0.4 * now));
  }

  @Test
  void clientWithManyEvaluationsLetsAnotherPass() {
    var lane = new SlowLane(pool::add, 1);
    var greedy = new Account();
    for (int i = 0; i < 200; i++) {
      evaluate(lane, greedy, 200);
    }
    Work other = evaluate(lane, new Account(), 200);
    finish(lane);
    assertThat(other.endedAt).isLessThan(now / 5);
  }

  @Test
  void runawayAtTheFrontHoldsUpNobody() {
    var lane = new SlowLane(pool::add, 1);
    evaluate(lane, new Account(), 100_000);
    Work other = evaluate(lane, new Account(), 100);
    finish(lane);
    assertThat(other.endedAt).isLessThan(1_000);
  }

  @Test
  void otherJobsKeepTheirShare() {
    var lane = new SlowLane(pool::add, 1);
    for (int i = 0; i < 9; i++) {
      evaluate(lane, new Account(), 1_000);
    }
    var update = new Work(100);
    lane.grind(update);
    finish(lane);
    assertThat(update.endedAt).isLessThanOrEqualTo(1_001);
  }
}
