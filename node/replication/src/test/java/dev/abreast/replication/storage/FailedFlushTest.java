package dev.abreast.replication.storage;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.Graph;
import dev.abreast.model.Commit;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica's second block reaches the kernel's cache, and never the disk. */
final class FailedFlushTest {
  @AutoClose private final Graph voter = new Graph();
  @AutoClose private DataFolder folder;
  @AutoClose private FileChannel firstSegment;
  private BlockLog log;

  @BeforeEach
  void leaveABlockUnflushed(@TempDir Path path) throws IOException {
    folder = DataFolder.open(path);
    log = new BlockLog(folder);
    append();
    log.flush(voter.head());
    append();
    firstSegment = FileChannel.open(path.resolve("blocks/%018d.blocks".formatted(1)), WRITE);
  }

  @Test
  void theRunningReplicaWritesItAgain() throws IOException {
    Thread.currentThread().interrupt();
    assertThatIOException().isThrownBy(() -> log.flush(voter.head()));
    assertThat(Thread.interrupted()).isTrue();

    assertThat(revisionAfterOneMoreAndAReboot()).isEqualTo(3);
  }

  @Test
  void theNextStartWritesItAgain() throws IOException {
    assertThat(restart()).isEqualTo(2);

    assertThat(revisionAfterOneMoreAndAReboot()).isEqualTo(3);
  }

  private long revisionAfterOneMoreAndAReboot() throws IOException {
    Disk.write(firstSegment, ByteBuffer.allocate(32), firstSegment.size() - 32);
    append();
    log.flush(voter.head());
    log.endSegment();
    return restart();
  }

  private long restart() throws IOException {
    log = new BlockLog(folder);
    try (Graph graph = new Graph()) {
      log.replayInto(graph);
      return graph.revision();
    }
  }

  private void append() throws IOException {
    log.append(List.of(voter.apply(0, List.of(CommitCodec.encode(Commit.of()))).block()));
  }
}
