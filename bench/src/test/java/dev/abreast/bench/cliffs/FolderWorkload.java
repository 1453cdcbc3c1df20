package dev.abreast.bench.cliffs;

import dev.abreast.bench.workload.Lines;
import dev.abreast.bench.workload.TaggedLine;
import dev.abreast.bench.workload.Workload;
import dev.abreast.bench.workload.WorkloadFolder;
import dev.abreast.model.Commit;
import dev.abreast.protocol.RequestJson;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** A folder's files, read as a generator's streams are. Its traffic ends where its file does. */
record FolderWorkload(WorkloadFolder folder) implements Workload {
  private interface Part {
    Lines open() throws IOException;
  }

  @Override
  public Stream<Commit> graph() {
    return read(folder::graph, (line, _) -> decode(line));
  }

  @Override
  public Stream<Group> groups() {
    return read(folder::groups, TaggedLine::parseGroup);
  }

  @Override
  public Stream<Step> commits() {
    return read(
        folder::commits,
        (line, lines) -> {
          TaggedLine parsed = TaggedLine.parse(line, lines);
          return new Step(decode(parsed.json()), parsed.tag().equals("hot"));
        });
  }

  private static Commit decode(byte[] json) {
    return RequestJson.decodeCommit(json, 0, json.length, null);
  }

  private static <T> Stream<T> read(Part part, BiFunction<byte[], Lines, T> parser) {
    try {
      Lines lines = part.open();
      return Stream.generate(lines::next)
          .takeWhile(Objects::nonNull)
          .map(line -> parser.apply(line, lines))
          .onClose(() -> close(lines));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void close(Lines lines) {
    try {
      lines.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
