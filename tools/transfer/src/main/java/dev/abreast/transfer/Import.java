package dev.abreast.transfer;

import dev.abreast.client.Client;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Loads files into a cluster: those of vertices first, then of edges, then of commits. */
public final class Import {
  /**
   * A table in one or more CSV files.
   *
   * @param name the labels or the edge type of its rows, or empty if the files say
   * @param header the names of the columns, or empty if the first file starts with them
   */
  public record Csv(String name, List<Path> files, List<String> header) {}

  /** Columns of the vertices with {@code label} that hold the id of one with {@code target}. */
  public record ForeignKey(String label, List<String> columns, String type, String target) {}

  /**
   * How rows become vertices and edges.
   *
   * @param idTypes exceptions to {@code idType}, by label
   * @param skipDuplicateVertices whether the first row with an id wins; else all are merged
   * @param mergeParallelEdges whether rows with the same ends and type, and no key, are one edge
   * @param skipDanglingEdges whether an edge to no vertex is left out; else it refuses the import
   */
  public record Rules(
      IdType idType,
      Map<String, IdType> idTypes,
      boolean skipDuplicateVertices,
      boolean mergeParallelEdges,
      boolean skipDanglingEdges) {
    public Rules {
      idTypes = new TreeMap<>(idTypes);
    }
  }

  /** What becomes of a row with no key, if the graph has an edge with its ends and type. */
  public enum Keyless {
    REFUSE,
    OVERWRITE,
    ADD
  }

  /** What to load, and how to read it. */
  public record Input(
      List<Csv> vertices,
      List<Csv> edges,
      List<ForeignKey> foreignKeys,
      List<Path> commits,
      Dialect dialect,
      Rules rules) {}

  /** Tells which of a label's ids the graph has. */
  interface Lookup {
    List<Object> existing(String label, List<Object> ids);
  }

  private final Input input;
  private final VertexCatalog catalog;
  private final EdgeCensus edges;
  private final List<Source> sources = new ArrayList<>();
  private final List<CsvSource> edgeSources = new ArrayList<>();
  private final List<CsvTable> tables = new ArrayList<>();
  private final Map<Path, TextFile> opened = new HashMap<>();
  private final Reach reach = new Reach();

  /** For each table of vertices. */
  private final List<SkippedRows> skipped = new ArrayList<>();

  private final Reruns reruns = new Reruns();
  private final StringBuilder fingerprint = new StringBuilder();
  private final StringBuilder paths = new StringBuilder();
  private final boolean hasExport;
  private final ExportMarks marks = new ExportMarks();
  private final ExportedFollowers followers = new ExportedFollowers();
  private long changes;

  /** Reads and checks every file. */
  public Import(Input input) throws IOException {
    this.input = input;
    Rules rules = input.rules();
    Dialect dialect = input.dialect();
    catalog = new VertexCatalog(rules);
    edges = new EdgeCensus(catalog, rules);
    fingerprint.append(List.of(rules.idType(), rules.idTypes(), dialect.decimalComma()));
    List<CsvSource> vertexSources = new ArrayList<>();
    for (Csv csv : input.vertices()) {
      skipped.add(new SkippedRows());
      vertexSources.add(
          new CsvSource(
              open("vertices " + csv.name(), csv),
              skipped.getLast(),
              header -> new VertexLayout(header, csv.name(), catalog, dialect)));
    }
    sources.addAll(vertexSources);
    for (Csv csv : input.edges()) {
      addEdges(csv);
    }
    for (ForeignKey key : input.foreignKeys()) {
      addEdges(key);
    }
    sources.addAll(edgeSources);
    for (Path path : input.commits()) {
      String before = fingerprint.toString();
      CommitFile file = new CommitFile(open("commits", path), reach, marks, followers);
      reruns.add(sources.size(), before, file);
      sources.add(file);
    }
    for (Source source : vertexSources) {
      changes += source.check();
    }
    if (catalog.hasDuplicatesToSkip()) {
      for (CsvSource source : vertexSources) {
        source.skipDuplicates();
      }
    }
    for (Source source : sources.subList(vertexSources.size(), sources.size())) {
      changes += source.check();
    }
    marks.requireEnded();
    hasExport = marks.wereSeen();
    // Other values make other batches, so a count from before must not be gone on from.
    if (tables.stream().anyMatch(CsvTable::wasReadOtherwise)) {
      fingerprint.append("\nsecond reading");
    }
    if (tables.stream().anyMatch(CsvTable::quotesLessThanHeader) || catalog.hasIdLikeNull()) {
      fingerprint.append("\nthird reading");
    }
    if (edges.mergesById()) {
      fingerprint.append("\nfourth reading");
    }
    if (hasExport) {
      fingerprint.append("\nwithout marks");
    }
  }

