package dev.abreast.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.graph.Cursor;
import dev.abreast.graph.Direction;
import dev.abreast.graph.Graph;
import dev.abreast.graph.Snapshot;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Job;
import dev.abreast.model.JobStep;
import dev.abreast.model.Limits;
import dev.abreast.model.Update;
import dev.abreast.model.Vertex;
import dev.abreast.protocol.Exportable;
import dev.abreast.protocol.RequestJson;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.LongToIntFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/** Turns a graph that nobody writes to into the commits that build it: vertices, edges and jobs. */
public final class Export {
  /** At least what a name or a number takes in JSON. */
  private static final int CHARS_OF_SCALAR = 24;

  /** The most that a worker makes of a chunk. */
  private static final int COMMITS_AHEAD = 2;

  private final Graph graph;
  private final Snapshot snapshot;
  private final Consumer<String> report;
  private final Omissions omissions;

  /** {@code report} takes lines of progress, and one for each thing that is left out. */
  public Export(Graph graph, Consumer<String> report) {
    this.graph = graph;
    this.snapshot = graph.pinNewest();
    this.report = report;
    omissions = new Omissions(report);
  }

  /** Writes JSON Lines, which {@link Import} reads. */
  public void writeTo(OutputStream out) throws IOException {
    write(out, UnaryOperator.identity());
  }

  /** Writes the same as gzip. Each line is a member of the file, so that all cores can compress. */
  public void writeCompressedTo(OutputStream out) throws IOException {
    write(out, Export::compress);
  }

