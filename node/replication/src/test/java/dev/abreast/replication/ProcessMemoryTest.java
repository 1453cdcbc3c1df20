package dev.abreast.replication;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.replication.storage.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessMemoryTest {
  private static final int BYTES = 256 << 20;

  @Test
  void memoryIsPlentifulOnlyIfOthersLeaveAThirdOfTheContainerAndOfTheMachine() {
    String idle = "MemTotal: 67108864 kB\nMemAvailable: 60000000 kB\n";
    String busy = "MemTotal: 67108864 kB\nMemAvailable: 20000000 kB\n";

    assertThat(ProcessMemory.isPlentiful(idle, 4L << 30, 2L << 30)).isTrue();
    assertThat(ProcessMemory.isPlentiful(idle, 4L << 30, 1L << 30)).isFalse();
    assertThat(ProcessMemory.isPlentiful(busy, 4L << 30, 2L << 30)).isFalse();
    assertThat(ProcessMemory.isPlentiful(idle, 64L << 30, 0)).as("full of cached files").isTrue();
  }

  @Test
  void writingALargeBlockTakesNoCopyOfIt(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("block");
    ByteBuffer block = ByteBuffer.allocate(BYTES).putInt(BYTES - Integer.BYTES, 7);
    try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
      long before = ProcessMemory.spareBytes();

      Disk.write(channel, block, Integer.BYTES);

      assertThat(before - ProcessMemory.spareBytes()).isLessThan(BYTES / 4 * 3);
      assertThat(Disk.read(file, channel, ByteBuffer.allocate(Integer.BYTES), BYTES).getInt())
          .isEqualTo(7);
    }
  }
}
