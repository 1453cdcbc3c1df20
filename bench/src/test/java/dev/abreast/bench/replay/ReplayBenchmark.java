package dev.abreast.bench.replay;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.abreast.bench.workload.Lines;
import dev.abreast.bench.workload.TaggedLine;
import dev.abreast.bench.workload.WorkloadFolder;
import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.Graph;
import dev.abreast.graph.GraphOptions;
import dev.abreast.graph.Snapshot;
import dev.abreast.protocol.RequestJson;
import dev.abreast.view.Dependents;
import dev.abreast.view.Planner;
import dev.abreast.view.View;
import dev.abreast.view.ViewKey;
import dev.abreast.view.ViewLimits;
import dev.abreast.view.WantedIndex;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Times the views of a workload folder on one thread, with no sockets, and checks a seventh of them
 * against fresh reads, or as many of a member as can be read in a second. {@code
 * scripts/replay-benchmark} runs it.
 */
public final class ReplayBenchmark {
  private static final int BATCH = 10;
  private static final int CHECK_EVERY = 7;
  private static final long CHECK_NANOS = 1_000_000_000;
  private static final long START_MILLIS = 1_799_000_000_000L;

  private final Planner planner = new Planner(ViewLimits.DEFAULT);
  private final Watchers watchers = new Watchers();
  private final List<Replayed> views = new ArrayList<>();
  private final Map<ViewKey, Replayed> byKey = new HashMap<>();
  private final List<Replayed> due = new ArrayList<>();
  private final List<byte[]> hotCommits = new ArrayList<>();
  private final Graph graph;
  private long timeMillis = START_MILLIS;

  private ReplayBenchmark(Graph graph) {
    this.graph = graph;
  }

  /**
   * Takes the folder, n to watch every nth console, the number of commits, and perhaps a file in
   * which to keep the loaded graph for the next run.
   */
  public static void main(String[] args) throws IOException {
    WorkloadFolder folder = new WorkloadFolder(Path.of(args[0]));
    Graph graph = args.length > 3 ? load(folder, Path.of(args[3])) : load(folder);
    ReplayBenchmark replay = new ReplayBenchmark(graph);
    List<byte[]> commits = replay.readCommits(folder, Integer.parseInt(args[2]));
    replay.open(folder, Integer.parseInt(args[1]));
    replay.follow("warming up", commits.subList(0, commits.size() / 2), BATCH, false);
    replay.follow("advances", commits.subList(commits.size() / 2, commits.size()), BATCH, true);
    replay.followHotCommits();
    replay.check();
  }

  private static Graph load(WorkloadFolder folder, Path kept) throws IOException {
    if (!Files.exists(kept)) {
      try (Graph graph = load(folder);
          FileChannel out = FileChannel.open(kept, CREATE_NEW, WRITE)) {
        graph.checkpoint(false).writeTo(out);
      }
    }
    try (FileChannel in = FileChannel.open(kept)) {
      return Graph.read(in, GraphOptions.DEFAULT);
    }
  }

  private static Graph load(WorkloadFolder folder) throws IOException {
    Graph graph = new Graph();
    try (Lines lines = folder.graph()) {
      for (byte[] line; (line = lines.next()) != null; ) {
        graph.apply(START_MILLIS, List.of(encode(line)));
      }
    }
    return graph;
  }

  private static byte[] encode(byte[] json) {
    return CommitCodec.encode(RequestJson.decodeCommit(json, 0, json.length, null));
  }

  /** Returns the first ordinary commits, and sets all the hot ones aside. */
  private List<byte[]> readCommits(WorkloadFolder folder, int count) throws IOException {
    List<byte[]> commits = new ArrayList<>();
    try (Lines lines = folder.commits()) {
      for (byte[] line; (line = lines.next()) != null; ) {
        if (new String(line, UTF_8).contains("\"tag\"")) {
          hotCommits.add(encode(TaggedLine.parse(line, lines).json()));
        } else if (commits.size() < count) {
          commits.add(encode(line));
        }
      }
    }
    return commits;
  }

