package dev.abreast.protocol;

import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Job;
import dev.abreast.model.Member;
import dev.abreast.model.Rows;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The two reads that list a cluster's {@link Job}s. Each must be the only member of a query. Jobs
 * have no history, so neither can be watched or read at a past revision.
 */
public final class JobListing {
  public static final Member OPEN = new Member("SHOW JOBS");

  /** Those whose end the cluster remembers, with its revision and the time that it was given. */
  public static final Member ENDED = new Member("SHOW ENDED JOBS");

  private static final Pattern TEXT =
      Pattern.compile("\\s*SHOW\\s+(ENDED\\s+)?JOBS\\s*(?:;\\s*)?", Pattern.CASE_INSENSITIVE);

  private static final List<String> COLUMNS =
      List.of("name", "token", "position", "labels", "closes_graph", "state", "emptied");

  private JobListing() {}

  /** {@link #OPEN} or {@link #ENDED} if a member spells one of them, and else null. */
  public static @Nullable Member askedBy(Member member) {
    Matcher text = TEXT.matcher(member.query());
    if (!text.matches()) {
      return null;
    }
    return text.group(1) == null ? OPEN : ENDED;
  }

  /** The answer to {@link #OPEN}. */
  public static Rows rowsOf(Collection<Job> jobs) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (Job job : jobs) {
      rows.add(
          List.of(
              job.name(),
              job.token(),
              job.position(),
              job.reservedLabels(),
              job.closesGraph(),
              job.state(),
              job.wasEmptied()));
    }
    return new Rows(COLUMNS, rows);
  }

  /** Reads that answer. */
  public static List<Job> jobsIn(List<List<@Nullable Object>> rows) {
    return rows.stream().map(JobListing::jobIn).toList();
  }

  private static Job jobIn(List<@Nullable Object> row) {
    if (row.get(0) instanceof String name
        && row.get(1) instanceof String token
        && row.get(2) instanceof Long position
        && row.get(3) instanceof List<?> labels
        && row.get(4) instanceof Boolean closesGraph
        && row.get(5) instanceof Map<?, ?> entries
        && row.get(6) instanceof Boolean wasEmptied) {
      Map<String, String> state = new TreeMap<>();
      entries.forEach((key, text) -> state.put(String.valueOf(key), String.valueOf(text)));
      return new Job(
          name,
          token,
          position,
          labels.stream().map(String::valueOf).toList(),
          closesGraph,
          state,
          wasEmptied);
    }
    throw new IllegalArgumentException("the node's list of jobs has a row of another form");
  }

  /** Whether a listing was refused by a node that doesn't know the statement. */
  public static boolean isUnknown(RuntimeException thrown) {
    return AbreastException.find(thrown)
        .filter(failure ->
            failure.code() == ErrorCode.BAD_QUERY || failure.code() == ErrorCode.UNSUPPORTED)
        .isPresent();
  }

  /** Explains such a refusal, and returns any other failure as it is. */
  public static RuntimeException explain(RuntimeException thrown) {
    return isUnknown(thrown)
        ? new AbreastException(
            ErrorCode.UNAVAILABLE,
            "this node's release is older than 0.10.0, and keeps no jobs; finish the upgrade")
        : thrown;
  }
}
