package dev.abreast.replication.raft;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AppliedMarkTest {
  @TempDir private Path folder;

  private long seenIn(String boot) throws IOException {
    try (AppliedMark mark = new AppliedMark(folder, boot)) {
      return mark.index();
    }
  }

  @Test
  void aRaisedMarkOutlivesItsProcessAndASealedOneItsMachine() throws IOException {
    assertThat(seenIn("first")).isEqualTo(AppliedMark.UNKNOWN);
    try (AppliedMark mark = new AppliedMark(folder, "first")) {
      mark.start(3);
      mark.raise(2);
      assertThat(seenIn("second")).isEqualTo(3);
      mark.raise(7);
      assertThat(seenIn("first")).isEqualTo(7);
      try (AppliedMark seen = new AppliedMark(folder, "first")) {
        assertThat(seen.isChecked()).isTrue();
      }
      assertThat(seenIn("second")).isEqualTo(AppliedMark.UNKNOWN);
    }
    assertThat(seenIn("second")).isEqualTo(7);
  }

  @Test
  void aRaisedMarkThatReadsAsZeroIsUnknown() throws IOException {
    try (AppliedMark mark = new AppliedMark(folder, "first")) {
      mark.start(3);
      mark.raise(7);
      try (FileChannel file = FileChannel.open(folder.resolve("applied"), WRITE)) {
        file.write(ByteBuffer.allocate(Long.BYTES), 512);
      }

      assertThat(seenIn("first")).isEqualTo(AppliedMark.UNKNOWN);
    }
  }

  @Test
  void aKnownMarkIsKeptAtAStart() throws IOException {
    for (long committedBound : new long[] {3, 9}) {
      try (AppliedMark mark = new AppliedMark(folder, "first")) {
        mark.start(committedBound);
      }
    }
    assertThat(seenIn("first")).isEqualTo(3);
  }
}
