package dev.abreast.transfer;

import static java.util.Objects.requireNonNull;

import dev.abreast.client.Client;
import dev.abreast.model.Job;
import dev.abreast.model.Member;
import dev.abreast.protocol.JobListing;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads a cluster's {@link Job}s. */
public final class JobRecords {
  private JobRecords() {}

  public static List<Job> readAll(Client client) {
    return JobListing.jobsIn(rows(client, JobListing.OPEN));
  }

  /** The same for a command that needs no job of its own, and so may use a node that keeps none. */
  static List<Job> readAny(Client client) {
    try {
      return JobListing.jobsIn(Loader.rows(client, JobListing.OPEN.query(), Map.of()));
    } catch (RuntimeException e) {
      if (!JobListing.isUnknown(e)) {
        throw e;
      }
      return List.of();
    }
  }

  /** Whether the cluster remembers such an end. A time from a clock that is ahead says nothing. */
  static boolean hasEndedSince(Client client, String name, long millis) {
    return rows(client, JobListing.ENDED).stream()
        .filter(row -> name.equals(row.getFirst()))
        .mapToLong(row -> (Long) requireNonNull(row.getLast()))
        .anyMatch(end -> end > millis && end <= System.currentTimeMillis());
  }

  private static List<List<@Nullable Object>> rows(Client client, Member listing) {
    try {
      return Loader.rows(client, listing.query(), Map.of());
    } catch (RuntimeException e) {
      throw JobListing.explain(e);
    }
  }
}
