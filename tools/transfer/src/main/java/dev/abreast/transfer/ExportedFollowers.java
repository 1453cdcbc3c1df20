package dev.abreast.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.client.Client;
import dev.abreast.model.Commit;
import dev.abreast.model.Job;
import dev.abreast.model.JobStep;
import dev.abreast.protocol.JobJson;
import dev.abreast.protocol.ValueJson;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The jobs of PostgreSQL followers that an import puts. Such a job vouches that its labels hold an
 * exact copy. An import merges, so that is true only if nothing else has filled them.
 */
final class ExportedFollowers {
  static final String JOB_PREFIX = "follow-";

  private static final String STOP =
      "an export was imported into a graph that had other vertices under this follower's labels. Run again with --recopy to copy the database anew";

  private final List<Job> jobs = new ArrayList<>();

  static Stream<Job> putBy(Commit commit) {
    return commit.jobSteps().stream()
        .flatMap(step -> step instanceof JobStep.Put(Job job) ? Stream.of(job) : Stream.empty())
        .filter(job -> job.name().startsWith(JOB_PREFIX));
  }

  synchronized void add(Commit line) {
    putBy(line).forEach(jobs::add);
  }

  /** Whether the input has a follower twice, or CSV files with {@code otherLabels} fill its own. */
  synchronized boolean areMerged(Collection<String> otherLabels) {
    return jobs.stream().map(Job::name).distinct().count() < jobs.size()
        || jobs.stream().anyMatch(job -> !Collections.disjoint(labelsOf(job), otherLabels));
  }

  /**
   * Before anything is loaded: the names of the jobs that will hold true.
   *
   * @param otherLabels those that the import's other files fill
   */
  synchronized List<String> findExact(Client client, Collection<String> otherLabels) {
    return jobs.stream()
        .filter(_ -> !areMerged(otherLabels))
        .filter(job -> labelsOf(job).stream().noneMatch(label -> hasVertices(client, label)))
        .map(Job::name)
        .toList();
  }

  private static boolean hasVertices(Client client, String label) {
    String query = "MATCH (v:%s) RETURN 1 LIMIT 1".formatted(Loader.quoted(label));
    return Loader.firstValue(client, query, Map.of()) != null;
  }

  private static List<String> labelsOf(Job job) {
    return JobJson.valuesOf(job).get("mapping") instanceof String json
            && ValueJson.decode(json.getBytes(UTF_8)) instanceof Map<?, ?> mapping
            && mapping.get("tables") instanceof Map<?, ?> tables
        ? tables.values().stream()
            .flatMap(table ->
                table instanceof Map<?, ?> entry && entry.get("label") instanceof String label
                    ? Stream.of(label)
                    : Stream.empty())
            .toList()
        : List.of();
  }

  /** The batch with a stop for each follower that it puts, unless that is among {@code exact}. */
  static Batch stopping(Batch batch, List<?> exact) {
    Commit line = batch.commit();
    List<JobStep> steps = new ArrayList<>(line.jobSteps());
    putBy(line)
        .filter(job -> !exact.contains(job.name()) && !labelsOf(job).isEmpty())
        .forEach(job ->
            steps.add(
                new JobStep.Edit(job.name(), null, null, JobJson.stateOf(Map.of("stop", STOP)))));
    Commit stopped =
        new Commit(
            line.guards(),
            line.changes(),
            line.retryKey(),
            line.deadlineMillis(),
            line.stage(),
            steps,
            line.user());
    return new Batch(stopped, batch.lines(), batch.origin());
  }
}
