package dev.abreast.cli;

import dev.abreast.client.Client;
import dev.abreast.graph.Graph;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Commit;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Job;
import dev.abreast.model.JobStep;
import dev.abreast.replication.archive.Archive;
import dev.abreast.replication.archive.Moment;
import dev.abreast.transfer.DiffSummary;
import dev.abreast.transfer.Undo;
import dev.abreast.transfer.UndoneJobs;
import java.io.IOException;
import java.nio.file.Path;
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
    if ("".equals(by) || "".equals(update)) {
      throw new IllegalArgumentException("--by and --update need a name that is not empty");
    }
    Archive archive = Archive.open(folder);
    BadCommits bad = new BadCommits(after, until, by, update);
    try (Graph copy = bad.read(archive)) {
      if (isDryRun) {
        return undo(bad, copy, null);
      }
      try (Client client = connection.client(archive.cluster())) {
        bad.readFeed(client, copy.revision());
        return undo(
            bad,
            copy,
            commit -> {
              var _ = client.commit(commit).join();
            });
      }
    }
  }

  private int undo(BadCommits bad, Graph copy, @Nullable Consumer<Commit> cluster)
      throws IOException {
    Undo undo = new Undo(bad.writes, copy, cluster, this::printConflict, System.err::println);
    abandon(bad.jobs, copy, undo);
    System.out.print(describe(undo.run(), isDryRun));
    if (conflicts > 0) {
      System.out.printf("Conflicts, whose rows stay as they are: %,d%n", conflicts);
    }
    List<String> closing = bad.jobs.closingJobs(copy);
    if (!closing.isEmpty() && conflicts == 0 && bad.jobs.coversLoads()) {
      undo.commit(Commit.of().withJobSteps(closing.stream().map(JobStep.End::new).toList()));
    } else if (!closing.isEmpty()) {
      System.err.println(
          "Rows of an unfinished load are left, so the graph stays closed. Open it with: "
              + Job.commandToAbandon(closing));
    }
    Exit.requireWritten();
    return conflicts == 0 ? Exit.OK : Exit.FAILED;
  }

  private void abandon(UndoneJobs jobs, Graph copy, Undo undo) throws IOException {
    String names = String.join(", ", jobs.unfinished());
    if (names.isEmpty()) {
      return;
    }
    if (!jobs.partlyUndoneUpdates().isEmpty()) {
      throw new IllegalArgumentException(
          "these commits are only some of an unfinished update's, whose next run would then skip rows or change some twice. Choose all of them, or first give it up with: %s. Nothing was changed"
              .formatted(Job.commandToAbandon(jobs.partlyUndoneUpdates())));
    }
    try {
      undo.commit(jobs.abandonment(copy));
    } catch (CompletionException e) {
      if (e.getCause() instanceof AbreastException refusal
          && refusal.code() == ErrorCode.GUARD_FAILED) {
        throw new IOException(
            "the job %s has gone further than the archive. Stop it if it still runs, let the archive catch up, and try again. Nothing was changed"
                .formatted(names));
      }
      throw e;
    }
    System.err.printf(
        "The unfinished job %s %s abandoned. If you run its command again, that starts afresh%n",
        names, isDryRun ? "would be" : "is");
  }

  private void printConflict(String line) {
    conflicts++;
    System.out.println("CONFLICT  " + Table.plain(line));
  }

  static String describe(DiffSummary summary, boolean isDryRun) {
    List<String> lines = summary.lines();
    return (isDryRun ? "It would change" : "It changed")
        + (lines.isEmpty() ? " nothing.\n" : ":\n")
        + lines.stream().map(line -> Table.plain(line) + "\n").collect(Collectors.joining());
  }
}
