package dev.abreast.faults.cluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** The random choices from which faults are made. */
record Chance(RandomGenerator random) {
  <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  <T> List<T> shuffled(List<T> choices) {
    var copy = new ArrayList<>(choices);
    Collections.shuffle(copy, random);
    return copy;
  }

  void sleepSeconds(int least, int most) throws InterruptedException {
    Thread.sleep(random.nextLong(least * 1000L, most * 1000L));
  }
}
