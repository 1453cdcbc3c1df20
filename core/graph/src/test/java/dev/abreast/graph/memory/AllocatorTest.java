package dev.abreast.graph.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class AllocatorTest {
  private final Memory memory = new Memory();
  private final Allocator allocator = new Allocator(memory);

  @AfterEach
  void discard() {
    memory.discard();
  }

  @Test
  void noLongValueTakesMuchMoreThanItsLength() {
    for (int length = 4097; length < 2 << 20; length += length / 37) {
      int size = Allocator.sizeFor(length);
      long before = memory.bytesInUse();
      List<Long> blocks = new ArrayList<>();
      while ((long) blocks.size() * length < 32 << 20) {
        blocks.add(allocator.allocate(size));
      }
      assertThat(memory.bytesInUse() - before)
          .as("values of %d bytes", length)
          .isLessThan((long) (1.22 * blocks.size() * length));
      blocks.forEach(address -> allocator.free(address, size));
    }
    assertThat(allocator.isFragmented()).isFalse();
  }

  @Test
  void reservedBlocksNeverOverlapAndCanBeFreed() {
    var random = new SplittableRandom(1);
    var sizes = new TreeMap<Long, Integer>();
    var reservation = new Reservation(allocator);
    for (int batch = 0; batch < 40; batch++) {
      int[] lengths =
          random.doubles(3000, 0, 14).mapToInt(bits -> (int) Math.pow(2, bits)).toArray();
      for (int length : lengths) {
        reservation.request(length);
      }
      reservation.allocate();
      for (int length : lengths) {
        long address = reservation.take(length);
        var below = sizes.lowerEntry(address + Allocator.sizeFor(length));
        assertThat(below == null || below.getKey() + below.getValue() <= address).isTrue();
        sizes.put(address, Allocator.sizeFor(length));
      }
      for (long address : List.copyOf(sizes.keySet())) {
        if (batch == 39 || random.nextInt(8) == 0) {
          allocator.free(address, sizes.remove(address));
        }
      }
    }
    assertThat(allocator.isFragmented()).isFalse();
  }

  @Test
  void blocksNeverOverlap() {
    var random = new SplittableRandom(1);
    var sizes = new TreeMap<Long, Integer>();
    List<Long> blocks = new ArrayList<>();
    for (int step = 0; step < 50_000; step++) {
      if (random.nextInt(2000) < blocks.size()) {
        long address = blocks.remove(random.nextInt(blocks.size()));
        allocator.free(address, sizes.remove(address));
        continue;
      }
      int size = Allocator.sizeFor((int) Math.pow(2, random.nextDouble(20)));
      long address = allocator.allocate(size);
      var below = sizes.lowerEntry(address + size);
      assertThat(below == null || below.getKey() + below.getValue() <= address).isTrue();
      sizes.put(address, size);
      blocks.add(address);
    }
  }
}
