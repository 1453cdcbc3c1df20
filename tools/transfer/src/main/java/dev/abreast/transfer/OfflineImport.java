package dev.abreast.transfer;

import dev.abreast.cypher.ConstraintStatement;
import dev.abreast.graph.Graph;
import dev.abreast.graph.GraphOptions;
import dev.abreast.graph.bulk.BuiltGraph;
import dev.abreast.graph.bulk.BulkLoad;
import dev.abreast.graph.bulk.Resources;
import dev.abreast.graph.constraint.ConstraintCommand;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Failure;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Builds the graph that an {@link Import} would leave in an empty cluster, with no cluster. A
 * {@link BulkLoad} sorts the puts and links. Only if there are other lines, or constraints, is its
 * result loaded into memory, to take them as commits.
 */
public final class OfflineImport implements AutoCloseable {
  private static final int TASKS_A_THREAD = 8;
  private static final int CHUNKS_AHEAD_A_THREAD = 2;

  /** The sorts of all threads together fill one in so many bytes of the heap. */
  private static final int SHARE_OF_HEAP = 8;

  private static final long HEAP_BYTES_A_THREAD = 128L << 20;
  private static final int LEAST_RUN_BYTES = 1 << 20;
  private static final int MOST_RUN_BYTES = 32 << 20;

  /** Nobody reads old revisions here. */
  private static final GraphOptions NO_HISTORY = new GraphOptions(0, 16 << 20);

  /** Writes a graph as a backup holds it, once. */
  public interface Contents {
    void writeTo(WritableByteChannel channel) throws IOException;
  }

  /** The finished graph, which lasts until the import is closed. */
  public record Result(long vertices, long edges, Contents checkpoint) {}

  private final Path scratch;
  private final StageBars bars;
  private final ExecutorService threads;
  private final InOrder.Pool pool;
  private final BulkLoad load;
  private @Nullable OfflineInput input;
  private @Nullable Graph loaded;

  /**
   * @param scratch the folder for temporary files
   * @param report takes lines of progress, on any thread
   */
  public OfflineImport(Path scratch, Consumer<String> report) {
    this.scratch = scratch;
    bars = new StageBars(report);
    Runtime runtime = Runtime.getRuntime();
    int cores = coresToUse(runtime.availableProcessors(), runtime.maxMemory());
    threads = Executors.newFixedThreadPool(cores, Thread.ofPlatform().name("import-", 0).factory());
    pool = new InOrder.Pool(threads, CHUNKS_AHEAD_A_THREAD * cores);
    int runBytes =
        Math.clamp(runtime.maxMemory() / SHARE_OF_HEAP / cores, LEAST_RUN_BYTES, MOST_RUN_BYTES);
    load =
        new BulkLoad(
            new Resources(
                threads, TASKS_A_THREAD * cores, runBytes, () -> new SpillFiles(scratch), bars));
  }

  /**
   * More threads make shorter runs, and each thread's merge holds a block of every run. So the
   * merges' memory grows with the square of their number.
   */
  static int coresToUse(int cores, long heapBytes) {
    return Math.clamp(heapBytes / HEAP_BYTES_A_THREAD, 1, cores);
  }

  /**
   * Checks the files, and builds their graph.
   *
   * @param constraints statements that create them
   * @param summary takes lines on what the files hold
   */
  public Result build(Import.Input files, List<String> constraints, Consumer<String> summary)
      throws IOException {
    List<ConstraintCommand.Add> adds = constraints.stream().map(OfflineImport::parse).toList();
    bars.out().accept("Checking the files");
    var read = new OfflineInput(files, load, pool, bars);
    input = read;
    read.read(summary);
    BuiltGraph built = sort(read);
    String rest = read.startOfRest();
    if (rest == null && adds.isEmpty()) {
      return new Result(built.vertices(), built.edges(), built::writeTo);
    }
    if (rest != null) {
      bars.out().accept(rest + " has more than puts and links, so commits go on from there");
    }
    Graph graph = loadIntoMemory(built);
    var local = new LocalGraph(graph);
    read.readRest(local::apply);
    for (ConstraintCommand.Add add : adds) {
      DoubleConsumer bar = bars.begin("Checking the constraint " + TextFile.shown(add.name()));
      LocalGraph.Violation violation = local.adopt(add);
      bar.accept(1);
      if (violation != null) {
        throw explain(violation, read);
      }
    }
    return new Result(
        graph.stats().vertices(),
        graph.stats().edges(),
        channel -> graph.checkpoint(false).writeTo(channel));
  }

  /** After {@link #build}: throws if an export says that it lacks a part of its graph. */
  public void requireWhole() throws IOException {
    if (input != null) {
      input.requireWhole();
    }
  }

  private static ConstraintCommand.Add parse(String text) {
    ConstraintStatement statement = ConstraintStatement.parse(text);
    if (statement != null && ConstraintCommand.of(statement) instanceof ConstraintCommand.Add add) {
      return add;
    }
    throw new IllegalArgumentException(
        "--constraint takes a CREATE CONSTRAINT statement, not " + TextFile.shown(text));
  }

  private BuiltGraph sort(OfflineInput read) throws IOException {
    try {
      return load.build(System.currentTimeMillis());
    } catch (BulkLoad.Refused refused) {
      long[] ahead = {refused.change()};
      read.search(batch -> {
        if (ahead[0] < batch.commit().changes().size()) {
          throw refusal(batch.origin().apply(batch.lineOf((int) ahead[0])), refused.failure());
        }
        ahead[0] -= batch.commit().changes().size();
      });
      throw new IllegalStateException("the files lack the change that was refused", refused);
    }
  }

  private Graph loadIntoMemory(BuiltGraph built) throws IOException {
    try (FileChannel file = SpillFiles.openTemporary(scratch)) {
      built.writeTo(file);
      load.close();
      DoubleConsumer bar = bars.begin("Loading the graph");
      Graph graph = Graph.read(file.position(0), NO_HISTORY, threads);
      loaded = graph;
      bar.accept(1);
      return graph;
    }
  }

  static AbreastException refusal(String place, Failure failure) {
    return new AbreastException(
        failure.code(), "%s: %s. Nothing is loaded".formatted(place, failure.message()));
  }

  /** Names the last row that puts or links each offender. */
  private static AbreastException explain(LocalGraph.Violation violation, OfflineInput read)
      throws IOException {
    Map<Object, String> rows = new LinkedHashMap<>();
    violation.offenders().forEach(offender -> rows.put(offender, ""));
    if (!rows.isEmpty()) {
      read.search(batch -> noteRows(batch, rows));
    }
    List<String> places = new ArrayList<>(rows.values());
    places.removeIf(String::isEmpty);
    return refusal(
        places.isEmpty() ? "--constraint" : String.join("; ", places), violation.failure());
  }

  private static void noteRows(Batch batch, Map<Object, String> rows) {
    List<Change> changes = batch.commit().changes();
    for (int i = 0; i < changes.size(); i++) {
      Object element =
          switch (changes.get(i)) {
            case Change.Put put -> put.vertex();
            case Change.Link link -> link.edge();
            case Change other -> other;
          };
      if (rows.containsKey(element)) {
        rows.put(element, batch.origin().apply(batch.lineOf(i)));
      }
    }
  }

  @Override
  public void close() {
    threads.close();
    load.close();
    if (loaded != null) {
      loaded.close();
    }
  }
}
