package dev.abreast.graph.bulk;

import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.Head;
import dev.abreast.graph.apply.Refusal;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.tree.TreeBuilder;
import dev.abreast.graph.version.Cells;
import dev.abreast.model.Change;
import dev.abreast.model.Failure;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.Stream;

/**
 * Builds the graph that some puts and links would leave in an empty one, without holding it in
 * memory. It numbers the vertices ({@link VertexNumbers}), sorts the changes by vertex ({@link
 * Entries}), and then writes each record once ({@link VertexBuilder}).
 */
public final class BulkLoad implements AutoCloseable {
  /** The first change that the data refuse, for the reason that a commit would be given. */
  public static final class Refused extends Exception {
    private static final long serialVersionUID = 1;

    private final long change;
    private final Refusal refusal;

    Refused(long change, Refusal refusal) {
      super(refusal.getMessage(), null, false, false);
      this.change = change;
      this.refusal = refusal;
    }

    /** How many changes of the load come before it. */
    public long change() {
      return change;
    }

    public Failure failure() {
      return refusal.at(Failure.NONE, Failure.NONE);
    }
  }

  private final Resources resources;
  private final Input input;
  private final Spill cells;
  private final List<CellWriter> writers = new ArrayList<>();

  /** For the entities and the parts, the first cell that is not in use. */
  private final AtomicIntegerArray limits = new AtomicIntegerArray(new int[] {1, 1});

  public BulkLoad(Resources resources) {
    this.resources = resources;
    input = new Input(resources.spills().get());
    cells = resources.spills().get();
  }

  /** Whether a change can be part of a load. What the others do depends on earlier changes. */
  public static boolean takes(Change change) {
    return switch (change) {
      case Change.Put put -> !put.update().ifExists();
      case Change.Link link -> !link.update().ifExists();
      case Change.Delete _, Change.Unlink _, Change.Cypher _ -> false;
    };
  }

  /**
   * Does most of the work of adding changes that it {@link #takes}. Any thread may call it.
   *
   * @throws dev.abreast.model.AbreastException if they can't be one commit
   */
  public Piece prepare(List<Change> changes) {
    var codec = new CommitCodec();
    changes.forEach(codec::add);
    var body = new Bytes(codec.bodyBytes() + 32);
    codec.writeBody(body);
    return new Piece(body, input.spill);
  }

  /** Puts a piece after those that were added before. */
  public void add(Piece piece) {
    input.add(piece);
  }

  /** How many changes have been added. */
  public long changes() {
    return input.changes();
  }

  /** Builds the graph, once. It has one revision, with this time. */
  public BuiltGraph build(long timeMillis) throws Refused {
    input.requireAccepted();
    try (var entries = new Sorter(resources)) {
      listEntries(entries);
      int[] members = buildVertices(entries);
      input.requireAccepted();
      var head = new Head(1, timeMillis, input.digest());
      return new BuiltGraph(
          head, input.names, members, writers, cells, limits, resources.listener());
    }
  }

  private void listEntries(Sorter entries) {
    try (var links = new Sorter(resources)) {
      try (var numbers = new VertexNumbers(input, resources)) {
        limits.set(Cells.ENTITIES, numbers.limit());
        List<List<Input.Placed>> stretches = input.split(resources.tasks());
        resources.run(
            "Sorting changes",
            stretches.size(),
            task -> {
              List<Input.Placed> stretch = stretches.get(task);
              new EntryLister(
                      input, numbers.reader(stretch), entries.writer(task), links.writer(task))
                  .list(stretch);
            });
      }
      input.spill.close();
      long[] bounds = links.split(resources.tasks(), 0);
      List<CellWriter> out = addWriters(bounds.length - 1);
      resources.run(
          "Matching keys",
          out.size(),
          task ->
              new EdgeCells(entries.writer(task), out.get(task))
                  .assign(links.read(bounds[task], bounds[task + 1])));
    }
  }

  /** Returns the root of each label's tree. */
  private int[] buildVertices(Sorter entries) {
    long[] bounds = entries.split(resources.tasks(), Entries.LIST_BITS);
    List<CellWriter> out = addWriters(bounds.length - 1);
    var leaves = new AtomicReferenceArray<Int2ObjectMap<TreeBuilder>>(out.size());
    resources.run(
        "Building vertices",
        out.size(),
        task -> {
          Merge range = entries.read(bounds[task], bounds[task + 1]);
          leaves.set(task, new VertexBuilder(input, range, out.get(task)).build());
        });
    CellWriter inner = addWriters(1).getFirst();
    var trees = new TreeBuilder[input.names.labels.size()];
    Arrays.setAll(trees, _ -> new TreeBuilder(inner::addPart));
    for (int task = 0; task < out.size(); task++) {
      leaves.get(task).forEach((label, some) -> trees[label].addLeavesOf(some));
    }
    int[] roots = Arrays.stream(trees).mapToInt(TreeBuilder::finish).toArray();
    inner.flush();
    return roots;
  }

  private List<CellWriter> addWriters(int count) {
    List<CellWriter> added =
        Stream.generate(() -> new CellWriter(cells, limits)).limit(count).toList();
    writers.addAll(added);
    return added;
  }

  @Override
  public void close() {
    input.close();
    cells.close();
  }
}
