package dev.abreast.replication.archive;

import static dev.abreast.replication.archive.Moment.describe;

import dev.abreast.graph.Block;
import dev.abreast.graph.Graph;
import dev.abreast.graph.Head;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An archive's folder, for reading. Its writer may go on meanwhile.
 *
 * @param spans oldest first, and at least one
 */
public record Archive(String cluster, List<Span> spans) {
  static final String LABEL_FILE = "archive";
  static final String LABEL_START = "abreast archive 1\n";

  public static Archive open(Path folder) throws IOException {
    String cluster = clusterOf(folder);
    // First, since the writer makes them after their backups.
    List<Path> blockFiles = Span.filesIn(folder, Span.BLOCKS_SUFFIX);
    List<Path> spools = Spool.filesIn(folder);
    List<Span> spans = spansIn(folder);
    if (spans.isEmpty()) {
      throw new IOException(folder + " has no backup yet");
    }
    requireNewestBackup(blockFiles, spans.getLast());
    if (!spools.isEmpty()) {
      Span last = spans.removeLast();
      spans.add(new Span(last.backup(), last.start(), spools.getLast()));
    }
    return new Archive(cluster, spans);
  }

  /** Any other backup that is lost leaves a gap. This one would only make the archive end early. */
  private static void requireNewestBackup(List<Path> blockFiles, Span last) throws IOException {
    for (Path file : blockFiles) {
      long start = Span.revisionIn(file);
      if (start > last.start().revision() && start >= last.end().revision()) {
        throw new IOException(
            file
                + " has lost its backup. Put that back, or move this file away to do without its commits");
      }
    }
  }

  static String clusterOf(Path folder) throws IOException {
    if (!Files.isRegularFile(folder.resolve(LABEL_FILE))) {
      throw new IOException(folder + " is not a folder that 'abreast archive' wrote");
    }
    String label = Files.readString(folder.resolve(LABEL_FILE));
    if (!label.startsWith(LABEL_START)) {
      throw new IOException(folder + " is an archive of a later release, or is damaged");
    }
    return label.substring(LABEL_START.length()).strip();
  }

  static List<Span> spansIn(Path folder) throws IOException {
    List<Span> spans = new ArrayList<>();
    for (Path backup : Span.filesIn(folder, Span.BACKUP_SUFFIX)) {
      spans.add(Span.of(backup));
    }
    return spans;
  }

  public void requireStartBy(Moment moment) throws IOException {
    Head start = spans.getFirst().start();
    if (!moment.includes(start)) {
      throw new IOException(
          "the archive starts at %s, after %s".formatted(describe(start), moment));
    }
  }

  /** The last span that starts by a moment, and those after it. */
  public List<Span> spansFrom(Moment moment) throws IOException {
    requireStartBy(moment);
    int started = (int) spans.stream().filter(span -> moment.includes(span.start())).count();
    return spans.subList(started - 1, spans.size());
  }

  /**
   * The graph as it was at a moment, or else at the newest revision.
   *
   * @throws IOException also if the archive can't prove what it was
   */
  public Graph stateAt(@Nullable Moment moment) throws IOException {
    if (moment == null) {
      return spans.getLast().newestState();
    }
    List<Span> rest = spansFrom(moment);
    return rest.getFirst().stateAt(revisionAt(moment, rest));
  }

  /** Only a later revision proves which one was the last at a time. */
  private static long revisionAt(Moment moment, List<Span> rest) throws IOException {
    try (BlockStream blocks = rest.getFirst().blocks()) {
      while (moment.isTime() || blocks.head().revision() < moment.value()) {
        Block block = blocks.next();
        if (block == null) {
          String end = describe(blocks.head());
          throw new IOException(
              rest.size() == 1
                  ? describeEnd(blocks.head(), moment)
                  : "%s is in a gap of the archive, between %s and %s"
                      .formatted(moment, end, describe(rest.get(1).start())));
        } else if (moment.isTime() && !moment.includes(block.head())) {
          return block.firstRevision() - 1;
        }
      }
      return moment.value();
    }
  }

  public static String describeEnd(Head end, Moment asked) {
    return "the archive ends at %s, and can't tell what came by %s".formatted(describe(end), asked);
  }

  /** Says what is missing between the end of one span and the start of the next. */
  public static String describeGap(Head end, Head start) {
    return "GAP: the archive lacks the commits after %s, up to %s"
        .formatted(describe(end), describe(start));
  }
}
