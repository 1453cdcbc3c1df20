package dev.abreast.replication.storage;

import static dev.abreast.replication.storage.Checkpoint.CHUNK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointsTest {
  @TempDir Path path;
  private Checkpoints checkpoints;

  @BeforeEach
  void open() throws IOException {
    checkpoints = new Checkpoints(path);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, CHUNK_BYTES - 1, CHUNK_BYTES, CHUNK_BYTES + 1, 9 * CHUNK_BYTES})
  void aBodyOfAnyLengthReadsBack(int length) throws IOException {
    byte[] body = write(length);

    assertThat(read()).isEqualTo(body);
  }

  @Test
  void aFailedWriteLeavesTheOldCheckpointAndNothingElse() throws IOException {
    byte[] body = write(100);
    Checkpoints.Body failing =
        channel -> {
          channel.write(ByteBuffer.allocate(2 * CHUNK_BYTES));
          throw new IOException("No space left on device");
        };

    assertThatThrownBy(() -> checkpoints.write("id", new byte[0], failing))
        .hasMessageContaining("No space");

    assertThat(read()).isEqualTo(body);
    assertThat(Disk.list(path, ".*")).hasSize(1);
  }

  @Test
  void anOpenCheckpointOutlivesItsReplacement() throws IOException {
    byte[] old = write(100);
    try (Checkpoint open = checkpoints.latest()) {
      byte[] newer = write(200);

      assertThat(Channels.newInputStream(open).readAllBytes()).isEqualTo(old);
      assertThat(read()).isEqualTo(newer);
      assertThat(Disk.list(path, ".*")).hasSize(1);
    }
  }

  @Test
  void aFlippedBitOrAShortFileIsAlwaysFoundOut() throws IOException {
    write(2 * CHUNK_BYTES);
    Path file = Disk.list(path, ".*").getFirst();
    byte[] good = Files.readAllBytes(file);

    for (int at = 0; at < good.length; at++) {
      if (at < 50 || at > good.length - 20 || at % 20_011 == 0) {
        byte[] flipped = good.clone();
        flipped[at] ^= 4;
        for (byte[] bad : List.of(flipped, Arrays.copyOf(good, at))) {
          Files.write(file, bad);
          assertThatThrownBy(this::read, "byte %d", at).isInstanceOf(DamagedFileException.class);
        }
      }
    }
  }

  private byte[] write(int length) throws IOException {
    byte[] body = new byte[length];
    new Random(length).nextBytes(body);
    checkpoints.write("id", new byte[] {7}, channel -> channel.write(ByteBuffer.wrap(body)));
    return body;
  }

  private byte[] read() throws IOException {
    try (Checkpoint checkpoint = checkpoints.latest()) {
      assertThat(checkpoint.label()).containsExactly(7);
      return Channels.newInputStream(checkpoint).readAllBytes();
    }
  }
}
