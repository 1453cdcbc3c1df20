package dev.abreast.bench.workload;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** A workload on disk: three files of JSON Lines, each plain or with {@code .gz} added. */
public record WorkloadFolder(Path path) {
  static final String GRAPH = "graph.jsonl";
  static final String GROUPS = "groups.jsonl";
  static final String COMMITS = "commits.jsonl";
  static final String NAMES = "names.json";
  static final String GZIP_SUFFIX = ".gz";

  /** A commit body on each line, to be applied in order. */
  public Lines graph() throws IOException {
    return open(GRAPH);
  }

  /** The members of a console on each line, perhaps with a tag. */
  public Lines groups() throws IOException {
    return open(GROUPS);
  }

  /** A commit body on each line, perhaps with a tag. */
  public Lines commits() throws IOException {
    return open(COMMITS);
  }

  private Lines open(String name) throws IOException {
    return new Lines(file(name));
  }

  Path file(String name) throws IOException {
    Path plain = path.resolve(name);
    Path compressed = path.resolve(name + GZIP_SUFFIX);
    if (!Files.exists(plain) && !Files.exists(compressed)) {
      throw new NoSuchFileException(plain.toString(), null, "a workload folder needs this file");
    }
    return Files.exists(plain) ? plain : compressed;
  }
}
