package dev.abreast.live.route;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.model.BrokenInvariant;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class WatchIndexTest {
  private record Watch(long key, long mask, int view) {}

  private final WatchIndex index = new WatchIndex();
  private final Map<Long, List<Watch>> model = new HashMap<>();
  private final Random random = new Random(1);

  @Test
  void agreesWithPlainListsAsItGrowsAndShrinks() {
    var watches = new ArrayList<Watch>();
    for (int i = 0; i < 200_000; i++) {
      long key = random.nextInt(1 << random.nextInt(17));
      var watch = new Watch(key, 1 + random.nextInt(7), 1 + random.nextInt(3000));
      index.add(watch.key, watch.mask, watch.view);
      model.computeIfAbsent(key, _ -> new ArrayList<>()).add(watch);
      watches.add(watch);
    }
    Collections.shuffle(watches, random);

    for (int i = 0; i < watches.size(); i++) {
      if (i % 50_000 == 0) {
        compare();
      }
      Watch watch = watches.get(i);
      index.remove(watch.key, watch.mask, watch.view);
      model.get(watch.key).remove(watch);
    }
    compare();
  }

  @Test
  void givingUpAWatchThatWasNeverMadeIsABrokenInvariant() {
    index.add(1, 1, 1);

    assertThatThrownBy(() -> index.remove(1, 1, 2)).isInstanceOf(BrokenInvariant.class);
  }

  private void compare() {
    model.forEach((key, watches) -> {
      long mask = 1L + random.nextInt(7);
      var found = new IntArrayList();
      index.collect(key, mask, found);
      int[] expected =
          watches.stream().filter(w -> (w.mask & mask) != 0).mapToInt(Watch::view).toArray();
      assertThat(found.intStream().sorted().toArray())
          .isEqualTo(IntArrayList.wrap(expected).intStream().sorted().toArray());
    });
  }
}
