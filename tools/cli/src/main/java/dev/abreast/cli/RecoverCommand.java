package dev.abreast.cli;

import dev.abreast.replication.storage.DataFolder;
import dev.abreast.replication.voter.Choice;
import dev.abreast.replication.voter.History;
import dev.abreast.replication.voter.NewCluster;
import dev.abreast.replication.voter.Recovery;
import dev.abreast.replication.voter.Survey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "recover",
    description = {
      "After a majority of the voters is lost for good, compares the stopped nodes' folders, and makes the one that holds every acknowledged commit the start of a new cluster.",
      "If their histories fork or can't be compared, it shows that and changes nothing."
    },
    footer = {
      "  abreast recover --data voter-2 --data replica-1",
      "  abreast recover --data /var/lib/abreast --summary > b.json",
      "  abreast recover --data /var/lib/abreast --with b.json --with c.json"
    })
final class RecoverCommand implements Callable<Integer> {
  @Option(
      names = "--data",
      required = true,
      arity = "1..*",
      paramLabel = "DIR",
      description = "A stopped node's data folder. Give all that are left on this machine.")
  private List<Path> data;

  @Option(
      names = "--summary",
      description = "Only print what the folders hold, for --with on another machine.")
  private boolean printsSummary;

  @Option(
      names = "--with",
      arity = "1..*",
      paramLabel = "FILE",
      description = "The summary of another machine's folders. Give one for each that has any.")
  private List<Path> summaries = new ArrayList<>();

  @Option(
      names = "--choose",
      paramLabel = "DIR",
      description =
          "After a refusal, go on from this folder, and give up the commits that only the others have.")
  private @Nullable Path picked;

  /**
   * Recovers a folder that this release replays otherwise than it ran; there is no figure for that.
   * It is off since acknowledged commits may change. Turn it on only if the release that wrote the
   * folder can't be run. See journal/switches.md.
   */
  @Option(
      names = "--accept-replay",
      description =
          "Go on even if this release decides the logged commits otherwise than the voter did. Acknowledged commits may then be lost or altered.")
  private boolean acceptsReplay;

  /**
   * Avoids an entry that would kill the recovery; there is no figure for that. It is off since
   * another voter may have acknowledged the entry. Turn it on once a recovery has died of it. See
   * journal/bugs/recover-dies-after-a-set-aside-entry.md.
   */
  @Option(
      names = "--without-set-aside",
      description =
          "Stop before a log entry that this voter has set aside, without trying it. If another voter acknowledged it, those commits are lost.")
  private boolean withoutSetAside;

  @Override
  public Integer call() throws IOException {
    if (printsSummary && (picked != null || !summaries.isEmpty())) {
      throw new IllegalArgumentException("--summary goes with neither --with nor --choose");
    }
    for (Path folder : data) {
      if (!Files.isDirectory(ClusterFiles.requireNodeFolder(folder))) {
        throw new NoSuchFileException(folder.toString());
      }
    }
    List<Survey> others = new ArrayList<>();
    for (Path file : summaries) {
      others.add(SummaryFile.read(file));
    }
    try (Recovery recovery = new Recovery(acceptsReplay, withoutSetAside)) {
      Survey survey = recovery.survey(data);
      if (printsSummary) {
        System.out.println(SummaryFile.format(survey));
        return Exit.OK;
      }
      for (Survey other : others) {
        survey = survey.plus(other);
      }
      Choice choice = recovery.choose(survey, picked);
      report(recovery.found(choice), recovery.homeOf(choice), choice, survey);
      return Exit.OK;
    } catch (Choice.RefusedException refusal) {
      warn(String.valueOf(refusal.getMessage()));
      return Exit.REFUSED;
    }
  }

  private void report(NewCluster cluster, DataFolder home, Choice choice, Survey survey)
      throws IOException {
    System.out.printf(
        "%s now starts a new cluster, at revision %d.%n"
            + "Start a voter on it, even if it was a replica's (for 'abreast cluster', rename it to"
            + " voter-1), and every other node on an empty folder.%n",
        home.path(), cluster.revision());
    if (survey.histories().size() == 1 || data.size() + summaries.size() == 1) {
      warn(
          "no other node's folder with commits was given, so nothing shows that this one has them"
              + " all. If another is left, run this command again with it before you start any"
              + " node.");
    }
    if (survey.histories().size() > 1) {
      for (History history : survey.histories()) {
        String verdict = history.equals(choice.history()) ? "Chose " : "Compared ";
        System.out.println(verdict + Table.plain(history.toString()) + ".");
      }
    }
    survey.empty().forEach(reason -> warn("passed over: " + reason));
    choice.doubts().forEach(doubt -> warn("given up, so keep the other folder: " + doubt));
    for (String tail : choice.overruled()) {
      warn(
          tail
              + ", so they are dropped. Keep that folder if a majority of the voters was ever put"
              + " back to old disks, since only then can they have been acknowledged.");
    }
    for (History history : survey.histories()) {
      history.leftOut().forEach(part -> warn("left out of " + history.name() + ": " + part));
    }
    if (cluster.endsAsReplica()) {
      warn(
          ("this is a replica's data. If the replica was killed or lost power, or its disk refused"
                  + " writes, it may have served commits after revision %d that left no trace in"
                  + " its files. It has no outcomes either, so a commit that is sent again gets outcome_forgotten, or applies again if it is from before the upgrade to release 0.9.1.")
              .formatted(cluster.revision()));
    }
    if (cluster.setAside() != 0) {
      warn(
          ("log entry %d was set aside, but it applies here, so it is kept. If the new cluster"
                  + " halts, recover from the old files with --without-set-aside.")
              .formatted(cluster.setAside()));
    }
    if (withoutSetAside && cluster.leftOut().isEmpty()) {
      warn("this folder's log has no set-aside entry to leave out.");
    }
    for (Path kept : home.kept().list()) {
      warn(kept + " has earlier files of this node.");
    }
    UpgradeOption.adviseOn(home.path());
  }

  /** The text may quote a summary. */
  private static void warn(String text) {
    System.err.println("abreast: " + Table.plainLines(text));
  }
}
