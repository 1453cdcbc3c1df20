package dev.abreast.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import dev.abreast.graph.Block;
import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.Graph;
import dev.abreast.graph.GraphOptions;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Member;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.replication.storage.BlockLog;
import dev.abreast.replication.storage.CheckpointDraft;
import dev.abreast.replication.storage.DataFolder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;

class ReplicaFilesTest {
  private static final int HEAP_BYTES = 32 << 20;

  @TempDir Path path;

  private final Worker logWriter = new Worker("log");

  /** Has a permit for each flush that the timer has handed to the log's writer. */
  private final Semaphore flushes = new Semaphore(0);

  private final Semaphore failedCheckpoints = new Semaphore(0);
  private final Logger logger = (Logger) LoggerFactory.getLogger(ReplicaFiles.class);
  private final AppenderBase<ILoggingEvent> warnings =
      new AppenderBase<>() {
        @Override
        protected void append(ILoggingEvent event) {
          if (event.getThreadName().equals("replica-checkpoint")) {
            failedCheckpoints.release();
          }
        }
      };

  @BeforeEach
  void hearWarnings() {
    logger.setLevel(Level.WARN);
    warnings.start();
    logger.addAppender(warnings);
  }

  @AfterEach
  void stop() {
    logger.detachAppender(warnings);
    logger.setLevel(null);
    logWriter.close();
  }

  @Test
  void onlyAShareOfTheHeapWaitsForADiskThatHangsAndNothingIsLost() throws IOException {
    var diskAnswers = new CompletableFuture<Void>();
    Update text = Update.setting(Map.of("text", "x".repeat(500_000)));
    byte[] commit = CommitCodec.encode(Commit.of(new Change.Put(new VertexId("A", 1), text)));
    List<WeakReference<Block>> blocks = new ArrayList<>();
    try (DataFolder folder = DataFolder.open(path);
        Graph voter = new Graph()) {
      folder.adopt("cluster");
      try (var files = openObserved(folder, HEAP_BYTES, _ -> {});
          Graph graph = files.load(_ -> {})) {
        logWriter.execute(diskAnswers::join);
        for (int i = 0; i < 40; i++) {
          Block block = voter.apply(0, List.of(commit)).block();
          graph.replay(block);
          files.record(block, 0);
          blocks.add(new WeakReference<>(block));
        }
        System.gc();
        blocks.removeIf(block -> block.refersTo(null));
        diskAnswers.complete(null);

        assertThat(blocks).hasSizeBetween(8, 12);
        files.complete();
      }
      try (var files = open(folder);
          Graph graph = files.load(_ -> {})) {
        assertThat(graph.head()).isEqualTo(voter.head());
      }
    }
  }

  @Test
  void aStartStopsInBlocksThatThereIsNoMemoryForAndKeepsThem() throws IOException {
    try (DataFolder folder = DataFolder.open(path);
        Graph voter = new Graph()) {
      var create = new Change.Cypher(new Member("UNWIND range(1, 5000) AS i CREATE (:A {id: i})"));
      Block block = voter.apply(0, List.of(CommitCodec.encode(Commit.of(create)))).block();
      BlockLog log = new BlockLog(folder);
      log.append(List.of(block));
      log.endSegment();
      LongConsumer noMemory =
          _ -> {
            throw new ReplicaRoom.OutgrownException();
          };

      try (var files = open(folder)) {
        assertThatThrownBy(() -> files.load(noMemory))
            .isInstanceOf(ReplicaRoom.OutgrownException.class);
      }

      try (var files = open(folder);
          Graph graph = files.load(_ -> {})) {
        assertThat(graph.revision()).isEqualTo(1);
      }
    }
  }

  @Test
  @Timeout(20)
  void blocksThatTheDiskRefusedAreWrittenLaterThoughNoMoreCome() throws Exception {
    try (DataFolder folder = DataFolder.open(path);
        Graph voter = new Graph();
        var files = openObserved(folder, HEAP_BYTES, _ -> {});
        Graph _ = files.load(_ -> {})) {
      Path obstacle = Files.createDirectory(path.resolve("blocks/%018d.blocks".formatted(1)));
      for (int i = 0; i < 3; i++) {
        files.record(voter.apply(0, List.of(CommitCodec.encode(Commit.of()))).block(), 0);
        files.endBatch();
        logWriter.await(() -> {});
      }
      awaitFurtherFlushes(2);
      Files.delete(obstacle);

      awaitAllIn(folder, voter);
    }
  }

