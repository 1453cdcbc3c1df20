package dev.abreast.graph;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.graph.memory.Bytes;
import dev.abreast.model.Committed;
import dev.abreast.model.Failure;
import dev.abreast.model.Outcome;
import dev.abreast.transaction.Budget;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.assertj.core.util.introspection.FieldSupport;

/**
 * A log entry, and what a release made of it.
 *
 * @param log entries in a row that have the same name are one log, which starts on an empty graph
 */
record RecordedEntry(String log, Stamp stamp, Turn turn, List<byte[]> commits, String result) {
  /** One file for each release. */
  static final Path FOLDER = Path.of("src/test/resources/logs");

  private static final int VERSION = 1;

  Applied applyTo(Graph voter) {
    return voter.apply(stamp, turn, commits, () -> {});
  }

  /** Tells all that an entry decided, and all that it leaves for later entries to depend on. */
  static String result(Graph graph, List<Outcome> outcomes) {
    long searchDebt = field(graph, "writer.refusedWork.searchShare.debt", Long.class);
    return "%s; head %d %x; size %d; steps %d; debts %d %d%s"
        .formatted(
            outcomes.stream().map(RecordedEntry::text).toList(),
            graph.revision(),
            graph.head().digest(),
            graph.stats().sizeBytes(),
            field(graph, "writer.queries.budget", Budget.class).spent(),
            field(graph, "writer.queryDebt.debt", Long.class),
            field(graph, "writer.refusedWork.share.debt", Long.class),
            searchDebt == 0 ? "" : " " + searchDebt);
  }

  private static <T> T field(Graph graph, String path, Class<T> type) {
    return FieldSupport.extraction().fieldValue(path, type, graph);
  }

  private static String text(Outcome outcome) {
    return switch (outcome) {
      case Committed(var revision, var time, var results) ->
          revision + " at " + time + " " + new String(OutcomeCodec.encodeResults(results), UTF_8);
      case Failure(var code, var message, var index, var revision, var wait) ->
          "%s %d %d %d %s".formatted(code, index, revision, wait, message);
    };
  }

  /** Never replaces a file. */
  static void write(List<RecordedEntry> entries, Path file) throws IOException {
    Bytes out = new Bytes().writeVarint(VERSION);
    for (RecordedEntry entry : entries) {
      Stamp stamp = entry.stamp;
      out.writeSized(entry.log.getBytes(UTF_8)).writeByte(stamp.level().number());
      out.writeLong(stamp.timeMillis()).writeLong(stamp.steadyMillis());
      out.writeLong(stamp.limitBytes()).writeLong(stamp.heapBytes());
      if (stamp.level().atLeast(FeatureLevel.SEVEN)) {
        out.writeLong(entry.turn.after()).writeLong(entry.turn.first());
      }
      out.writeVarint(entry.commits.size());
      entry.commits.forEach(out::writeSized);
      out.writeSized(entry.result.getBytes(UTF_8));
    }
    try (OutputStream zipped =
        new GZIPOutputStream(Files.newOutputStream(file, StandardOpenOption.CREATE_NEW))) {
      zipped.write(out.toArray());
    }
  }

  static List<RecordedEntry> read(Path file) throws IOException {
    Bytes in = new Bytes(0);
    try (InputStream zipped = new GZIPInputStream(Files.newInputStream(file))) {
      in.wrap(zipped.readAllBytes());
    }
    if (in.readVarint() != VERSION) {
      throw new IOException(file + " has another version");
    }
    List<RecordedEntry> entries = new ArrayList<>();
    while (in.hasMore()) {
      String log = in.readString();
      FeatureLevel level = FeatureLevel.of(in.readByte());
      Stamp stamp = new Stamp(level, in.readLong(), in.readLong(), in.readLong(), in.readLong());
      Turn turn =
          level.atLeast(FeatureLevel.SEVEN) ? new Turn(in.readLong(), in.readLong()) : Turn.NONE;
      List<byte[]> commits = new ArrayList<>();
      for (int count = in.readVarint(); count > 0; count--) {
        commits.add(Arrays.copyOfRange(in.data, in.skipSized(), in.at));
      }
      entries.add(new RecordedEntry(log, stamp, turn, commits, in.readString()));
    }
    return entries;
  }
}
