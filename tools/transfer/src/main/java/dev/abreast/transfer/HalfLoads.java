package dev.abreast.transfer;

import dev.abreast.client.Client;
import dev.abreast.model.HalfLoaded;
import dev.abreast.model.Job;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The unfinished loads of backups and exports, which keep the graph {@link HalfLoaded}. */
record HalfLoads(List<Job> jobs, List<LoadRecord> ofEarlierReleases) {
  static HalfLoads read(Client client) {
    return new HalfLoads(
        JobRecords.readAny(client).stream()
            .filter(
                job -> job.closesGraph() && !job.name().startsWith(ExportedFollowers.JOB_PREFIX))
            .toList(),
        LegacyImports.read(client).stream().filter(each -> each.job().closesGraph()).toList());
  }

  /** For work that must apply once. Its record may be loaded without its data, or the reverse. */
  static void requireNone(Client client) {
    HalfLoads loads = read(client);
    if (!loads.isEmpty()) {
      throw new IllegalArgumentException(
          "a backup or an export is only partly loaded. " + loads.advice());
    }
  }

  /** After a load, tells the user if another one keeps the graph closed. */
  HalfLoads report(Consumer<String> report) {
    if (!isEmpty()) {
      report.accept(
          "Consoles and followers still wait, since another backup or export is only partly loaded. "
              + advice());
    }
    return this;
  }

  /**
   * Throws if there are any, and none is at work. Other input can't take the place of a load that
   * has stopped, which may have left a vertex without the edge that hides it.
   */
  void requireNoneAbandoned(Client client) throws IOException, InterruptedException {
    if (!isEmpty() && Standstill.of(() -> read(client), this)) {
      throw new IOException(
          "these files are loaded, but the graph stays closed, since the other load has stopped");
    }
  }

  private boolean isEmpty() {
    return jobs.isEmpty() && ofEarlierReleases.isEmpty();
  }

  private String advice() {
    List<String> commands = new ArrayList<>();
    if (!jobs.isEmpty()) {
      commands.add(Job.commandToAbandon(jobs.stream().map(Job::name).toList()));
    }
    if (!ofEarlierReleases.isEmpty()) {
      commands.add(
          "abreast commit '{\"do\":[{\"delete\":[\"%s\",\"%s\"]}]}'"
              .formatted(HalfLoaded.MARK.label(), HalfLoaded.MARK.id()));
    }
    return "Finish that load if you still have its file. Or else check what it has left, which may lack edges, and open the graph as it is with:%n  %s"
        .formatted(String.join(" && ", commands));
  }
}