  @Test
  @Timeout(20)
  void soAreThoseThatItRefusesWhenNoFlushIsDue() throws Exception {
    try (DataFolder folder = DataFolder.open(path);
        Graph voter = new Graph();
        var files = openObserved(folder, HEAP_BYTES, _ -> {});
        Graph _ = files.load(_ -> {})) {
      Path obstacle = Files.createDirectory(path.resolve("blocks/%018d.blocks".formatted(1)));
      awaitFlushes(1); // The one that follows a load.
      var fillsABatch = Map.<String, Object>of("text", "x".repeat(300_000));
      var create = new Change.Cypher(new Member("CREATE (:A {id: 1, text: $text})", fillsABatch));
      files.record(voter.apply(0, List.of(CommitCodec.encode(Commit.of(create)))).block(), 0);
      logWriter.await(() -> {});
      Files.delete(obstacle);

      awaitAllIn(folder, voter);
    }
  }

  @Test
  @Timeout(60)
  void aCheckpointMakesUpForDroppedBlocksThoughNoMoreCome() throws Exception {
    var applyThread = new LinkedBlockingQueue<Runnable>();
    try (DataFolder folder = DataFolder.open(path);
        Graph voter = new Graph();
        var files = openObserved(folder, 0, applyThread::add);
        Graph graph = files.load(_ -> {})) {
      folder.adopt("cluster");
      Files.createDirectory(path.resolve("blocks/%018d.blocks".formatted(1)));
      Files.delete(path.resolve("checkpoints"));
      for (int i = 0; i < 2; i++) {
        Block block = voter.apply(0, List.of(CommitCodec.encode(Commit.of()))).block();
        graph.replay(block);
        files.record(block, 0);
        files.endBatch();
      }
      applyThread.take().run();
      failedCheckpoints.acquire();
      Files.createDirectory(path.resolve("checkpoints"));

      while (true) {
        try (var checkpoint = folder.checkpoints().latest()) {
          if (checkpoint != null) {
            break;
          }
        }
        Optional.ofNullable(applyThread.poll(100, MILLISECONDS)).ifPresent(Runnable::run);
      }
      try (var again = open(folder);
          Graph loaded = again.load(_ -> {})) {
        assertThat(loaded.head()).isEqualTo(voter.head());
      }
    }
  }

  @Test
  @Timeout(60)
  void aFailedFlushIsTriedAgainWithNoFurtherCommit() throws Exception {
    try (DataFolder folder = DataFolder.open(path);
        Graph voter = new Graph();
        var files = openObserved(folder, HEAP_BYTES, _ -> {});
        Graph graph = files.load(_ -> {})) {
      Path obstacle = Files.createDirectory(path.resolve("reached.draft"));
      Block block = voter.apply(0, List.of(CommitCodec.encode(Commit.of()))).block();
      graph.replay(block);
      files.record(block, 0);
      files.endBatch();
      logWriter.await(() -> {});
      awaitFurtherFlushes(2);
      assertThat(path.resolve("reached")).doesNotExist();

      Files.delete(obstacle);

      while (!Files.exists(path.resolve("reached"))) {
        Thread.sleep(100);
      }
    }
  }

  private static ReplicaFiles open(DataFolder folder) throws IOException {
    return new ReplicaFiles(
        folder, GraphOptions.DEFAULT, HEAP_BYTES, new Worker("log"), _ -> {}, ReplicaFiles.SOON);
  }

  /** Opens files whose writes and flushes the test can wait for. */
  private ReplicaFiles openObserved(DataFolder folder, long heapBytes, Executor applyThread)
      throws IOException {
    Executor timer =
        flush ->
            ReplicaFiles.SOON.execute(() -> {
              flush.run();
              flushes.release();
            });
    return new ReplicaFiles(folder, GraphOptions.DEFAULT, heapBytes, logWriter, applyThread, timer);
  }

  private void awaitFlushes(int count) throws InterruptedException, IOException {
    flushes.acquire(count);
    logWriter.await(() -> {});
  }