  private static byte[] compress(byte[] text) {
    var compressed = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(compressed)) {
      out.write(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return compressed.toByteArray();
  }

  private static byte[] lineOf(byte[] json) {
    byte[] line = Arrays.copyOf(json, json.length + 1);
    line[json.length] = '\n';
    return line;
  }

  private void write(OutputStream out, UnaryOperator<byte[]> encoding) throws IOException {
    out.write(encoding.apply(lineOf(ExportMarks.FIRST.getBytes(UTF_8))));
    Progress progress = newProgress();
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record Line(byte[] bytes, int changes) {}
    forEachCommit(
        // A constraint may require several properties at once.
        Exportable::fits,
        (commit, json) -> new Line(encoding.apply(lineOf(json)), commit.changes().size()),
        line -> {
          try {
            out.write(line.bytes());
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          progress.add(line.changes());
        });
    if (leftOut() > 0) {
      out.write(encoding.apply(lineOf(ExportMarks.INCOMPLETE.getBytes(UTF_8))));
    }
    out.write(encoding.apply(lineOf(ExportMarks.LAST.getBytes(UTF_8))));
  }

  /** How many things have been left out so far, because no request could hold them. */
  public long leftOut() {
    return omissions.count();
  }

  Omissions omissions() {
    return omissions;
  }

  Progress newProgress() {
    return new Progress(graph.stats().vertices() + graph.stats().edges(), report);
  }

  /**
   * Runs {@code prepare} on each commit and its JSON, mostly on other cores, and {@code out} on
   * this one, in order.
   */
  <T> void forEachCommit(BiFunction<Commit, byte[], T> prepare, Consumer<T> out) {
    // An interrupted restore counts on these cuts.
    forEachCommit(_ -> false, prepare, out);
  }

  /** A change of over {@link Batch#MAX_CHARS} is cut by property, unless it {@code staysWhole}. */
  private <T> void forEachCommit(
      Predicate<Change> staysWhole, BiFunction<Commit, byte[], T> prepare, Consumer<T> out) {
    Function<Iterator<Change>, Run<T>> runOf = changes -> new Run<>(changes, staysWhole, prepare);
    var work = new InOrder<Run<T>>(run -> run.handOn(out));
    var puts = new Chunks<>(vertex -> (int) vertex, this::put, runOf, work);
    Cursor vertices = new Cursor();
    for (snapshot.vertices(null, vertices); vertices.next(); ) {
      puts.add(vertices.vertex());
    }
    puts.flush();
    var links = new Chunks<>(snapshot::to, this::link, runOf, work);
    Cursor edges = new Cursor();
    for (snapshot.vertices(null, vertices).prefetchVertices(); vertices.next(); ) {
      for (snapshot.edges(vertices.vertex(), null, Direction.OUT, edges); edges.next(); ) {
        links.add(edges.edge());
      }
    }
    links.flush();
    work.finish();
    // A job vouches for the data, so it comes after them.
    for (Job job : graph.jobs().all()) {
      Commit commit = Commit.of().withJobSteps(List.of(new JobStep.Put(job)));
      out.accept(prepare.apply(commit, RequestJson.encodeCommit(commit)));
    }
  }

  private Change put(long vertex) {
    Vertex whole = snapshot.vertex((int) vertex);
    return new Change.Put(
        whole.id(), setting(whole.properties()).addingLabels(whole.otherLabels()));
  }

  private Change link(long edge) {
    return new Change.Link(snapshot.edgeId(edge), setting(snapshot.edgeProperties(edge)));
  }

  private static Update setting(Map<String, Object> properties) {
    return Update.setting(Collections.unmodifiableMap(properties));
  }

  /** Properties that came in several commits may be too long, as JSON, for one request. */
  private Stream<Change> byProperty(Change change) {
    return switch (change) {
      case Change.Put(var vertex, var update) -> parts(update, one -> new Change.Put(vertex, one));
      case Change.Link(var edge, var update) -> parts(update, one -> new Change.Link(edge, one));
      case Change.Delete _, Change.Unlink _, Change.Cypher _ -> Stream.of(change);
    };
  }

  private Stream<Change> parts(Update update, Function<Update, Change> changeOf) {
    List<Update> fitting =
        apart(update)
            .filter(one ->
                one.set().keySet().stream()
                    .allMatch(name -> omissions.fits(changeOf.apply(one), name)))
            .toList();
    return (fitting.isEmpty() ? List.of(Update.NONE) : fitting).stream().map(changeOf);
  }

  private static Stream<Update> apart(Update update) {
    return Stream.concat(
        update.set().entrySet().stream()
            .map(property ->
                Update.setting(Collections.singletonMap(property.getKey(), property.getValue()))),
        update.labels().keySet().stream().map(label -> Update.NONE.addingLabels(List.of(label))));
  }

  private static int chars(@Nullable Object value) {
    return switch (value) {
      case Change.Put put -> chars(put.update().set()) + chars(put.update().labels());
      case Change.Link link -> chars(link.update().set());
      case Map<?, ?> map -> map.isEmpty() ? 0 : chars(map.keySet()) + chars(map.values());
      case Iterable<?> values -> {
        int chars = 0;
        for (Object element : values) {
          chars += chars(element);
        }
        yield chars;
      }
      case String text -> text.length();
      case null, default -> CHARS_OF_SCALAR;
    };
  }

  /** Gathers handles, and has each run of them made into commits. */
  private final class Chunks<T> {
    private final LongToIntFunction coldVertexOf;
    private final LongFunction<Change> changeOf;
    private final Function<Iterator<Change>, Run<T>> runOf;
    private final InOrder<Run<T>> work;
    private LongList handles = new LongArrayList();

    Chunks(
        LongToIntFunction coldVertexOf,
        LongFunction<Change> changeOf,
        Function<Iterator<Change>, Run<T>> runOf,
        InOrder<Run<T>> work) {
      this.coldVertexOf = coldVertexOf;
      this.changeOf = changeOf;
      this.runOf = runOf;
      this.work = work;
    }

    void add(long handle) {
      handles.add(handle);
      if (handles.size() == Batch.MAX_CHANGES) {
        flush();
      }
    }

    void flush() {
      LongList chunk = handles;
      handles = new LongArrayList(Batch.MAX_CHANGES);
      work.submit(() -> {
        graph.prefetch(chunk.longStream().mapToInt(coldVertexOf).toArray());
        Run<T> run = runOf.apply(chunk.longStream().mapToObj(changeOf).iterator());
        run.fill();
        return run;
      });
    }
  }

  /** The commits of one chunk. They are made a few at a time, since values may be large. */
  private final class Run<T> {
    private final Iterator<Change> changes;
    private final Predicate<Change> staysWhole;
    private final BiFunction<Commit, byte[], T> prepare;
    private final Batch.Packer packer = new Batch.Packer(_ -> "", this::add);
    private final List<T> ready = new ArrayList<>();

    Run(
        Iterator<Change> changes,
        Predicate<Change> staysWhole,
        BiFunction<Commit, byte[], T> prepare) {
      this.changes = changes;
      this.staysWhole = staysWhole;
      this.prepare = prepare;
    }

    void fill() {
      while (ready.size() < COMMITS_AHEAD && changes.hasNext()) {
        Change change = changes.next();
        int chars = chars(change);
        if (chars <= Batch.MAX_CHARS || staysWhole.test(change)) {
          packer.add(0, List.of(change), chars);
        } else {
          byProperty(change).forEach(part -> packer.add(0, List.of(part), chars(part)));
        }
      }
      if (!changes.hasNext()) {
        packer.flush();
      }
    }

    void handOn(Consumer<T> out) {
      while (!ready.isEmpty()) {
        ready.forEach(out);
        ready.clear();
        fill();
      }
    }

    private void add(Batch batch) {
      addFitting(batch.commit().changes());
    }

    /**
     * Characters are only a guess at a commit's length. An interrupted restore counts on the cuts
     * that the guess makes, so more are made only in a commit that no request could hold.
     */
    private void addFitting(List<Change> packed) {
      Commit commit = new Commit(List.of(), packed);
      byte[] json = RequestJson.encodeCommit(commit);
      if (json.length <= Limits.REQUEST_BYTES) {
        ready.add(prepare.apply(commit, json));
      } else if (packed.size() == 1) {
        byProperty(packed.getFirst()).forEach(part -> addFitting(List.of(part)));
      } else {
        addFitting(packed.subList(0, packed.size() / 2));
        addFitting(packed.subList(packed.size() / 2, packed.size()));
      }
    }
  }
}
