package dev.abreast.transfer;

import dev.abreast.client.Client;
import dev.abreast.model.Change;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Loads files into a cluster: those of vertices first, then of edges, then of commits. */
public final class Import {
  /**
   * A CSV file.
   *
   * @param name the label or the edge type of its rows, or empty if the file says
   */
  public record Csv(String name, Path file) {}

  /**
   * What to load, and how to read it.
   *
   * @param idTypes exceptions to {@code idType}, by label
   * @param decimalComma whether CSV files write numbers as 1.234,5
   */
  public record Input(
      List<Csv> vertices,
      List<Csv> edges,
      List<Path> commits,
      IdType idType,
      Map<String, IdType> idTypes,
      boolean decimalComma) {}

  private final Input input;
  private final Census census;
  private final List<Source> sources = new ArrayList<>();
  private final Reruns reruns = new Reruns();
  private final StringBuilder fingerprint = new StringBuilder();
  private long changes;

  /** Reads and checks every file. */
  public Import(Input input) throws IOException {
    this.input = input;
    census = new Census(input.idType(), input.idTypes());
    boolean comma = input.decimalComma();
    fingerprint.append(List.of(input.idType(), new TreeMap<>(input.idTypes()), comma));
    for (Csv csv : input.vertices()) {
      TextFile file = open("vertices " + csv.name(), csv.file());
      sources.add(
          new CsvSource(file, header -> new VertexLayout(header, csv.name(), census, comma)));
    }
    for (Csv csv : input.edges()) {
      TextFile file = open("edges " + csv.name(), csv.file());
      sources.add(new CsvSource(file, header -> new EdgeLayout(header, csv.name(), census, comma)));
    }
    for (Path path : input.commits()) {
      String before = fingerprint.toString();
      CommitFile file = new CommitFile(open("commits", path));
      reruns.add(sources.size(), before, file);
      sources.add(file);
    }
    for (Source source : sources) {
      changes += source.check();
    }
  }

  /** What the files were taken to hold, in lines for the user. */
  public List<String> describe() {
    List<String> lines = new ArrayList<>();
    sources.forEach(source -> lines.addAll(source.describe()));
    lines.addAll(census.describe());
    return lines;
  }

  public long changes() {
    return changes;
  }

  /**
   * Applies what an interrupted or refused run on this input has not, and returns the last
   * revision.
   *
   * @param report takes lines of progress
   */
  public long load(Client client, Consumer<String> report) throws IOException {
    List<Bookmark> existing = Bookmark.readAll(client);
    Reruns.Start start = reruns.findStart(existing);
    String work = fingerprint + (start == null ? "" : " after " + start.refusal().id());
    Bookmark bookmark = Bookmark.of(work, reruns.unrepeatableFiles(), existing);
    if (bookmark.batches() > 0) {
      report.accept("Going on where an earlier run stopped");
    } else {
      reruns.refuseRepeats(existing, start);
      if (start == null) {
        census.labels().forEach(label -> refuseTwins(client, label));
      } else {
        report.accept("Going on from " + start + ", where an earlier run was refused");
      }
    }
    List<Change> done = start == null ? List.of() : List.of(start.refusal().delete());
    Loader loader = new Loader(client, bookmark, new Progress(changes, report));
    for (int i = start == null ? 0 : start.source(); i < sources.size(); i++) {
      int source = i;
      Consumer<Batch> out =
          batch ->
              loader.add(
                  batch,
                  line -> Stream.concat(done.stream(), reruns.markRefusal(source, line)).toList());
      if (start != null && source == start.source()) {
        start.file().readFrom(start.refusal().refusedLine(), out);
      } else {
        sources.get(source).read(out);
      }
    }
    return loader.finish(done);
  }

  void read(Consumer<Batch> out) throws IOException {
    for (Source source : sources) {
      source.read(out);
    }
  }

  private TextFile open(String use, Path path) throws IOException {
    TextFile file = new TextFile(path);
    fingerprint.append('\n').append(use).append(' ').append(file.fingerprint());
    return file;
  }

  /** Keeps 17 from becoming a second truck beside "17", unless the user has named the type. */
  private void refuseTwins(Client client, String label) {
    if (input.idTypes().getOrDefault(label, input.idType()) != IdType.AUTO) {
      return;
    }
    String query =
        "UNWIND $ids AS id MATCH (v:`%s` {id: id}) RETURN v.id".formatted(label.replace("`", "``"));
    Object twin = Loader.firstValue(client, query, Map.of("ids", census.twins(label)));
    if (twin != null) {
      String has = twin instanceof String ? "string" : "integer";
      throw new IllegalArgumentException(
          "the graph has a %s with the %s id %s, and this import would add a second with that id as another type; pass --id-type %s=%s to update the one that is there"
              .formatted(label, has, twin, label, has));
    }
  }
}