  /** With no further block, only a failed flush can bring on a second. */
  private void awaitFurtherFlushes(int count) throws InterruptedException, IOException {
    flushes.drainPermits();
    awaitFlushes(count);
  }

  private static void awaitAllIn(DataFolder folder, Graph voter) throws Exception {
    try (Graph recovered = new Graph()) {
      while (recovered.revision() < voter.revision()) {
        Thread.sleep(100);
        new BlockLog(folder).replayInto(recovered);
      }
      assertThat(recovered.head()).isEqualTo(voter.head());
    }
  }

  @Test
  void aReplicaThatStopsAfterMuchApplyingLeavesACheckpoint() throws Exception {
    try (DataFolder folder = DataFolder.open(path);
        Graph voter = new Graph()) {
      folder.adopt("cluster");
      var files = openObserved(folder, HEAP_BYTES, Runnable::run);
      try (Graph graph = files.load(_ -> {})) {
        Block block = voter.apply(0, List.of(CommitCodec.encode(Commit.of()))).block();
        graph.replay(block);
        // That is long, and a moment short of what is due by itself.
        files.record(block, Duration.ofSeconds(2).toNanos());
        assertThat(folder.checkpoints().isEmpty()).isTrue();

        files.shortenReplay();
        files.close();

        assertThat(folder.checkpoints().isEmpty()).isFalse();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  @Timeout(60)
  void aCopyTakesMemoryAsItArrivesOnlyIfItFitsTheNodesRoom(boolean fits) throws IOException {
    try (DataFolder folder = DataFolder.open(path);
        Graph peer = new Graph()) {
      folder.adopt("cluster");
      peer.apply(1, Commit.of());
      var body = new ByteArrayOutputStream();
      peer.checkpointForReplica().writeTo(Channels.newChannel(body));
      var options = new GraphOptions(1000, 1 << 20, fits ? body.size() : body.size() - 1);
      try (var files = new ReplicaFiles(folder, options, HEAP_BYTES, logWriter, _ -> {}, _ -> {})) {
        try (CheckpointDraft copy = files.beginCopy("cluster")) {
          copy.write(ByteBuffer.wrap(body.toByteArray()));
          files.onCopyGrown(body.size());
          files.replaceWith(copy, body.size());
        }

        var isLoadedAfterwards = new AtomicBoolean();
        try (Graph graph = files.load(_ -> isLoadedAfterwards.set(true))) {
          assertThat(graph.head()).isEqualTo(peer.head());
          assertThat(isLoadedAfterwards.get()).isEqualTo(!fits);
        }
      }
    }
  }

  @Test
  void aStartKeepsACheckpointThatItCannotRead() throws IOException {
    try (DataFolder folder = DataFolder.open(path)) {
      Path unreadable = path.resolve("checkpoints/%018d.checkpoint".formatted(1));
      Files.createDirectories(unreadable);
      try (var files = open(folder);
          Graph graph = files.load(_ -> {})) {
        assertThat(graph.revision()).isZero();
      }
      assertThat(unreadable).exists();
      assertThat(path.resolve("before-repair-1").resolve(path.relativize(unreadable))).exists();
    }
  }

  @Test
  void aGraphIsGivenUpOnlyOnceTheFilesHoldTheBlocksThatWereDropped() throws Exception {
    try (DataFolder folder = DataFolder.open(path);
        Graph voter = new Graph()) {
      folder.adopt("cluster");
      try (var files = openObserved(folder, 0, _ -> {});
          Graph graph = files.load(_ -> {})) {
        Path obstacle = Files.createDirectory(path.resolve("blocks/%018d.blocks".formatted(1)));
        Files.delete(path.resolve("checkpoints"));
        for (int i = 0; i < 3; i++) {
          Block block = voter.apply(0, List.of(CommitCodec.encode(Commit.of()))).block();
          graph.replay(block);
          files.record(block, 0);
          files.endBatch();
        }
        assertThatThrownBy(files::complete).isInstanceOf(IOException.class);

        Files.delete(obstacle);
        Files.createDirectory(path.resolve("checkpoints"));
        files.complete();
      }
      try (var again = open(folder);
          Graph loaded = again.load(_ -> {})) {
        assertThat(loaded.head()).isEqualTo(voter.head());
      }
    }
  }
}
