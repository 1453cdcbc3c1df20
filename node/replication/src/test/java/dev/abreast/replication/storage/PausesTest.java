package dev.abreast.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PausesTest {
  @TempDir Path path;

  @Test
  void aPauseCoversNeitherOfItsCommitsAndEndsIfOneFallsInIt() {
    Pauses pauses = new Pauses(path.resolve("pauses"));
    pauses.note(1_000, 9_000);

    assertThat(pauses.covers(1_000) || pauses.covers(9_000)).isFalse();
    assertThat(pauses.covers(1_001) && pauses.covers(8_999)).isTrue();

    pauses.note(1_000, 1_500);
    assertThat(pauses.covers(1_500) || pauses.covers(1_700)).isFalse();
  }

  @Test
  void aLongPauseAndTheNewestOutlastManyShortOnes() throws IOException {
    Path file = path.resolve("pauses");
    Pauses pauses = new Pauses(file);
    long time = 60_000;
    pauses.note(0, time);
    for (int i = 0; i < 2 * Pauses.MOST; i++, time += 2_000) {
      pauses.note(time, time + 2_000);
    }
    pauses.save();

    Pauses loaded = new Pauses(file);
    assertThat(loaded.covers(1) && loaded.covers(time - 1)).isTrue();
    assertThat(Files.size(file)).isLessThan(17L * Pauses.MOST);
  }

  @Test
  void aDamagedFileProvesNothing() throws IOException {
    Path file = path.resolve("pauses");
    Pauses pauses = new Pauses(file);
    pauses.note(1_000, 9_000);
    pauses.save();
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length - 1]++;
    Files.write(file, bytes);

    assertThat(new Pauses(file).covers(2_000)).isFalse();
  }
}
