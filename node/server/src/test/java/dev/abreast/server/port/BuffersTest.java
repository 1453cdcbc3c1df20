package dev.abreast.server.port;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocatorMetricProvider;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BuffersTest {
  private static final int HELD_BYTES = 40 << 20;

  @Test
  void theRoomThatBuffersOfOneSizeLeaveServesThoseOfAnother() {
    var metric = ((ByteBufAllocatorMetricProvider) Buffers.ALLOCATOR).metric();
    long before = metric.usedDirectMemory();
    var random = new Random(1);
    List<ByteBuf> held = new ArrayList<>();
    long heldBytes = 0;
    try {
      for (int i = 0; i < 200_000; i++) {
        held.add(Buffers.ALLOCATOR.directBuffer(2048 << (i / 50_000)));
        heldBytes += held.getLast().capacity();
        while (heldBytes > HELD_BYTES) {
          Collections.swap(held, random.nextInt(held.size()), held.size() - 1);
          heldBytes -= held.getLast().capacity();
          held.removeLast().release();
        }
      }

      assertThat(metric.usedDirectMemory() - before).isLessThan(2L * HELD_BYTES);
    } finally {
      held.forEach(ByteBuf::release);
    }
  }
}
