package dev.abreast.transfer;

import dev.abreast.client.Client;
import dev.abreast.model.JobStep;
import dev.abreast.model.Member;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The cluster as a command found it. An earlier run of the same import may end, and leave no job,
 * while the command is still checking its files.
 *
 * @param records they are of {@code revision} or a later one
 */
public record FirstLook(long revision, List<LoadRecord> records) {
  public static FirstLook at(Client client) {
    long revision = revisionOf(client);
    return new FirstLook(
        revision,
        Stream.concat(LegacyImports.read(client).stream(), LoadRecord.readAll(client).stream())
            .toList());
  }

  static long revisionOf(Client client) {
    return client.query(Map.of("q", new Member("RETURN 1"))).join().revision();
  }

  /** The step by which the runs that have begun so far learn of the end of this job. */
  static JobStep markEnd(String name) {
    return new JobStep.End(name, System.currentTimeMillis());
  }

  /**
   * The step that fails if the job has ended since this look. It throws if the job ended earlier,
   * but after this process began.
   */
  JobStep requireNoEnd(Client client, String name) {
    if (JobRecords.hasEndedSince(
        client, name, ManagementFactory.getRuntimeMXBean().getStartTime())) {
      throw LoadRun.overtaken();
    }
    return new JobStep.CheckNotEnded(name, revision);
  }
}
