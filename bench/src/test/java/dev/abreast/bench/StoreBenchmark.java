package dev.abreast.bench;

import static java.nio.file.StandardOpenOption.WRITE;

import dev.abreast.bench.workload.Payments;
import dev.abreast.bench.workload.Retail;
import dev.abreast.bench.workload.Social;
import dev.abreast.bench.workload.Transfers;
import dev.abreast.bench.workload.Workload;
import dev.abreast.bench.workload.WorkloadSize;
import dev.abreast.bench.workload.freight.Freight;
import dev.abreast.graph.Applied;
import dev.abreast.graph.Block;
import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.Cursor;
import dev.abreast.graph.Direction;
import dev.abreast.graph.Graph;
import dev.abreast.graph.GraphOptions;
import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.Name;
import dev.abreast.graph.Snapshot;
import dev.abreast.model.Commit;
import dev.abreast.model.RetryKey;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/**
 * Times the graph alone, on one thread and by that thread's CPU time: loading, applying, reading,
 * writing and loading a checkpoint, and replaying. {@code scripts/store-benchmark} runs it.
 */
public final class StoreBenchmark {
  /** Twice this many are sent. The first half fills the history, and is not timed. */
  private static final int COMMITS = 3_000_000;

  private static final int WRITERS = 64;
  private static final int READS = 2_000_000;
  private static final long START_MILLIS = 1_799_000_000_000L;

  private final Workload workload;
  private final int commitsPerSecond;
  private Graph graph = new Graph();
  private int warmUpBlocks;
  private long checksum;

  private StoreBenchmark(Workload workload, int commitsPerSecond) {
    this.workload = workload;
    this.commitsPerSecond = commitsPerSecond;
  }

  /** Takes a workload's name, its edges, and the commits a second by which its clock runs. */
  public static void main(String[] args) throws IOException {
    WorkloadSize scale =
        new WorkloadSize(Long.parseLong(args[1]), 40_000, Integer.parseInt(args[2]), 1);
    Workload workload =
        switch (args[0]) {
          case "freight" -> new Freight(scale);
          case "guarded" -> Freight.guarded(scale);
          case "payments" -> new Payments(scale);
          case "social" -> new Social(scale);
          case "retail" -> new Retail(scale);
          case "transfers" -> new Transfers(scale);
          default -> throw new IllegalArgumentException("no workload is called " + args[0]);
        };
    new StoreBenchmark(workload, scale.commitsPerSecond()).run();
  }

  private void run() throws IOException {
    load();
    Path file = Files.createTempFile("abreast", ".checkpoint");
    try (FileChannel out = FileChannel.open(file, WRITE)) {
      long start = System.nanoTime();
      graph.checkpoint(false).writeTo(out);
      print("checkpoint: %,d MiB in %.1f s", out.size() >> 20, secondsSince(start));
      List<Block> blocks = apply();
      read();
      graph.close();
      restart(file);
      blocks.subList(0, warmUpBlocks).forEach(graph::replay);
      long nanos =
          cpuNanos(() -> blocks.subList(warmUpBlocks, blocks.size()).forEach(graph::replay));
      print("replay: %,.0f commits/s", COMMITS * 1e9 / nanos);
    } finally {
      Files.delete(file);
    }
  }

  private void load() {
    long nanos = 0;
    for (Iterator<Commit> commits = workload.graph().iterator(); commits.hasNext(); ) {
      List<byte[]> entry = List.of(CommitCodec.encode(commits.next()));
      nanos += cpuNanos(() -> graph.apply(START_MILLIS, entry));
    }
    long edges = graph.stats().edges();
    print("load: %,d edges, %,d vertices", edges, graph.stats().vertices());
    print("load: %,.0f edges/s", edges * 1e9 / nanos);
  }

  private void restart(Path file) throws IOException {
    long start = System.nanoTime();
    try (FileChannel in = FileChannel.open(file)) {
      graph = Graph.read(in, GraphOptions.DEFAULT);
    }
    print("restart: %.1f s", secondsSince(start));
  }

