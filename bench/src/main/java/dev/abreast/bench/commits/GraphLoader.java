package dev.abreast.bench.commits;

import dev.abreast.bench.net.Dialer;
import dev.abreast.bench.net.LinkOwner;
import dev.abreast.bench.workload.WorkloadFolder;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Outcome;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends a workload's graph down one connection, which keeps it in order, without waiting. */
public final class GraphLoader implements Writer.Listener {
  private static final int WINDOW_BYTES = 4 << 20;
  private static final int BATCH_BYTES = 1 << 16;

  /** Added to each commit's size, so that the window also bounds the number of small ones. */
  private static final int OVERHEAD_BYTES = 512;

  private static final int TIMEOUT_SECONDS = 60;
  private static final long BYTES_BETWEEN_NOTES = 1_000_000_000;

  private final Semaphore window = new Semaphore(WINDOW_BYTES);
  private final Consumer<String> notes;
  private volatile @Nullable Failure failure;
  private long newestRevision;
  private long lineAtNewest;
  private long overtaken;
  private long bytes;

  private GraphLoader(Consumer<String> notes) {
    this.notes = notes;
  }

  /**
   * Returns once every commit is acknowledged.
   *
   * @throws AbreastException if one is refused, or the cluster stops answering
   */
  public static void load(Dialer dialer, WorkloadFolder folder, Consumer<String> notes)
      throws IOException, InterruptedException {
    GraphLoader loader = new GraphLoader(notes);
    Writer writer = new Writer(LinkOwner.onSocketThread(dialer), 0, true, loader);
    try (BackgroundReader lines = new BackgroundReader(folder.graph(), 0)) {
      loader.send(lines, writer);
    } finally {
      writer.close();
    }
  }

  private void send(BackgroundReader lines, Writer writer) throws InterruptedException {
    List<Writer.Job> batch = new ArrayList<>();
    int batchBytes = 0;
    for (CommitLine line; (line = lines.next()) != null; ) {
      batch.add(new Writer.Job(line.number(), 0, line));
      batchBytes += weight(line);
      if (batchBytes >= BATCH_BYTES) {
        reserve(batchBytes);
        writer.submit(batch);
        batch = new ArrayList<>();
        batchBytes = 0;
      }
    }
    reserve(batchBytes);
    writer.submit(batch);
    reserve(WINDOW_BYTES);
    if (overtaken > 0) {
      notes.accept(
          "Warning: %,d commits of the graph had to be sent again, and applied after later ones."
              .formatted(overtaken));
    }
  }

  private static int weight(CommitLine line) {
    return Math.min(WINDOW_BYTES - BATCH_BYTES, line.body().length + OVERHEAD_BYTES);
  }

  private void reserve(int weight) throws InterruptedException {
    boolean reserved = window.tryAcquire(weight, TIMEOUT_SECONDS, TimeUnit.SECONDS);
    Failure refusal = failure;
    if (refusal != null) {
      throw new AbreastException(refusal);
    }
    if (!reserved) {
      throw new AbreastException(
          ErrorCode.UNAVAILABLE,
          "the cluster took none of the graph's commits for " + TIMEOUT_SECONDS + " s");
    }
  }

  @Override
  public void onOutcome(Writer.Job job, Outcome outcome, long nanos) {
    switch (outcome) {
      case Failure refusal ->
          onFault(
              new Failure(
                  refusal.code(),
                  "graph.jsonl, line %d: %s".formatted(job.number(), refusal.message())));
      case Committed committed -> {
        if (committed.revision() > newestRevision) {
          newestRevision = committed.revision();
          overtaken += job.number() < lineAtNewest ? 1 : 0;
          lineAtNewest = Math.max(lineAtNewest, job.number());
        }
      }
    }
    long before = bytes;
    bytes += job.line().body().length;
    if (bytes / BYTES_BETWEEN_NOTES > before / BYTES_BETWEEN_NOTES) {
      notes.accept("Loaded %d GB.".formatted(bytes / BYTES_BETWEEN_NOTES));
    }
    window.release(weight(job.line()));
  }

  @Override
  public void onDropped(long nanos, String reason) {
    notes.accept("The load goes on through another connection (" + reason + ").");
  }

  @Override
  public void onFault(Failure fault) {
    if (failure == null) {
      failure = fault;
      window.release(WINDOW_BYTES);
    }
  }
}
