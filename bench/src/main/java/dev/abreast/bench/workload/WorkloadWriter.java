package dev.abreast.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.bench.workload.Workload.Group;
import dev.abreast.bench.workload.Workload.Step;
import dev.abreast.bench.workload.Workload.Tag;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.RequestJson;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Writes a workload folder. Lines are encoded on several cores and written in order. */
public final class WorkloadWriter {
  private static final int CHUNKS_IN_FLIGHT = 16;

  private final Path folder;
  private final boolean gzip;

  public WorkloadWriter(Path folder, boolean gzip) {
    this.folder = folder;
    this.gzip = gzip;
  }

  /** Returns the number of bytes written. */
  public long write(Workload workload, long commits) throws IOException {
    Files.createDirectories(folder);
    return write(WorkloadFolder.GRAPH, workload.graph(), 4, RequestJson::encodeCommit)
        + write(WorkloadFolder.GROUPS, workload.groups(), 500, WorkloadWriter::line)
        + write(
            WorkloadFolder.COMMITS, workload.commits().limit(commits), 4000, WorkloadWriter::line);
  }

  /** What {@link #writeByName} made, and the file that has its definitions. */
  public record Named(long commits, long calls, int definitions, Path file) {}

  /** Writes the same workload with its commits' Cypher under names. It links to the other files. */
  public Named writeByName(WorkloadFolder source) throws IOException {
    Files.createDirectories(folder);
    for (String name : List.of(WorkloadFolder.GRAPH, WorkloadFolder.GROUPS)) {
      Path file = source.file(name).toAbsolutePath();
      if (Files.exists(folder.resolve(name), LinkOption.NOFOLLOW_LINKS)
          || Files.exists(
              folder.resolve(name + WorkloadFolder.GZIP_SUFFIX), LinkOption.NOFOLLOW_LINKS)) {
        throw new IllegalArgumentException(folder + " holds a workload already");
      }
      Files.createSymbolicLink(folder.resolve(file.getFileName()), file);
    }
    JsonMapper json = JsonMapper.shared();
    Path given = source.path().resolve(WorkloadFolder.NAMES);
    ObjectNode definitions =
        Files.exists(given) ? json.readValue(given, ObjectNode.class) : json.createObjectNode();
    WriteNames names = new WriteNames(definitions);
    LongSummaryStatistics calls = new LongSummaryStatistics();
    try (Lines lines = source.commits()) {
      Stream<byte[]> commits =
          Stream.iterate(lines.next(), Objects::nonNull, _ -> lines.next())
              .map(line -> {
                TaggedLine parsed = TaggedLine.parse(Objects.requireNonNull(line), lines);
                names.rewrite(parsed.body());
                calls.accept(parsed.body().has("name") ? 1 : 0);
                return parsed.tag().equals("hot") ? tagged(parsed.json(), "hot") : parsed.json();
              });
      write(WorkloadFolder.COMMITS, commits, 4000, line -> line);
    }
    Path file = folder.resolve(WorkloadFolder.NAMES);
    json.writeValue(file, definitions);
    return new Named(calls.getCount(), calls.getSum(), definitions.size(), file);
  }

  private <T> long write(String name, Stream<T> items, int linesPerChunk, Function<T, byte[]> line)
      throws IOException {
    Path plain = folder.resolve(name);
    Path compressed = folder.resolve(name + WorkloadFolder.GZIP_SUFFIX);
    Files.deleteIfExists(plain);
    Files.deleteIfExists(compressed);
    // A file that was cut short must not pass for a whole one.
    Path partial = folder.resolve(name + ".partial");
    try (OutputStream out = Files.newOutputStream(partial)) {
      Iterator<byte[]> chunks =
          items
              .gather(Gatherers.windowFixed(linesPerChunk))
              .gather(Gatherers.mapConcurrent(CHUNKS_IN_FLIGHT, some -> chunk(some, line)))
              .iterator();
      while (chunks.hasNext()) {
        out.write(chunks.next());
      }
    }
    return Files.size(Files.move(partial, gzip ? compressed : plain));
  }

  /** Gzip members can be joined end to end, so each chunk is compressed by itself. */
  private <T> byte[] chunk(List<T> items, Function<T, byte[]> line) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(1 << 20);
    for (T item : items) {
      bytes.writeBytes(line.apply(item));
      bytes.write('\n');
    }
    return gzip ? compressed(bytes) : bytes.toByteArray();
  }

  private static byte[] compressed(ByteArrayOutputStream plain) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream out = new FastGzip(bytes)) {
      plain.writeTo(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  private static byte[] line(Group group) {
    byte[] json = RequestJson.encodeBody(new Request.Subscribe(0, group.members()));
    return group.tag() == Tag.PLAIN
        ? json
        : tagged(json, group.tag().name().toLowerCase(Locale.ROOT));
  }

  private static byte[] line(Step step) {
    byte[] json = RequestJson.encodeCommit(step.commit());
    return step.hot() ? tagged(json, "hot") : json;
  }

  private static byte[] tagged(byte[] object, String tag) {
    byte[] head = ("{\"tag\":\"" + tag + "\",").getBytes(UTF_8);
    byte[] json = Arrays.copyOf(head, head.length + object.length - 1);
    System.arraycopy(object, 1, json, head.length, object.length - 1);
    return json;
  }

  private static final class FastGzip extends GZIPOutputStream {
    FastGzip(OutputStream out) throws IOException {
      super(out, 1 << 16);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