  private void addEdges(Csv csv) throws IOException {
    List<Csv> owners =
        input.vertices().stream().filter(vertices -> vertices.files().equals(csv.files())).toList();
    Csv owner = owners.isEmpty() ? null : owners.getFirst();
    addEdges(
        open("edges " + csv.name(), csv),
        csv.name(),
        owner != null,
        // In a flat file with several kinds of vertex, each row stands for a relation.
        owners.size() == 1 ? skippedOf(owners.getFirst()) : new SkippedRows(),
        ends -> ends.find(owner == null ? null : owner.name()));
  }

  private void addEdges(ForeignKey key) throws IOException {
    List<Csv> labelled =
        input.vertices().stream()
            .filter(csv -> List.of(csv.name().split(":")).contains(key.label()))
            .toList();
    if (labelled.isEmpty()) {
      throw new IllegalArgumentException(
          "--foreign-key names %s, but there is no --nodes %1$s=FILE".formatted(key.label()));
    }
    for (Csv csv : labelled) {
      addEdges(
          open(key.toString(), csv),
          key.type(),
          true,
          skippedOf(csv),
          ends -> ends.find(csv.name(), key));
    }
  }

  private SkippedRows skippedOf(Csv vertices) {
    return skipped.get(input.vertices().indexOf(vertices));
  }

  /**
   * @param skippedRows those that make no edge, if the edges turn out to be a foreign key
   */
  private void addEdges(
      CsvTable table,
      String type,
      boolean rowsAreVertices,
      SkippedRows skippedRows,
      Function<EndColumns, EndColumns.Found> find) {
    edgeSources.add(
        new CsvSource(
            table,
            skippedRows,
            header -> {
              EndColumns.Found ends = find.apply(new EndColumns(header, catalog));
              return new EdgeLayout(header, ends, rowsAreVertices, type, edges, input.dialect());
            }));
  }

  /** What the files were taken to hold, in lines for the user. */
  public List<String> describe() {
    List<String> lines = new ArrayList<>();
    sources.forEach(source -> lines.addAll(source.describe()));
    lines.addAll(catalog.describe());
    lines.addAll(edges.describe());
    return lines;
  }

  /** How many changes the files hold, or once they are loaded, how many this run has applied. */
  public long changes() {
    return changes;
  }

  /** Throws if an export says that it lacks a part of its graph. */
  public void requireWhole() throws IOException {
    marks.requireWhole();
  }

