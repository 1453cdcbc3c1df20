package dev.abreast.cli;

import dev.abreast.replication.storage.DataFolder;
import dev.abreast.replication.voter.StoppedLog;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "set-aside",
    description = {
      "Has a stopped voter agree to drop a log entry that halts every voter, with all that follow it.",
      "Run it on every voter, and start them. The entry goes only if all have agreed. One that may have applied it refuses, so no acknowledged commit is lost."
    },
    footer = {
      "  abreast set-aside --data /var/lib/abreast",
      "  abreast set-aside --data /var/lib/abreast --entry 5120"
    })
final class SetAsideCommand implements Callable<Integer> {
  private static final int WRITERS_SHOWN = 20;

  @Option(
      names = "--data",
      required = true,
      paramLabel = "DIR",
      description = "The stopped voter's data folder.")
  private Path data;

  @Option(
      names = "--entry",
      paramLabel = "N",
      description =
          "The entry to set aside. Without this, it only shows the first one not applied.")
  private @Nullable Long entry;

  /**
   * Lets a voter with no proof agree; there is no figure for that. It is off since that voter may
   * have acknowledged the entry. Turn it on when its disk is lost, and the cluster can't start
   * otherwise. See journal/bugs/set-aside-drops-acknowledged-commit.md.
   */
  @Option(
      names = "--accept-loss",
      description =
          "Agree even if this voter can't prove that it never applied the entry, as when its disk"
              + " was lost. Acknowledged commits may then be lost.")
  private boolean acceptLoss;

  @Override
  public Integer call() throws IOException {
    if (!Files.isDirectory(data)) {
      throw new NoSuchFileException(data.toString());
    }
    try (DataFolder folder = DataFolder.open(ClusterFiles.requireNodeFolder(data));
        Closeable _ = folder::returnToOwner;
        StoppedLog log = new StoppedLog(folder)) {
      System.out.println(entry == null ? describe(log.firstUnapplied()) : setAside(log, entry));
      return Exit.OK;
    }
  }

  private static String describe(StoppedLog.@Nullable Summary first) {
    if (first == null) {
      return "This voter has applied, or may have applied, all the commits in its log.";
    }
    String writers = String.join(", ", first.writers().stream().limit(WRITERS_SHOWN).toList());
    return "The first entry that this voter has not applied is %d.%ncommits: %d; writers: %s%s"
        .formatted(
            first.index(),
            first.commits(),
            writers.isEmpty() ? "(unnamed)" : Table.plain(writers),
            first.writers().size() > WRITERS_SHOWN ? " and more" : "");
  }

  private String setAside(StoppedLog log, long index) throws IOException {
    Path copy = log.setAside(index, acceptLoss);
    return "This voter agrees to end its log before entry %d, which %s."
            .formatted(index, copy == null ? "it does not hold" : "is saved as " + copy)
        + "\nDo the same on every other voter, and then start them all. Unless all have agreed, the entry stays.";
  }
}
