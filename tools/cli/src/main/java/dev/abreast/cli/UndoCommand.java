package dev.abreast.cli;

import dev.abreast.client.Client;
import dev.abreast.graph.Graph;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Author;
import dev.abreast.model.Commit;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.JobStep;
import dev.abreast.replication.archive.Archive;
import dev.abreast.replication.archive.Moment;
import dev.abreast.transfer.Diff;
import dev.abreast.transfer.DiffSummary;
import dev.abreast.transfer.Undo;
import dev.abreast.transfer.UpdateRun;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "undo",
    description = {
      "Takes bad commits back, keeps later ones, and names the rows where they conflict.",
      "It reads an archive, and holds a copy of the graph in this machine's memory meanwhile."
    },
    footer = {
      "  abreast undo past --after 1041 --until 1042 --dry-run",
      "  abreast undo past --after 2027-01-05T14:00Z --until 2027-01-05T14:10Z --by billing"
    })
final class UndoCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DIR", description = "What 'abreast archive' wrote.")
  private Path folder;

  @Option(
      names = "--after",
      required = true,
      paramLabel = "WHEN",
      description = "The bad commits came after this revision or time.")
  private Moment after;

  @Option(
      names = "--until",
      paramLabel = "WHEN",
      description = "They end with this revision or time. Only --update can do without it.")
  private Moment until = ArchiveReplay.NO_END;

  @Option(
      names = "--update",
      paramLabel = "NAME",
      description = "Only those of the 'abreast update' that printed this name.")
  private @Nullable String update;

  @Option(
      names = "--by",
      paramLabel = "SUBJECT",
      description = "Only those by this token's subject, or made for this user.")
  private @Nullable String by;

  @Option(names = "--dry-run", description = "Say what would change, and change nothing.")
  private boolean isDryRun;

  @Mixin private ConnectionOptions connection;

  private long conflicts;

  @Override
  public Integer call() throws IOException {
    if (update == null && until.equals(ArchiveReplay.NO_END)) {
      throw new IllegalArgumentException("give --until, or the name of an update with --update");
    }
    Archive archive = Archive.open(folder);
    UpdateRun run =
        update != null && until.equals(ArchiveReplay.NO_END) ? new UpdateRun(update) : null;
    List<Diff> diffs = find(archive, run);
    // The archive has grown meanwhile.
    try (Graph copy = Archive.open(folder).stateAt(null)) {
      if (isDryRun) {
        return undo(diffs, copy, null);
      }
      try (Client client = connection.client(archive.cluster())) {
        Commit abandonment = run == null ? null : run.abandonment();
        if (abandonment != null) {
          abandon(abandonment, client);
        }
        return undo(
            diffs,
            copy,
            commit -> {
              var _ = client.commit(commit).join();
            });
      }
    }
  }

  /** An update that kept its bookmark would later go on after the rows that were undone. */
  private static void abandon(Commit abandonment, Client client) throws IOException {
    try {
      var _ = client.commit(abandonment).join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof AbreastException refusal
          && refusal.code() == ErrorCode.GUARD_FAILED) {
        throw new IOException(
            "the update has gone further than the archive. Stop it if it still runs, let the archive catch up, and try again. Nothing was changed");
      }
      throw e;
    }
    System.err.println("The update had not finished. If you run it again, it starts afresh");
  }

  private List<Diff> find(Archive archive, @Nullable UpdateRun run) throws IOException {
    List<Diff> diffs = new ArrayList<>();
    List<String> missing = new ArrayList<>();
    String range =
        new ArchiveReplay(archive, after, until)
            .run(
                (graph, revision, _, steps) -> {
                  if ((run == null || run.takes(graph, revision, steps))
                      && isChosen(graph, revision, steps)) {
                    diffs.add(new Diff(graph, revision));
                  }
                },
                missing::add);
    if (!missing.isEmpty()) {
      throw new IOException(String.join("; ", missing) + ". Nothing was changed");
    }
    diffs.removeIf(Diff::isEmpty);
    if (diffs.isEmpty()) {
      throw new AbreastException(
          ErrorCode.BAD_REQUEST, "no such commit changed a vertex or an edge " + range);
    }
    System.err.printf("Commits to undo %s: %,d%n", range, diffs.size());
    return diffs;
  }

  private boolean isChosen(Graph graph, long revision, List<JobStep> steps) {
    Author author = graph.authorOf(revision);
    return (by == null || by.equals(author.subject()) || by.equals(author.user()))
        && (update == null || Diff.isOfUpdate(graph, revision, steps, update));
  }

  private int undo(List<Diff> diffs, Graph copy, @Nullable Consumer<Commit> cluster)
      throws IOException {
    Undo undo =
        new Undo(
            copy,
            cluster,
            line -> {
              conflicts++;
              System.out.println("CONFLICT  " + Table.plain(line));
            });
    System.out.print(describe(undo.run(diffs, System.err::println), isDryRun));
    if (conflicts > 0) {
      System.out.printf("Conflicts, whose rows stay as they are: %,d%n", conflicts);
    }
    Exit.requireWritten();
    return conflicts == 0 ? Exit.OK : Exit.FAILED;
  }

  static String describe(DiffSummary summary, boolean isDryRun) {
    List<String> lines = summary.lines();
    return (isDryRun ? "It would change" : "It changed")
        + (lines.isEmpty() ? " nothing.\n" : ":\n")
        + lines.stream().map(line -> Table.plain(line) + "\n").collect(Collectors.joining());
  }
}
