package dev.abreast.graph;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toSet;

import dev.abreast.graph.memory.Bytes;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Job;
import dev.abreast.model.JobStep;
import dev.abreast.model.Limits;
import dev.abreast.model.Member;
import dev.abreast.model.Rows;
import dev.abreast.protocol.JobJson;
import dev.abreast.protocol.JobListing;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's {@link Job}s after one revision. It is immutable, and a function of the log alone. It
 * holds up to {@link Limits#JOBS} records of {@link Limits#JOB_BYTES} together, and the last {@link
 * #MOST_ENDS} ends, of about 200 bytes each.
 */
public final class Jobs {
  static final int MOST_ENDS = 1000;

  /** Each edit copies the entries of its job's state. */
  private static final int MOST_ENTRIES = 100;

  /** What a record, a label or an entry of the state counts besides its characters. */
  private static final int OVERHEAD_BYTES = 64;

  public static final Jobs NONE = new Jobs(new TreeMap<>(), List.of(), 0);

  private record End(String name, long revision, long timeMillis) {}

  private final SortedMap<String, Job> open;

  /** Oldest first, and one for each name. */
  private final List<End> ends;

  /** The revision of the newest end that has been forgotten. */
  private final long forgottenRevision;

  private final boolean closesGraph;
  private final Set<String> reservedLabels = new HashSet<>();

  private Jobs(SortedMap<String, Job> open, List<End> ends, long forgottenRevision) {
    this.open = open;
    this.ends = ends;
    this.forgottenRevision = forgottenRevision;
    closesGraph = open.values().stream().anyMatch(Job::closesGraph);
    open.values().forEach(job -> reservedLabels.addAll(job.reservedLabels()));
  }

  /** By name. */
  public Collection<Job> all() {
    return Collections.unmodifiableCollection(open.values());
  }

  public boolean isEmpty() {
    return open.isEmpty();
  }

  public boolean closesGraph() {
    return closesGraph;
  }

  public Set<String> reservedLabels() {
    return Collections.unmodifiableSet(reservedLabels);
  }

  /** The answer to one of the reads of {@link JobListing}. */
  public Rows list(Member asked) {
    if (asked.equals(JobListing.OPEN)) {
      return JobListing.rowsOf(open.values());
    }
    List<List<@Nullable Object>> rows = new ArrayList<>();
    ends.forEach(end -> rows.add(List.of(end.name, end.revision, end.timeMillis)));
    return new Rows(List.of("name", "revision", "time"), rows);
  }

  /** Whether a step checks a token that its job doesn't have. */
  public boolean hasOtherToken(JobStep step) {
    return step instanceof JobStep.Check check
        && !tokenOf(open.get(check.name())).equals(check.token());
  }

  /** The labels of the jobs whose tokens these steps check. */
  public Set<String> labelsHeldBy(List<JobStep> steps) {
    Set<String> names =
        steps.stream()
            .filter(step -> step instanceof JobStep.Check && !hasOtherToken(step))
            .map(JobStep::name)
            .collect(toSet());
    return open.values().stream()
        .filter(job -> names.contains(job.name()))
        .flatMap(job -> job.reservedLabels().stream())
        .collect(toSet());
  }

  /**
   * The jobs after the steps of the commit that would make a revision.
   *
   * @throws AbreastException {@code guard_failed} if a check fails, or {@code too_large}
   */
  public Jobs after(List<JobStep> steps, long revision) {
    SortedMap<String, Job> jobs = new TreeMap<>(open);
    SequencedMap<String, End> newEnds = new LinkedHashMap<>();
    for (JobStep step : steps) {
      switch (step) {
        case JobStep.Check check -> require(check, jobs.get(check.name()));
        case JobStep.CheckNotEnded(String name, long since) -> {
          if (lastEndOf(name) > since) {
            throw refusal(name, JobStep.CheckNotEnded.PROBLEM + since);
          }
        }
        case JobStep.Put(Job job) -> jobs.put(job.name(), withinLimit(job));
        case JobStep.Edit edit ->
            jobs.computeIfPresent(edit.name(), (_, job) -> withinLimit(edited(job, edit)));
        case JobStep.End(String name, Long timeMillis) -> {
          jobs.remove(name);
          if (timeMillis != null) {
            newEnds.putLast(name, new End(name, revision, timeMillis));
          }
        }
      }
    }
    if (jobs.size() > Limits.JOBS
        || jobs.values().stream().mapToLong(Jobs::bytesOf).sum() > Limits.JOB_BYTES) {
      throw new AbreastException(
          ErrorCode.TOO_LARGE,
          "a cluster keeps at most %d jobs, of %d MiB together; see 'abreast jobs', and abandon some"
              .formatted(Limits.JOBS, Limits.JOB_BYTES >> 20));
    }
    return newEnds.isEmpty() ? new Jobs(jobs, ends, forgottenRevision) : withEnds(jobs, newEnds);
  }

  private Jobs withEnds(SortedMap<String, Job> jobs, Map<String, End> newEnds) {
    List<End> all =
        Stream.concat(
                ends.stream().filter(end -> !newEnds.containsKey(end.name)),
                newEnds.values().stream())
            .toList();
    int forgotten = Math.max(0, all.size() - MOST_ENDS);
    return new Jobs(
        jobs,
        List.copyOf(all.subList(forgotten, all.size())),
        forgotten == 0 ? forgottenRevision : all.get(forgotten - 1).revision);
  }

  /** The jobs after a commit with these steps has deleted the graph's last vertex. */
  public Jobs afterEmptying(List<JobStep> steps) {
    Set<String> own = steps.stream().map(JobStep::name).collect(toSet());
    SortedMap<String, Job> jobs = new TreeMap<>(open);
    jobs.replaceAll((name, job) ->
        own.contains(name)
            ? job
            : new Job(
                name,
                job.token(),
                job.position(),
                job.reservedLabels(),
                job.closesGraph(),
                job.state(),
                true));
    return new Jobs(jobs, ends, forgottenRevision);
  }

  private static String tokenOf(@Nullable Job job) {
    return job == null ? Job.NO_TOKEN : job.token();
  }

  private static void require(JobStep.Check check, @Nullable Job job) {
    if (!tokenOf(job).equals(check.token())) {
      throw refusal(check.name(), job == null ? "has ended" : "is held by another run");
    }
    if (job != null && check.position() != null && check.position() != job.position()) {
      throw refusal(check.name(), "is at position " + job.position() + ", not " + check.position());
    }
  }

  private static AbreastException refusal(String name, String problem) {
    return new AbreastException(ErrorCode.GUARD_FAILED, JobStep.REFUSAL + name + " " + problem);
  }

  /** The revision of a job's last end, or a later one if that may have been forgotten. */
  private long lastEndOf(String name) {
    return ends.stream()
        .filter(end -> end.name.equals(name))
        .mapToLong(End::revision)
        .findAny()
        .orElse(forgottenRevision);
  }

  private static Job edited(Job job, JobStep.Edit edit) {
    Map<String, String> state = edit.state().isEmpty() ? job.state() : new TreeMap<>(job.state());
    edit.state().forEach((key, text) -> state.compute(key, (_, _) -> text));
    return new Job(
        job.name(),
        requireNonNullElse(edit.token(), job.token()),
        requireNonNullElse(edit.position(), job.position()),
        job.reservedLabels(),
        job.closesGraph(),
        state,
        job.wasEmptied() && edit.position() == null);
  }

  private static Job withinLimit(Job job) {
    if (job.state().size() > MOST_ENTRIES) {
      throw new AbreastException(
          ErrorCode.TOO_LARGE, "a job's state has at most " + MOST_ENTRIES + " entries");
    }
    return job;
  }

  private static long bytesOf(Job job) {
    long bytes = OVERHEAD_BYTES + (long) job.name().length() + job.token().length();
    for (String label : job.reservedLabels()) {
      bytes += OVERHEAD_BYTES + label.length();
    }
    for (var entry : job.state().entrySet()) {
      bytes += OVERHEAD_BYTES + entry.getKey().length() + entry.getValue().length();
    }
    return bytes;
  }

  /** As a checkpoint holds it: the steps that put the open jobs, and then the ends. */
  public byte[] encode() {
    Bytes out =
        new Bytes().writeSized(JobJson.encode(all().stream().map(JobStep.Put::new).toList()));
    out.writeLong(forgottenRevision);
    ends.forEach(end ->
        out.writeSized(end.name.getBytes(UTF_8)).writeLong(end.revision).writeLong(end.timeMillis));
    return out.toArray();
  }

  /** Reads what {@link #encode} gave, or nothing. */
  public static Jobs decode(byte[] saved) {
    if (saved.length == 0) {
      return NONE;
    }
    Bytes in = new Bytes(0).wrap(saved);
    int from = in.skipSized();
    Jobs put = NONE.after(JobJson.decode(saved, from, in.at), 0);
    long forgottenRevision = in.readLong();
    List<End> ends = new ArrayList<>();
    while (in.hasMore()) {
      ends.add(new End(in.readString(), in.readLong(), in.readLong()));
    }
    return new Jobs(put.open, ends, forgottenRevision);
  }
}
