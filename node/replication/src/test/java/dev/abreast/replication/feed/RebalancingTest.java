package dev.abreast.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.replication.feed.Summary.Offer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A model of one-core nodes that move consoles by summaries which are 2 s old. */
class RebalancingTest {
  private final Random random = new Random(1);
  private final List<Machine> machines = new ArrayList<>();
  private final Queue<List<Offer>> summaries = new ArrayDeque<>();
  private String leader = "";

  private final class Machine {
    final String url = "" + machines.size();
    double slowness;
    int consoles;
    int lateness;
    int mostArrivals;
    int taken;
    boolean wasStrained;
    double lasting;

    Machine(int consoles, double slowness) {
      this.consoles = consoles;
      this.slowness = slowness;
      lasting = busy();
      machines.add(this);
    }

    /** Applying takes a quarter of a quick core, and 1,000 consoles take another. */
    double busy() {
      return Math.min(1, slowness * (0.25 + consoles / 4000.0));
    }

    Offer offer() {
      double now = Math.clamp(busy() + 0.1 * random.nextGaussian(), 0, 1);
      lasting += (now - lasting) / 20;
      wasStrained |= lasting >= Usage.STRAINED;
      var usage = new Usage((int) (100 * now), (int) (100 * lasting), lateness, taken, wasStrained);
      return new Offer(url, consoles, 1, 0, "", usage);
    }
  }

  @Test
  void slowNodesGiveConsolesAwayUntilAllHaveTimeToSpareAndThenNothingMoves() {
    IntStream.range(0, 100).forEach(i -> new Machine(1000, 1 + i / 99.0));
    assertThat(machines).anyMatch(it -> it.busy() == 1);
    assertThat(run(120)).isLessThan(25_000);
    assertThat(machines).allMatch(it -> it.busy() < 0.88);
    assertThat(run(120)).isLessThan(1000);
  }

  @Test
  void nodesWhoseSpeedsDriftMoveFewConsolesAndKeepThemOffTheFullOnes() {
    IntStream.range(0, 100).forEach(_ -> new Machine(200, 1));
    double[] drifts = random.doubles(100).map(_ -> 0.3 * random.nextGaussian()).toArray();
    int moves = 0;
    long onFullNodes = 0;
    for (int second = -60; second < 240; second++) {
      for (int i = 0; i < drifts.length; i++) {
        drifts[i] += -drifts[i] / 60 + 0.3 * Math.sqrt(2.0 / 60) * random.nextGaussian();
        machines.get(i).slowness = (1.2 + 1.2 * i / 99) * Math.exp(drifts[i]);
      }
      int moved = run(1);
      if (second >= 0) {
        moves += moved;
        onFullNodes +=
            machines.stream().filter(it -> it.busy() > 0.95).mapToInt(it -> it.consoles).sum();
      }
    }
    // With no moves, 1,300 consoles are on full nodes on average.
    assertThat(onFullNodes / 240).isLessThan(600);
    assertThat(moves / 240).isLessThan(20);
  }

  @Test
  void aNewNodeAmongManyGetsItsShareAndNoCrowd() {
    IntStream.range(0, 100).forEach(_ -> new Machine(1000, 1));
    var added = new Machine(0, 1);
    int moves = run(90);
    assertThat(added.consoles).isBetween(750, 1100).isEqualTo(moves);
    assertThat(added.mostArrivals).isLessThan(70);
  }

  @Test
  void nodesOfUnequalSpeedThatAllHaveTimeToSpareMoveNothing() {
    IntStream.range(0, 100).forEach(i -> new Machine(600, 1 + i / 110.0));
    assertThat(run(60)).isZero();
  }

  @Test
  void aNewNodeOnFullCoresThatItSharesIsFilledSlowlyUnlessConsolesAreStale() {
    IntStream.range(0, 3).forEach(_ -> new Machine(1000, 1));
    new Machine(0, 1);
    machines.forEach(it -> it.taken = 100);
    assertThat(run(20)).isBetween(20, 60);
    machines.getFirst().lateness = Usage.TOO_LATE;
    assertThat(run(10)).isGreaterThan(300);
  }