  /**
   * Applies what an interrupted or refused run on this input has not.
   *
   * @param report takes lines of progress
   */
  public void load(
      Client client,
      FirstLook look,
      Http http,
      Keyless option,
      Consumer<String> report,
      Announcement done)
      throws IOException, InterruptedException {
    LegacyImports.adoptAll(client, report);
    Lookup graph = (label, ids) -> existing(client, label, ids);
    KeylessEdges keylessEdges = new KeylessEdges(edgeSources, edges);
    Keyless keyless = keylessEdges.isEmpty() ? Keyless.OVERWRITE : option;
    ImportJob job = new ImportJob(client, reruns, identity(keylessEdges), keyless);
    job.requireOpenGraph();
    // An edge that is loaded may have lost an end since.
    if (job.start() == null && (edges.skipsDangling() || !job.hasBegun())) {
      findDanglingEdges(graph).forEach(report);
      edges.closeGapsIf(missing -> job.existsFor(fingerprint + missing));
    }
    job.settle(edges.fingerprint(), look, report);
    Reruns.Start start = job.start();
    String missing =
        job.reliesOnLoadedRows() ? findMissing(client, job, keylessEdges, keyless) : null;
    if (missing != null) {
      String cause =
          "what it made of %s has been deleted since%s"
              .formatted(missing, edges.skipsDangling() ? ", or was skipped as dangling" : "");
      job.noteMissing(cause);
      report.accept("Starting over, since an earlier run has loaded a part, and " + cause);
      if (!edges.skipsDangling()) {
        findDanglingEdges(graph).forEach(report);
      }
    }
    if (start == null) {
      MergedEdges.requireNone(client, edgeSources, edges);
    }
    if (start == null && keyless != Keyless.ADD) {
      keylessEdges.requireNoneAdded(client);
    }
    if (job.hasBegun()) {
      report.accept("Going on where an earlier run stopped");
    } else if (start != null) {
      report.accept("Going on from " + start + ", where an earlier run was refused");
    } else {
      catalog.labels().forEach(label -> refuseTwins(graph, label));
      if (keyless == Keyless.REFUSE) {
        keylessEdges.requireNew(client);
      }
    }
    PassedValues passed = new PassedValues(client);
    if (start == null) {
      passed.find(sources.stream().filter(source -> !edgeSources.contains(source)).toList());
    }
    LoadRun run = job.begin(look, followers.findExact(client, catalog.labels()));
    Progress progress = new Progress(changes, report);
    Loader loader = new Loader(client, http, run, progress);
    String tag = run.record().edgeTag();
    List<?> exactFollowers = run.record().exactFollowers();
    for (int i = start == null ? 0 : start.source(); i < sources.size(); i++) {
      int source = i;
      boolean isKeyless = keylessEdges.areIn(sources.get(source));
      boolean hasReachedKeyless =
          sources.subList(0, source + 1).stream().anyMatch(keylessEdges::areIn);
      Loader.OnRefusal onRefusal = line -> job.stopAt(run, source, line, hasReachedKeyless);
      Consumer<Batch> out =
          batch ->
              loader.add(
                  isKeyless && !tag.isEmpty()
                      ? keylessEdges.tagged(batch, tag)
                      : ExportedFollowers.stopping(passed.replaceIn(batch), exactFollowers),
                  isKeyless && keyless == Keyless.REFUSE
                      ? keylessEdges.guardsFor(batch)
                      : Collections.emptySortedMap(),
                  onRefusal);
      readFrom(start, source, out);
    }
    long revision = loader.finish();
    changes = progress.done() - loader.earlierChanges();
    if (loader.earlierChanges() > 0) {
      report.accept(
          "An earlier run had loaded %,d changes, which were not loaded again"
              .formatted(loader.earlierChanges()));
    }
    job.end(run, done, revision, report);
  }

  private void readFrom(Reruns.@Nullable Start start, int source, Consumer<Batch> out)
      throws IOException {
    if (start != null && source == start.source()) {
      start.file().readFrom(start.refusal().refusedLine(), out);
    } else {
      sources.get(source).read(out);
    }
  }

