package dev.abreast.view.row;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cypher.value.Order;
import dev.abreast.view.eval.Registers;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.LongFunction;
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
    List<List<Long>> contents = new ArrayList<>(List.of(List.of()));
    SortedBag bag = new SortedBag();
    for (int round = 0; round < 400; round++) {
      List<Long> earlier = List.copyOf(model);
      RowBuffer changes = new RowBuffer();
      for (int n = random.nextInt(random.nextBoolean() ? 3 : 120); n >= 0; n--) {
        if (!model.isEmpty() && random.nextInt(10) < (round < 200 ? 2 : 9)) {
          int at = random.nextBoolean() ? random.nextInt(model.size()) : model.size() / 2;
          add(changes, model.remove(at), -1);
        } else {
          model.add((long) random.nextInt(distinctValues));
          add(changes, model.getLast(), 1);
        }
      }
      Collections.sort(model);
      int unchanged = (int) Math.min(bag.apply(changes, ORDER), model.size());
      assertThat(model.subList(0, unchanged)).isEqualTo(earlier.subList(0, unchanged));
      RowTree tree = bag.peek();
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
      if (random.nextInt(4) == 0) {
        boolean isWhole = random.nextBoolean();
        versions.add(isWhole ? bag.freeze(0, model.size()) : bag.freeze(from, to));
        contents.add(List.copyOf(isWhole ? model : model.subList(from, to)));
      }
    }
    assertThat(versions).map(RowTreeTest::values).isEqualTo(contents);
  }

  @Test
  void aChangeAndItsDiffLookAtFewRowsOfALargeTree() {
    int[] comparisons = {0};
    Comparator<PackedRow> counting =
        (a, b) -> {
          comparisons[0]++;
          return ORDER.compare(a, b);
        };
    SortedBag bag = new SortedBag();
    RowBuffer rows = new RowBuffer();
    LongStream.range(0, 100_000).forEach(i -> add(rows, i, 1));
    bag.apply(rows, ORDER);
    RowTree old = bag.freeze(0, Long.MAX_VALUE);
    Set<Object> counted = Collections.newSetFromMap(new IdentityHashMap<>());
    long oldBytes = old.bytesBesides(counted);
    rows.clear();
    add(rows, 7L, -1);
    add(rows, 90_000L, 1);
    List<Long> positions = new ArrayList<>();

    assertThat(bag.apply(rows, ORDER)).isEqualTo(7);
    TreeDiff.between(old, bag.peek(), counting, (_, position) -> positions.add(position));

    assertThat(bag.peek().bytesBesides(counted)).isLessThan(oldBytes / 500);
    assertThat(positions).containsExactly(7L, 90_000L);
    assertThat(comparisons[0]).isLessThan(100);
  }

  @Test
  void aChangeReadsFewRowsOfALargeTree() {
    int[] reads = {0};
    String padding = "x".repeat(1000);
    // A list that is too long to pack stays in its row, and sees each comparison.
    LongFunction<List<Object>> counting =
        value ->
            new AbstractList<>() {
              @Override
              public Object get(int index) {
                reads[0]++;
                return index == 0 ? value : padding;
              }

              @Override
              public int size() {
                return 2;
              }
            };
    SortedBag bag = new SortedBag();
    RowBuffer rows = new RowBuffer();
    LongStream.range(0, 10_000).forEach(i -> add(rows, counting.apply(i), 1));
    bag.apply(rows, ORDER);
    rows.clear();
    add(rows, List.of(7L, padding), -1);
    add(rows, List.of(9_000L, padding), 1);
    reads[0] = 0;

    assertThat(bag.apply(rows, ORDER)).isEqualTo(7);

    assertThat(reads[0]).isBetween(1, 99);
  }

  @Test
  void aTreeIsEditedInPlaceUntilItIsFrozen() {
    SortedBag bag = new SortedBag();
    RowBuffer rows = new RowBuffer();
    LongStream.range(0, 20).forEach(i -> add(rows, i, 1));
    bag.apply(rows, ORDER);
    RowTree first = bag.peek();
    rows.clear();
    add(rows, 3L, -1);
    bag.apply(rows, ORDER);
    assertThat(bag.freeze(0, 100)).isSameAs(first);

    rows.clear();
    add(rows, 4L, -1);
    bag.apply(rows, ORDER);

    assertThat(values(first)).hasSize(19).contains(4L);
    assertThat(values(bag.peek())).hasSize(18).doesNotContain(4L);
  }

  private static void checkDiff(RowTree old, RowTree now) {
    List<Long> rows = values(old);
    List<long[]> added = new ArrayList<>();
    int[] removed = {0};
    TreeDiff.between(
        old,
        now,
        ORDER,
        (row, position) -> {
          long weight = row.weight();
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

  private static void add(RowBuffer changes, Object value, long weight) {
    Registers row = new Registers(1);
    row.set(0, value);
    changes.add(row, new int[] {0}, weight);
  }

  private static List<Long> values(RowTree tree) {
    List<Long> values = new ArrayList<>();
    tree.forEach(
        row -> values.addAll(Collections.nCopies((int) row.weight(), (Long) row.values()[0])));
    assertThat(tree.size()).isEqualTo(values.size());
    return values;
  }
}
