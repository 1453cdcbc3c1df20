package dev.abreast.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.abreast.graph.Graph;
import dev.abreast.graph.GraphOptions;
import dev.abreast.model.Change;
import dev.abreast.model.Committed;
import dev.abreast.model.MemoryCharge;
import dev.abreast.protocol.RequestJson;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.io.TempDir;

/** Gathers the files and options of an import, loads them into a graph, and gives its export. */
abstract class WithFiles {
  @TempDir Path folder;
  final List<Import.Csv> vertices = new ArrayList<>();
  final List<Import.Csv> edges = new ArrayList<>();
  final List<Import.ForeignKey> foreignKeys = new ArrayList<>();
  final List<Path> commits = new ArrayList<>();
  Dialect dialect = Dialect.DEFAULT;
  IdType idType = IdType.AUTO;
  boolean skipDuplicates;
  boolean mergeParallel;
  boolean skipDangling;
  List<String> summary;
  private int files;

  void addVertices(String label, String text) throws IOException {
    vertices.add(new Import.Csv(label, List.of(write(text)), List.of()));
  }

  void addEdges(String type, String text) throws IOException {
    edges.add(new Import.Csv(type, List.of(write(text)), List.of()));
  }

  Path write(String text) throws IOException {
    return Files.writeString(folder.resolve(Integer.toString(files++)), text);
  }

  private Import.Input input() {
    var rules = new Import.Rules(idType, Map.of(), skipDuplicates, mergeParallel, skipDangling);
    return new Import.Input(vertices, edges, foreignKeys, commits, dialect, rules);
  }

  Import check() throws IOException {
    return new Import(input());
  }

  /** Returns the export of the graph, which an offline import must give too. */
  String load() throws IOException {
    Import job = check();
    summary = job.describe();
    job.findDanglingEdges((_, _) -> List.of());
    try (Graph graph = new Graph();
        Graph offline = loadOffline(List.of())) {
      job.read(batch -> assertThat(graph.apply(0, batch.commit())).isInstanceOf(Committed.class));
      String export = export(graph);
      assertThat(changesIn(export(offline))).isEqualTo(changesIn(export));
      return export;
    }
  }

  Graph loadOffline(List<String> constraints) throws IOException {
    try (var job = new OfflineImport(folder, _ -> {})) {
      var out = new ByteArrayOutputStream();
      job.build(input(), constraints, _ -> {}).checkpoint().writeTo(Channels.newChannel(out));
      return Graph.read(
          Channels.newChannel(new ByteArrayInputStream(out.toByteArray())), GraphOptions.DEFAULT);
    }
  }

  private static String export(Graph graph) throws IOException {
    var out = new ByteArrayOutputStream();
    new Export(graph, _ -> {}).writeTo(out);
    return out.toString(UTF_8)
        .replace(ExportMarks.FIRST + "\n", "")
        .replace(ExportMarks.LAST + "\n", "");
  }

  private static Set<Change> changesIn(String export) {
    return export
        .lines()
        .map(line -> line.getBytes(UTF_8))
        .map(json -> RequestJson.decodeExportedCommit(json, null, MemoryCharge.NONE, null))
        .flatMap(request -> request.commit().changes().stream())
        .collect(Collectors.toSet());
  }

  /** As {@link #load}, with single quotes for double ones. */
  String loaded() throws IOException {
    return load().replace('"', '\'');
  }

  void assertNoted(String... words) {
    assertThat(String.join("\n", summary)).contains(words);
  }

  void assertRefused(String... words) {
    assertThatIllegalArgumentException().isThrownBy(this::check).withMessageContainingAll(words);
  }
}
