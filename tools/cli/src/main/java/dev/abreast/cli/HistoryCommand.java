package dev.abreast.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.graph.Graph;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Author;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.VertexId;
import dev.abreast.protocol.FeedWriter;
import dev.abreast.protocol.Protocol;
import dev.abreast.protocol.RequestJson;
import dev.abreast.protocol.Response;
import dev.abreast.replication.archive.Archive;
import dev.abreast.replication.archive.Moment;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "history",
    description = {
      "Lists who changed a vertex or its edges, and when, from an archive.",
      "It holds a copy of the graph in this machine's memory meanwhile."
    },
    footer = "  abreast history past Truck 17 --after 2027-01-05T14:00Z")
final class HistoryCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "DIR", description = "What 'abreast archive' wrote.")
  private Path folder;

  @Parameters(index = "1", paramLabel = "LABEL", description = "The vertex's first label.")
  private String label;

  @Parameters(
      index = "2",
      paramLabel = "ID",
      description = "Its id. A string of digits needs quotes: '\"17\"'.")
  private String id;

  @Option(
      names = "--after",
      paramLabel = "WHEN",
      description = "Start after this revision or time.")
  private @Nullable Moment after;

  @Option(names = "--until", paramLabel = "WHEN", description = "End with this revision or time.")
  private Moment until = ArchiveReplay.NO_END;

  @Mixin private Format format;

  private boolean isWhole = true;
  private long listed;

  @Override
  public Integer call() throws IOException {
    VertexId vertex = new VertexId(label, parseId());
    String range =
        new ArchiveReplay(Archive.open(folder), after, until)
            .run((graph, revision, time, _) -> list(graph, revision, time, vertex), this::warn);
    System.err.printf(
        "Revisions that changed %s %s: %,d%n", Table.plain(vertex.toString()), range, listed);
    return isWhole ? Exit.OK : Exit.FAILED;
  }

  private Object parseId() {
    if (id.matches("0|-?[1-9][0-9]*") && new BigInteger(id).bitLength() < Long.SIZE) {
      return Long.valueOf(id);
    }
    return id.matches("(?s)\".*\"") ? id.substring(1, id.length() - 1) : id;
  }

  private void list(Graph graph, long revision, long time, VertexId vertex) throws IOException {
    try {
      List<Change> changes = graph.effectsOn(vertex, revision);
      if (!changes.isEmpty()) {
        var found =
            new Response.Revision(
                revision, time, Protocol.NONE, graph.authorOf(revision), changes, "");
        format.print(() -> FeedWriter.encode(found), () -> Table.plain(text(found)) + "\n");
        Exit.requireWritten();
        listed++;
      }
    } catch (AbreastException e) {
      warn("The changes of revision %d can't be listed: %s".formatted(revision, e.getMessage()));
    }
  }

  private static String text(Response.Revision found) {
    Author author = found.author();
    return "%d  %s  %s  %s  %s"
        .formatted(
            found.revision(),
            Instant.ofEpochMilli(found.timeMillis()),
            (author.subject().isEmpty() ? "-" : author.subject())
                + (author.user().isEmpty() ? "" : " for " + author.user()),
            author.write().isEmpty() ? "-" : author.write(),
            new String(RequestJson.encodeCommit(new Commit(List.of(), found.changes())), UTF_8));
  }

  private void warn(String problem) {
    System.err.println(problem);
    isWhole = false;
  }
}