  /** Where the first line is that earlier runs have loaded, and whose vertex or edge is gone. */
  private @Nullable String findMissing(
      Client client, ImportJob job, KeylessEdges keylessEdges, Keyless keyless) throws IOException {
    LoadedRows loaded = new LoadedRows(client);
    Reruns.Start start = job.start();
    String tag = job.begun().map(LoadRecord::edgeTag).orElse("");
    // A refusal doesn't keep the tag in the keys of added edges.
    Predicate<Source> isUnknown =
        source -> keyless == Keyless.ADD && start != null && keylessEdges.areIn(source);
    if (start != null) {
      if (edges.skipsDangling()) {
        var _ = findDanglingEdges((label, ids) -> existing(client, label, ids));
      }
      for (Source source : sources.subList(0, start.source())) {
        if (!isUnknown.test(source)) {
          source.read(loaded::check);
        }
      }
      long refused = start.refusal().refusedLine();
      start
          .file()
          .read(batch -> {
            if (batch.lineOf(0) < refused) {
              loaded.check(batch.lineOf(Integer.MAX_VALUE) < refused ? batch : batch.upTo(refused));
            }
          });
    }
    AtomicLong left = new AtomicLong(job.begun().map(LoadRecord::batches).orElse(0L));
    for (int i = start == null ? 0 : start.source(); i < sources.size() && left.get() >= 0; i++) {
      Source source = sources.get(i);
      boolean isTagged = !tag.isEmpty() && keylessEdges.areIn(source);
      readFrom(
          start,
          i,
          batch -> {
            long turn = left.getAndDecrement();
            if (turn > 0 && !isUnknown.test(source)) {
              loaded.check(isTagged ? keylessEdges.tagged(batch, tag) : batch);
            } else if (turn == 0 && job.hasBegun()) {
              var _ = loaded.passOver(batch);
            }
          });
    }
    edges.numberAnew();
    return loaded.firstMissing();
  }

  private ImportJob.Identity identity(KeylessEdges keylessEdges) {
    return new ImportJob.Identity(
        fingerprint.toString(),
        LoadRecord.idOf(paths.toString()),
        opened.values().stream().map(TextFile::name).sorted().toList(),
        reach.names(),
        edgeSources.stream()
            .filter(keylessEdges::areIn)
            .flatMap(table -> table.fileNames().stream())
            .toList(),
        edges.typesOfKeylessRows(),
        sources.stream().anyMatch(CsvSource.class::isInstance),
        hasExport);
  }

  /** Those of the vertices in the CSV files. */
  Collection<String> labels() {
    return catalog.labels();
  }

  List<String> findDanglingEdges(Lookup graph) throws IOException {
    return new DanglingEdges(edges, graph).find(edgeSources);
  }

  void read(Consumer<Batch> out) throws IOException {
    edges.numberAnew();
    for (Source source : sources) {
      source.read(out);
    }
  }

  private CsvTable open(String use, Csv csv) throws IOException {
    fingerprint.append(List.of(input.dialect(), input.rules(), csv.header()));
    List<TextFile> files = new ArrayList<>();
    for (Path path : csv.files()) {
      files.add(open(use, path));
    }
    tables.add(new CsvTable(files, csv.header(), input.dialect()));
    return tables.getLast();
  }

  private TextFile open(String use, Path path) throws IOException {
    TextFile file = opened.get(path);
    if (file == null) {
      file = new TextFile(path, new FileBytes(path));
      opened.put(path, file);
    }
    fingerprint.append('\n').append(use).append(' ').append(file.bytes().fingerprint());
    paths.append(List.of(use, path.toAbsolutePath().normalize()));
    return file;
  }

  /** A vertex is named by its first label only. */
  private static List<Object> existing(Client client, String label, List<Object> ids) {
    String query =
        "UNWIND $ids AS id MATCH (v:%s {id: id}) WHERE labels(v)[0] = $label RETURN v.id"
            .formatted(Loader.quoted(label));
    return Loader.rows(client, query, Map.of("ids", ids, "label", label)).stream()
        .map(row -> Objects.requireNonNull(row.getFirst()))
        .toList();
  }

  /** Keeps 17 from becoming a second truck beside "17", unless the user has named the type. */
  private void refuseTwins(Lookup graph, String label) {
    Rules rules = input.rules();
    if (rules.idTypes().getOrDefault(label, rules.idType()) != IdType.AUTO) {
      return;
    }
    List<Object> twins = graph.existing(label, catalog.twins(label));
    if (!twins.isEmpty()) {
      Object twin = twins.getFirst();
      String has = twin instanceof String ? "string" : "integer";
      throw new IllegalArgumentException(
          "the graph has a %s with the %s id %s, and this import would add a second with that id as another type; pass --id-type %s=%s to update the one that is there"
              .formatted(label, has, twin, label, has));
    }
  }
}
