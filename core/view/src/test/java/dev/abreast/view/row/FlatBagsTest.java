package dev.abreast.view.row;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.VertexId;
import dev.abreast.view.eval.Registers;
import dev.abreast.view.eval.VertexRef;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bags, and through them tables, cells and shelves, against maps of boxed rows. */
class FlatBagsTest {
  private static final int BAGS = 5;

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 10, 500})
  void holdWhatWasAddedAndNothingOnceItHasGone(int distinctRows) {
    Random random = new Random(distinctRows);
    for (int round = 0; round < 30; round++) {
      int[] slots = IntStream.range(0, random.nextInt(4)).toArray();
      var registers = new Registers(slots.length);
      List<Object[]> rows = new ArrayList<>();
      for (int i = 0; i < distinctRows; i++) {
        rows.add(values(random, slots.length));
      }
      var layout = new Shelf.Layout();
      int ofOwners = layout.newTable();
      int ofRows = layout.newTable();
      var shelf = new Shelf();
      shelf.reset(layout.length());
      var owners = new FlatTable(shelf, ofOwners, 0, 1);
      var bags = new FlatBags(owners, 0, ofRows, slots.length);
      List<Map<List<Object>, Long>> model = new ArrayList<>();
      for (int bag = 0; bag < BAGS; bag++) {
        assertThat(owners.findOrAdd(bag)).isEqualTo(bag);
        model.add(new HashMap<>());
      }
      for (int step = 0; step < 20 * distinctRows; step++) {
        if (random.nextInt(round % 2 == 0 ? 4 : 100) == 0) {
          shelf.tidy(layout);
          if (random.nextBoolean()) {
            shelf.beginFilling();
          }
          owners = new FlatTable(shelf, ofOwners, 0, 1);
          bags = new FlatBags(owners, 0, ofRows, slots.length);
        }
        int bag = random.nextInt(BAGS);
        Object[] row = rows.get(random.nextInt(distinctRows));
        Long held = model.get(bag).get(Arrays.asList(row));
        long weight = held != null && random.nextBoolean() ? -held : random.nextLong(1, 300) | 1;
        Arrays.stream(slots).forEach(slot -> registers.set(slot, row[slot]));
        bags.add(bag, registers, slots, weight);
        model.get(bag).merge(Arrays.asList(row), weight, (a, b) -> a + b == 0 ? null : a + b);
      }
      for (int bag = 0; bag < BAGS; bag++) {
        Map<List<Object>, Long> taken = new HashMap<>();
        for (int row; (row = bags.first(bag)) != FlatTable.NONE; bags.discard(row)) {
          bags.load(row, registers, slots);
          List<Object> values = Arrays.stream(slots).mapToObj(registers::get).toList();
          assertThat(taken.put(values, bags.weight(row))).isNull();
        }
        assertThat(taken).isEqualTo(model.get(bag));
        assertThat(bags.isEmpty(bag)).isTrue();
      }
      owners.clear();
      assertThat(shelf.heldBytes()).isZero();
      assertThat(shelf.spareBytes()).isZero();
    }
  }

  @Test
  void aTableKeepsNumbersAndWordsWhileItsColumnsWiden() {
    Random random = new Random(1);
    var table = new FlatTable(new Shelf(), Shelf.NOWHERE, 0, 1);
    Map<Long, List<Long>> model = new HashMap<>();
    for (int step = 0; step < 200_000; step++) {
      long key = (long) random.nextInt(-300, 300) << random.nextInt(1 + step / 4000);
      List<Long> known = model.get(key);
      assertThat(table.find(key))
          .isEqualTo(known == null ? FlatTable.NONE : known.getFirst().intValue());
      int number = table.findOrAdd(key);
      assertThat(table.word(number, 0)).isEqualTo(known == null ? 0 : known.getLast());
      if (random.nextInt(3) == 0) {
        table.remove(number);
        model.remove(key);
      } else {
        long word = random.nextLong() >> (63 - step / 3200);
        table.setWord(number, 0, word);
        model.put(key, List.of((long) number, word));
      }
    }
    List<Long> keys = new ArrayList<>();
    for (int row = table.after(FlatTable.NONE); row != FlatTable.NONE; row = table.after(row)) {
      keys.add(table.key(row));
    }
    assertThat(keys.stream().sorted().toList())
        .isEqualTo(model.keySet().stream().sorted().toList());
  }

  private static Object[] values(Random random, int count) {
    Object[] values = new Object[count];
    Arrays.setAll(values, _ -> value(random));
    return values;
  }

  private static Object value(Random random) {
    return switch (random.nextInt(11)) {
      case 0 -> null;
      case 1 -> random.nextBoolean();
      case 2 -> Long.valueOf(random.nextLong() >> random.nextInt(Long.SIZE));
      case 3 -> Integer.valueOf(random.nextInt() >> random.nextInt(Integer.SIZE));
      case 4 -> Double.valueOf(Double.longBitsToDouble(random.nextLong()));
      case 5 ->
          List.of(0L, 0.0, -0.0, 0, Double.NaN, Long.MIN_VALUE, 232L, 233L).get(random.nextInt(8));
      case 6 -> List.of("\0", "a", "ÿ", "Ā", "😀").get(random.nextInt(5)).repeat(random.nextInt(3));
      case 7 -> "x".repeat(random.nextInt(300));
      case 8 -> new VertexRef(random.nextInt(9), new VertexId("A", random.nextBoolean() ? "7" : 7));
      case 9 -> Arrays.asList(values(random, random.nextInt(4)));
      default -> Map.of("k", random.nextLong(3));
    };
  }
}
