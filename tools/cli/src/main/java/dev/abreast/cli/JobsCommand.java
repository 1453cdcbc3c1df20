package dev.abreast.cli;

import dev.abreast.client.Client;
import dev.abreast.model.Commit;
import dev.abreast.model.Job;
import dev.abreast.model.JobStep;
import dev.abreast.transfer.JobRecords;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "jobs",
    description =
        "Lists the unfinished imports, restores, updates and followers, or gives some of them up.",
    footer = {"  abreast jobs", "  abreast jobs --abandon follow-abreast"})
final class JobsCommand implements Callable<Integer> {
  @Option(
      names = "--abandon",
      split = ",",
      paramLabel = "NAME",
      description = "End these jobs, free their labels, and leave their data as they are.")
  private List<String> abandoned = List.of();

  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException {
    try (Client client = connection.client()) {
      List<Job> jobs = JobRecords.readAll(client);
      if (abandoned.isEmpty()) {
        System.out.print(describe(jobs));
      } else {
        abandon(client, jobs);
      }
    }
    return Exit.OK;
  }

  private void abandon(Client client, List<Job> jobs) {
    for (String name : abandoned) {
      if (jobs.stream().noneMatch(job -> job.name().equals(name))) {
        throw new IllegalArgumentException(
            "there is no job named %s, so nothing was abandoned; see 'abreast jobs'"
                .formatted(Table.plain(name)));
      }
    }
    client
        .commit(Commit.of().withJobSteps(abandoned.stream().map(JobStep.End::new).toList()))
        .join();
    System.out.println("Abandoned " + String.join(", ", abandoned));
  }

  private static String describe(List<Job> jobs) {
    Table table =
        new Table(List.of("job", "position", "closes the graph", "reserved labels", "input"));
    for (Job job : jobs) {
      table.add(
          job.name(),
          job.position(),
          job.closesGraph() ? "yes" : "no",
          String.join(", ", job.reservedLabels()),
          job.state().getOrDefault("input", ""));
    }
    return table.toString();
  }
}