  @Test
  void noConsoleMovesToANodeThatHasLatelyBeenLate() {
    IntStream.range(0, 3).forEach(_ -> new Machine(1000, 1));
    new Machine(0, 1);
    machines.forEach(it -> it.lateness = Usage.TOO_LATE);
    assertThat(run(20)).isZero();
  }

  @Test
  void allOfAUsageIsPassedOn() {
    var usage = new Usage(100, 99, 98, 100, true);
    assertThat(Usage.unpack(usage.packed())).isEqualTo(usage);
  }

  @Test
  void aNodeThatIsOftenLateIsLeftQuickly() {
    IntStream.range(0, 3).forEach(_ -> new Machine(100, 1));
    machines.getFirst().lateness = Usage.TOO_LATE;
    run(8);
    assertThat(machines.getFirst().consoles).isZero();
    assertThat(new Placer("1", "", summaries.element()).place(null, "", 0, random).others())
        .containsExactly("2", "0");
  }

  @Test
  void nothingMovesForOneStallOrWhenMostNodesAreLate() {
    IntStream.range(0, 3).forEach(_ -> new Machine(100, 1));
    machines.getFirst().lateness = Usage.TOO_LATE / 2;
    assertThat(run(30)).isZero();
    machines.subList(0, 2).forEach(it -> it.lateness = 100);
    assertThat(run(30)).isZero();
  }

  @Test
  void aBusyLeaderHasFewerConsolesAndAmongManyNodesNone() {
    IntStream.range(0, 3).forEach(_ -> new Machine(1000, 1));
    leader = "0";
    run(60);
    assertThat(machines.getFirst().consoles).isBetween(500, 900);
    IntStream.range(0, 7).forEach(_ -> new Machine(1000, 1));
    run(60);
    assertThat(machines.getFirst().consoles).isLessThanOrEqualTo(10);
  }

  @Test
  void aFullNodeMakesNoOfferButStillGivesConsolesAway() {
    Offer other = new Machine(100, 1).offer();
    Offer own = new Machine(3000, 1).offer();
    assertThat(new Placer("1", "", List.of(other), "", own).outflow(false).targets())
        .containsExactly(new Outflow.Target("0", 1));
  }

  @Test
  void consolesOfAZoneStayInItUnlessAllOfItsNodesAreLate() {
    List<Machine> all = List.of(new Machine(500, 1), new Machine(0, 1), new Machine(0, 1));
    var offers = new ArrayList<>(all.stream().map(it -> it.offer().in("a")).toList());
    offers.set(2, offers.get(2).in("b"));
    assertThat(new Placer("0", "a", offers).outflow(true).targets())
        .map(Outflow.Target::url)
        .containsExactly("1");
    offers.set(2, new Offer("2", 50, 1, 0, "b", new Usage(0, 0, 100)));
    assertThat(new Placer("2", "b", offers).outflow(true).targets())
        .map(Outflow.Target::url)
        .containsExactly("1");
  }

  /** Returns how many consoles moved. */
  private int run(int seconds) {
    int moves = 0;
    for (int period = 0; period < 2 * seconds; period++) {
      summaries.add(machines.stream().map(Machine::offer).toList());
      List<Offer> heard = summaries.size() > 4 ? summaries.remove() : List.of();
      int[] arrivals = new int[machines.size()];
      for (Machine from : machines) {
        Outflow outflow = new Placer(from.url, "", heard, leader, null).outflow(false);
        int due = (int) (outflow.sharePerSecond() / 2 * from.consoles + random.nextDouble());
        for (int i = Math.min(due, from.consoles); i > 0; i--, moves++) {
          from.consoles--;
          arrivals[Integer.parseInt(outflow.draw(random))]++;
        }
      }
      for (int i = 0; i < arrivals.length; i++) {
        machines.get(i).consoles += arrivals[i];
        machines.get(i).mostArrivals = Math.max(machines.get(i).mostArrivals, arrivals[i]);
      }
    }
    return moves;
  }
}
