package dev.abreast.cypher.value;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class SearchableListTest {
  private static final List<Object> PLAIN =
      List.of(0L, 0.0, -0.0, 1L, 1.0, 1.5, (1L << 53) + 1, 0x1p53, Long.MAX_VALUE, 0x1p63, "", "1");
  private static final List<Object> OTHERS =
      Arrays.asList(null, Double.NaN, true, List.of(1L), Arrays.asList(1L, null), Map.of());

  @Test
  void inGivesTheSameAnswersAsOnAnyList() {
    SplittableRandom random = new SplittableRandom(1);
    List<Object> all = new ArrayList<>(PLAIN);
    all.addAll(OTHERS);
    for (int i = 0; i < 2000; i++) {
      List<Object> source = i % 2 == 0 ? PLAIN : all;
      List<Object> list = random.ints(16, 0, source.size()).mapToObj(source::get).toList();
      List<?> searchable = SearchableList.ifUseful(list);
      assertThat(searchable).isEqualTo(list);
      for (Object wanted : all) {
        assertThat(Lists.contains(searchable, wanted))
            .as("%s IN %s", wanted, list)
            .isEqualTo(Lists.contains(list, wanted));
      }
    }
  }
}
