package dev.abreast.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** In these histories, a revision's digest is that revision times the number of its line. */
class AncestryTest {
  @TempDir private Path folder;

  @Test
  void stretchesJoinAcrossRestartsButNotAcrossAGapOrToAnotherLine() throws IOException {
    run(1, 0, 2);
    run(1, 3, 6);
    run(1, 5, 9);
    run(7, 4, 8);

    assertThat(before(8, 8)).containsExactly(3, 4, 5, 6, 7);
    assertThat(before(6, 42)).containsExactly(4, 5);
    assertThat(before(6, 43)).isEmpty();
  }

  @Test
  void aDamagedFileEndsTheProof() throws IOException {
    for (int from = 0; from < 6; from += 2) {
      run(1, from, from + 2);
    }
    Path file = Disk.list(folder, ".*").get(1);
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length - 20]++;
    Files.write(file, bytes);

    assertThat(before(6, 6)).containsExactly(4, 5);
  }

  @Test
  void theNewestMillionAreKept() throws IOException {
    long last = 70L * Ancestry.STRETCH_LENGTH;
    run(1, 0, last);

    assertThat(before(last, last).length).isGreaterThan(1_000_000);
    assertThat(Disk.list(folder, ".*").stream().mapToLong(file -> file.toFile().length()).sum())
        .isLessThanOrEqualTo(Ancestry.MOST_BYTES);
  }

  private long[] before(long revision, long digest) throws IOException {
    return new Ancestry(folder).before(revision, digest).revisions().toLongArray();
  }

  private void run(long line, long from, long to) {
    Ancestry ancestry = new Ancestry(folder);
    for (long revision = from; revision < to; revision++) {
      if (ancestry.note(revision, revision * line, revision + 1, (revision + 1) * line)) {
        ancestry.saveEnded();
      }
    }
    ancestry.saveAll();
  }
}