  private void open(WorkloadFolder folder, int every) throws IOException {
    try (Lines lines = folder.groups()) {
      for (byte[] line; (line = lines.next()) != null; ) {
        if ((lines.number() - 1) % every == 0) {
          TaggedLine.parseGroup(line, lines)
              .members()
              .forEach((name, member) -> viewOf(name, planner.key(member)));
        }
      }
    }
    Snapshot snapshot = graph.pinNewest();
    Costs costs = new Costs();
    for (Replayed each : views) {
      costs.time(each.name, () -> each.advance(null, snapshot));
      watchers.settle();
    }
    costs.print("first evaluations");
  }

  private Replayed viewOf(String name, ViewKey key) {
    Replayed known = byKey.get(key);
    if (known != null) {
      return known;
    }
    List<Replayed> parts = key.parts().stream().map(part -> viewOf(name + " part", part)).toList();
    View view = planner.watch(key, graph.pinNewest(), watchers.of(views.size()));
    for (WantedIndex index : view.indexes()) {
      while (!index.buildSlice(graph)) {}
    }
    Replayed made = new Replayed(name, view, parts);
    for (Replayed part : parts) {
      part.dependents = part.dependents == null ? new Dependents<>() : part.dependents;
      part.dependents.add(key, made);
    }
    views.add(made);
    byKey.put(key, made);
    return made;
  }

  /** A folder has only a few, so they are applied twice, the first time to warm up. */
  private void followHotCommits() {
    follow("warming up", hotCommits, 1, false);
    follow(hotCommits.size() + " hot commits", hotCommits, 1, true);
  }

  private void follow(String title, List<byte[]> commits, int batch, boolean isShown) {
    Costs costs = new Costs();
    long collections = Costs.collections();
    long collectorMillis = Costs.collectorMillis();
    for (int i = 0; i < commits.size(); i += batch) {
      Snapshot from = graph.pinNewest();
      graph.apply(++timeMillis, commits.subList(i, Math.min(commits.size(), i + batch)));
      Snapshot to = graph.pinNewest();
      graph.changes(from.revision(), to.revision(), this::route);
      advanceDue(costs, from, to);
    }
    if (isShown) {
      costs.print(title);
      System.out.printf(
          "  %,d commits; %d collections took %,d ms%n",
          commits.size(),
          Costs.collections() - collections,
          Costs.collectorMillis() - collectorMillis);
    }
  }

  private void route(long key, long mask, long detail, long revision) {
    watchers.forEach(
        key,
        mask,
        number -> {
          views.get(number).view.touch(key, mask, detail);
          wake(views.get(number));
        });
  }

  private void wake(Replayed view) {
    if (!view.isDue) {
      view.isDue = true;
      due.add(view);
    }
  }

  /** Parts go first, and wake the dependents that their changes concern. */
  private void advanceDue(Costs costs, Snapshot from, Snapshot to) {
    for (Replayed part : due.stream().filter(each -> each.dependents != null).toList()) {
      costs.time(part.name, () -> part.advance(from, to));
      part.dependents.forEachConcerned(
          part.resultBefore,
          part.result,
          dependent -> {
            dependent.view.touchParts(List.of(part.resultBefore));
            wake(dependent);
          });
    }
    for (Replayed each : due) {
      each.isDue = false;
      if (each.dependents == null) {
        costs.time(each.name, () -> each.advance(from, to));
      }
    }
    due.clear();
    watchers.settle();
  }

  private void check() {
    Snapshot snapshot = graph.pinNewest();
    Costs costs = new Costs();
    for (int i = 0; i < views.size(); i += CHECK_EVERY) {
      Replayed live = views.get(i);
      if (live.dependents == null
          && !live.view.key().readsClock()
          && costs.nanos(live.name) < CHECK_NANOS) {
        Replayed read = new Replayed(live.name, planner.read(live.view.key(), snapshot), List.of());
        costs.time(live.name, () -> read.advance(null, snapshot));
        if (!read.result.toMemberResult().equals(live.result.toMemberResult())) {
          throw new IllegalStateException("a view of " + live.name + " differs from a fresh read");
        }
      }
    }
    costs.print("one-off reads");
    long estimate = views.stream().mapToLong(each -> each.view.memoryBytes()).sum();
    long heap = heapBytes();
    views.clear();
    byKey.clear();
    System.out.printf(
        "%nviews hold %,d MB (estimated: %,d MB) and %,d watches%n",
        (heap - heapBytes()) / 1_000_000, estimate / 1_000_000, watchers.count());
  }

  private static long heapBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