  /** One log entry for each millisecond, and a retry key on each commit. */
  private List<Block> apply() {
    long bytes = graph.stats().memoryBytes() - graph.stats().historyBytes();
    print("memory: %,d MiB, %.1f bytes an edge", bytes >> 20, 1.0 * bytes / graph.stats().edges());
    List<Block> blocks = new ArrayList<>();
    Iterator<Workload.Step> steps = workload.commits().iterator();
    long encodeNanos = 0;
    long nanos = 0;
    for (int sent = 0; sent < 2 * COMMITS; ) {
      if (sent <= COMMITS) {
        encodeNanos = 0;
        nanos = 0;
        warmUpBlocks = blocks.size();
      }
      long timeMillis = START_MILLIS + sent * 1000L / commitsPerSecond;
      List<Commit> commits = new ArrayList<>();
      for (int i = Math.ceilDiv(commitsPerSecond, 1000); i > 0; i--, sent++) {
        RetryKey key = new RetryKey("writer-" + sent % WRITERS, sent / WRITERS);
        commits.add(steps.next().commit().withRetryKey(key));
      }
      List<byte[]> entry = new ArrayList<>();
      encodeNanos += cpuNanos(() -> commits.forEach(one -> entry.add(CommitCodec.encode(one))));
      nanos += cpuNanos(() -> keepBlock(graph.apply(timeMillis, entry), blocks));
    }
    long blockBytes = blocks.stream().mapToLong(block -> block.bytes().length).sum();
    print(
        "encode: %,d ns a commit; blocks: %d bytes",
        encodeNanos / COMMITS, blockBytes / (2 * COMMITS));
    print("apply: %,.0f commits/s; %s", COMMITS * 1e9 / nanos, graph.stats());
    return blocks;
  }

  private static void keepBlock(Applied applied, List<Block> blocks) {
    if (applied.block() != null) {
      blocks.add(applied.block());
    }
  }

  private void read() {
    Snapshot newest = graph.pinNewest();
    Cursor cursor = new Cursor();
    IntArrayList all = new IntArrayList();
    for (newest.vertices(null, cursor); cursor.next(); ) {
      all.add(cursor.vertex());
    }
    Name label = newest.label(all.getInt(all.size() / 2));
    Name property =
        Name.of(newest.vertexProperties(all.getInt(all.size() / 2)).keySet().iterator().next());
    for (int spread : new int[] {1000, all.size()}) {
      int[] vertices =
          new SplittableRandom(1).ints(spread, 0, all.size()).map(all::getInt).toArray();
      SplittableRandom random = new SplittableRandom(2);
      LongSupplier vertex = () -> vertices[random.nextInt(spread)];
      for (Snapshot at : List.of(newest, graph.pin(graph.oldestRevision()))) {
        print("reads among %,d vertices, %,d back:", spread, graph.revision() - at.revision());
        time(
            "a property",
            () -> at.vertexProperty((int) vertex.getAsLong(), property) == null ? 0 : 1);
        time(
            "a first edge",
            () -> at.edges((int) vertex.getAsLong(), null, Direction.OUT, cursor).next() ? 1 : 0);
      }
    }
    long nanos = cpuNanos(() -> buildIndex(label, property));
    print(
        "index on %s.%s: %d ns a vertex",
        label, property, nanos / newest.estimates().vertices(label));
    print("checksum: %d", checksum);
  }

  private void buildIndex(Name label, Name property) {
    while (!graph.buildIndex(IndexDefinition.ofValues(label, property))) {
      checksum++;
    }
  }

  private void time(String what, LongSupplier read) {
    Runnable reads = () -> checksum += LongStream.generate(read).limit(READS).sum();
    reads.run();
    print("  %s: %d ns", what, cpuNanos(reads) / READS);
  }

  private static long cpuNanos(Runnable work) {
    long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    work.run();
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
  }

  private static double secondsSince(long nanoTime) {
    return (System.nanoTime() - nanoTime) / 1e9;
  }

  @SuppressWarnings("AnnotateFormatMethod") // Error Prone's annotations are not a dependency.
  private static void print(String format, Object... values) {
    System.out.println(format.formatted(values));
  }
}
