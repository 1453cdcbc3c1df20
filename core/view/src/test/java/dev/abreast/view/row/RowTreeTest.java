package dev.abreast.view.row;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cypher.value.Order;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowTreeTest {
  private static final RowOrder ORDER = new RowOrder(new int[] {0}, new Order[] {Order.TOTAL});

  @ParameterizedTest
  @ValueSource(ints = {5, 100, 3_000, 1_000_000})
  void followsASortedListAsItGrowsAndShrinks(int distinctValues) {
    Random random = new Random(distinctValues);
    List<Long> model = new ArrayList<>();
    List<RowTree> versions = new ArrayList<>(List.of(RowTree.empty()));
    for (int round = 0; round < 400; round++) {
      List<Row> changes = new ArrayList<>();
      for (int n = random.nextInt(random.nextBoolean() ? 3 : 120); n >= 0; n--) {
        if (!model.isEmpty() && random.nextInt(10) < (round < 200 ? 2 : 9)) {
          int at = random.nextBoolean() ? random.nextInt(model.size()) : model.size() / 2;
          changes.add(row(model.remove(at), -1));
        } else {
          model.add((long) random.nextInt(distinctValues));
          changes.add(row(model.getLast(), 1));
        }
      }
      Collections.sort(model);
      RowTree tree = versions.getLast().plus(changes, ORDER);
      assertThat(values(tree)).isEqualTo(model);
      assertThat(tree.entries()).isEqualTo(model.stream().distinct().count());

      int from = random.nextInt(model.size() + 1);
      int to = from + random.nextInt(model.size() - from + 1);
      RowTree slice = tree.slice(from, to);
      assertThat(values(slice)).isEqualTo(model.subList(from, to));
      if (from < to) {
        assertThat(tree.rowAt(from).values()).containsExactly(model.get(from));
        assertThat(tree.endOfCopies(from)).isEqualTo(model.lastIndexOf(model.get(from)) + 1);
      }
      checkDiff(versions.getLast(), tree);
      checkDiff(versions.get(random.nextInt(versions.size())), slice);
      versions.add(tree);
    }
  }

  @Test
  void aChangeAndItsDiffLookAtFewRowsOfALargeTree() {
    int[] comparisons = {0};
    Comparator<Row> counting =
        (a, b) -> {
          comparisons[0]++;
          return ORDER.compare(a, b);
        };
    List<Row> rows =
        new ArrayList<>(LongStream.range(0, 100_000).mapToObj(i -> row(i, 1)).toList());
    RowTree old = RowTree.empty().plus(rows, ORDER);
    List<Long> positions = new ArrayList<>();

    RowTree now = old.plus(new ArrayList<>(List.of(row(7, -1), row(90_000, 1))), counting);
    TreeDiff.between(old, now, counting, (_, position, _) -> positions.add(position));

    assertThat(positions).containsExactly(7L, 90_000L);
    assertThat(comparisons[0]).isLessThan(100);
  }

  private static void checkDiff(RowTree old, RowTree now) {
    List<Long> rows = values(old);
    List<long[]> added = new ArrayList<>();
    int[] removed = {0};
    TreeDiff.between(
        old,
        now,
        ORDER,
        (row, position, weight) -> {
          if (weight > 0) {
            added.add(new long[] {position, weight, (Long) row.values()[0]});
          } else {
            int at = (int) position - removed[0];
            rows.subList(at, at - (int) weight).clear();
            removed[0] -= (int) weight;
          }
        });
    added.forEach(run -> rows.addAll((int) run[0], Collections.nCopies((int) run[1], run[2])));
    assertThat(rows).isEqualTo(values(now));
  }

  private static Row row(long value, long weight) {
    return ORDER.row(new Object[] {value}, weight);
  }

  private static List<Long> values(RowTree tree) {
    List<Long> values = new ArrayList<>();
    tree.forEach(
        row -> values.addAll(Collections.nCopies((int) row.weight(), (Long) row.values()[0])));
    assertThat(tree.size()).isEqualTo(values.size());
    return values;
  }
}
