package dev.abreast.cli;

import dev.abreast.graph.Block;
import dev.abreast.graph.Graph;
import dev.abreast.graph.apply.BlockJobSteps;
import dev.abreast.model.JobStep;
import dev.abreast.replication.archive.Archive;
import dev.abreast.replication.archive.BlockStream;
import dev.abreast.replication.archive.Moment;
import dev.abreast.replication.archive.Span;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Replays the revisions of an archive that lie after one moment, up to and with another. */
record ArchiveReplay(Archive archive, @Nullable Moment after, Moment until) {
  static final Moment NO_END = new Moment(false, Long.MAX_VALUE);

  interface Visitor {
    /** The graph has this revision, and the one before. */
    void visit(Graph graph, long revision, long timeMillis, List<JobStep> steps) throws IOException;
  }

  /** Returns the range in words. {@code missing} hears of each stretch that the archive lacks. */
  String run(Visitor visitor, Consumer<String> missing) throws IOException {
    try (Graph last = toEnd(visitor, missing)) {
      return "after %s, up to %s"
          .formatted(
              after == null ? Moment.describe(archive.spans().getFirst().start()) : after,
              until.includes(last.head()) ? Moment.describe(last.head()) : until);
    }
  }

  /** The same, but it returns the graph as far as it came, for the caller to close. */
  Graph toEnd(Visitor visitor, Consumer<String> missing) throws IOException {
    archive.requireStartBy(until);
    List<Span> spans = after == null ? archive.spans() : archive.spansFrom(after);
    Graph graph = replay(spans.getFirst(), visitor);
    for (Span span : spans.subList(1, spans.size())) {
      if (!until.isSettledBy(graph.head())) {
        if (!span.start().equals(graph.head())) {
          missing.accept(Archive.describeGap(graph.head(), span.start()));
        }
        graph.close();
        graph = replay(span, visitor);
      }
    }
    Moment latest = until.equals(NO_END) ? after : until;
    if (latest != null && !latest.isSettledBy(graph.head())) {
      missing.accept(Archive.describeEnd(graph.head(), latest));
    }
    return graph;
  }

  private Graph replay(Span span, Visitor visitor) throws IOException {
    try (BlockStream blocks = span.blocks()) {
      Graph graph = span.load();
      for (Block block; until.includes(graph.head()) && (block = blocks.next()) != null; ) {
        graph.replay(block);
        List<List<JobStep>> steps = BlockJobSteps.of(block);
        long time = block.timeMillis();
        for (long revision = block.firstRevision(); revision <= block.lastRevision(); revision++) {
          if (until.includes(revision, time)
              && (after == null || !after.includes(revision, time))) {
            visitor.visit(
                graph, revision, time, steps.get((int) (revision - block.firstRevision())));
          }
        }
      }
      return graph;
    }
  }
}
