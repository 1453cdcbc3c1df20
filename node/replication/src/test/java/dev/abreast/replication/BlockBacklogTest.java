package dev.abreast.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.abreast.graph.Block;
import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.Graph;
import dev.abreast.model.Commit;
import dev.abreast.replication.storage.BlockLog;
import dev.abreast.replication.storage.DataFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class BlockBacklogTest {
  @AutoClose private final Graph voter = new Graph();
  @AutoClose private DataFolder folder;
  private BlockLog log;
  private BlockBacklog backlog;
  private int gaps;

  @BeforeEach
  void refuseTheFirstBlock(@TempDir Path path) throws IOException {
    folder = DataFolder.open(path);
    log = new BlockLog(folder);
    backlog = new BlockBacklog(log, 10_000, () -> gaps++);
    Path obstacle = Files.createDirectory(path.resolve("blocks/%018d.blocks".formatted(1)));
    assertThatIOException().isThrownBy(this::append);
    assertThat(backlog.retry()).isFalse();
    Files.delete(obstacle);
  }

  @Test
  void aCheckpointThatEndsAfterTheRetryDeletesNoLaterBlock() throws IOException {
    backlog.endSegment();
    append();
    assertThat(backlog.retry()).isTrue();
    assertThat(written()).containsExactly(1L, 2L);
    log.deleteThrough(1);
    assertThat(written()).containsExactly(2L);
    assertThat(gaps).isZero();
  }

  @Test
  void whatACheckpointHoldsIsNotWrittenAfterIt() throws IOException {
    backlog.endSegment();
    append();
    backlog.forgetThrough(1);
    assertThat(backlog.retry()).isTrue();
    assertThat(written()).containsExactly(2L);
  }

  @Test
  void blocksPastTheBoundAreGivenUpAndReported() throws IOException {
    for (int i = 0; i < 100; i++) {
      append();
    }
    assertThat(gaps).isPositive();
    assertThat(backlog.retry()).isTrue();
    assertThat(written()).doesNotContain(1L).endsWith(101L);
  }

  private void append() throws IOException {
    backlog.append(List.of(voter.apply(0, List.of(CommitCodec.encode(Commit.of()))).block()));
  }

  private List<Long> written() throws IOException {
    log.endSegment();
    List<Block> blocks = new ArrayList<>();
    log.forEach(blocks::add);
    return blocks.stream().map(Block::lastRevision).toList();
  }
}
