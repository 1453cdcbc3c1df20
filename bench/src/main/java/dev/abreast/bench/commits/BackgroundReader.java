package dev.abreast.bench.commits;

import dev.abreast.bench.workload.Lines;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import org.jspecify.annotations.Nullable;

/** Reads commits on a thread of its own, so that the disk never delays one that is due. */
final class BackgroundReader implements AutoCloseable {
  private static final int CHUNK_BYTES = 1 << 17;
  private static final int CHUNKS = 128;

  private final Lines lines;
  private final Thread reader;

  /** An empty chunk is the last. */
  private final BlockingQueue<List<CommitLine>> chunks = new ArrayBlockingQueue<>(CHUNKS);

  private volatile @Nullable RuntimeException failure;
  private Iterator<CommitLine> chunk = Collections.emptyIterator();

  BackgroundReader(Lines lines, long skip) {
    this.lines = lines;
    reader = Thread.ofPlatform().name("read-ahead").daemon().start(() -> read(skip));
  }

  /** The next commit. Must not be called again after it has returned null. */
  @Nullable CommitLine next() throws InterruptedException {
    if (!chunk.hasNext()) {
      chunk = chunks.take().iterator();
    }
    if (chunk.hasNext()) {
      return chunk.next();
    }
    RuntimeException problem = failure;
    if (problem != null) {
      throw problem;
    }
    return null;
  }

  private void read(long skip) {
    try {
      try {
        long skipped = 0;
        while (skipped < skip && lines.next() != null) {
          skipped++;
        }
        for (List<CommitLine> next = readChunk(); !next.isEmpty(); next = readChunk()) {
          chunks.put(next);
        }
      } catch (RuntimeException e) {
        failure = e;
      }
      chunks.put(List.of());
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  private List<CommitLine> readChunk() {
    List<CommitLine> next = new ArrayList<>();
    int bytes = 0;
    for (byte[] line; bytes < CHUNK_BYTES && (line = lines.next()) != null; bytes += line.length) {
      next.add(CommitLine.of(line, lines));
    }
    return next;
  }

  @Override
  public void close() throws IOException {
    reader.interrupt();
    lines.close();
  }
}
