package dev.abreast.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.client.Client;
import dev.abreast.model.Job;
import dev.abreast.model.JobStep;
import dev.abreast.protocol.JobJson;
import dev.abreast.protocol.ValueJson;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Job} in which an import or a restore keeps its place, until its user has been told
 * that it is done. Its position counts the batches that have applied.
 *
 * <p>A running or interrupted load's is named for its whole input. A refused import's is named for
 * the input before the refused line, so that it is found again after that line has been corrected.
 */
record LoadRecord(Job job) {
  private static final String PREFIX = "load-";

  // The entries of its state. Each has a method below.
  static final String FILES = "files";
  static final String REFUSED_LINE = "line";
  static final String PART = "part";
  static final String PATHS = "paths";
  static final String REACH = "reach";
  static final String FINISHED = "finished";
  static final String OVERTAKEN = "overtaken";
  static final String NOTE = "note";
  static final String EDGE_TAG = "edge_tag";
  static final String KEYLESS = "keyless";
  static final String EXACT_FOLLOWERS = "exact_followers";
  static final String MAY_LACK_ROWS = "may_lack_rows";
  static final String OLD_COUNT = "old_count";
  static final String RECEIPTS = "receipts";

  /** Only for {@code abreast jobs} to show. */
  static final String INPUT = "input";

  /** One that is not in the cluster yet, with a new token. */
  static LoadRecord of(String id, Map<String, ? extends @Nullable Object> state) {
    return new LoadRecord(new Job(nameOf(id), Job.newToken(), 0, List.of(), false, Map.of(), false))
        .with(state);
  }

  /** The id for an input, which stands for its content and for all that decides its batches. */
  static String idOf(String input) {
    String layout = Batch.MAX_CHANGES + "/" + Batch.MAX_CHARS;
    return UUID.nameUUIDFromBytes((layout + input).getBytes(UTF_8)).toString();
  }

  static String nameOf(String id) {
    return PREFIX + id;
  }

  static List<LoadRecord> readAll(Client client) {
    return JobRecords.readAll(client).stream()
        .filter(job -> job.name().startsWith(PREFIX))
        .map(LoadRecord::new)
        .toList();
  }

  static String commandToAbandon(List<LoadRecord> records) {
    return Job.commandToAbandon(records.stream().map(LoadRecord::name).toList());
  }

  String name() {
    return job.name();
  }

  String id() {
    return name().substring(PREFIX.length());
  }

  long batches() {
    return job.position();
  }

  /** The first line that is left of the next batch, if that has begun to apply, and else 0. */
  long part() {
    return value(PART) instanceof Long line ? line : 0;
  }

  /** The names of the files with lines that must not apply twice. */
  List<?> files() {
    return list(FILES);
  }

  /** The first line that is not loaded, or 0 if none was refused. */
  long refusedLine() {
    return value(REFUSED_LINE) instanceof Long line ? line : 0;
  }

  /** Stands for where the input's files are, whatever they hold. */
  String paths() {
    return text(PATHS);
  }

  /** Tells a run on other input whether it may take the place of one that closes the graph. */
  String note() {
    return text(NOTE);
  }

  /** What begins the keys of the edges that it adds, or nothing if it adds none. */
  String edgeTag() {
    return text(EDGE_TAG);
  }

  /**
   * Whether a run with this option may pass over the rows that are loaded. One with no option has
   * met no edge so far, so any may follow it. Releases before 0.12.0 kept only the tag.
   */
  boolean allows(Import.Keyless keyless) {
    if (text(KEYLESS).isEmpty()) {
      return wasRefused() || edgeTag().isEmpty() != (keyless == Import.Keyless.ADD);
    }
    return List.of(Import.Keyless.REFUSE.name(), keyless.name()).contains(text(KEYLESS));
  }

  /** As {@link ExportedFollowers#findExact} gave them. */
  List<?> exactFollowers() {
    return list(EXACT_FOLLOWERS);
  }

  /** Whether the user has said to go on, though rows that were loaded are gone. */
  boolean mayLackRows() {
    return value(MAY_LACK_ROWS) != null;
  }

  /** Those that it came with from {@link LegacyImports}. */
  List<?> receipts() {
    return list(RECEIPTS);
  }

  /** Whether every batch has been applied. */
  boolean isFinished() {
    return value(FINISHED) != null;
  }

  /**
   * Whether another import has begun since this one last did, and may have overwritten its rows.
   */
  boolean isOvertaken() {
    return value(OVERTAKEN) != null;
  }

  /** Whether release 0.3.0 counted its batches. */
  boolean hasOldCount() {
    return value(OLD_COUNT) != null;
  }

  boolean wasRefused() {
    return refusedLine() > 0;
  }

  /** Whether its import may be loaded again from the start. */
  boolean isRepeatable() {
    return files().isEmpty();
  }

  /** Whether it has been started, and nothing more. */
  boolean isUnused() {
    return batches() == 0 && part() == 0 && !wasRefused();
  }

  /** Whether both imports may have the same line, which must not apply twice. */
  boolean mayShareLines(LoadRecord other) {
    return !isRepeatable()
        && !other.isRepeatable()
        && (Reach.meet(list(REACH), other.list(REACH))
            || !Collections.disjoint(files(), other.files()));
  }

  /** What an earlier run has left under the same name. */
  Optional<LoadRecord> findIn(List<LoadRecord> existing) {
    return existing.stream().filter(other -> other.name().equals(name())).findFirst();
  }

  /** The same with these entries set, or for null removed. */
  LoadRecord with(Map<String, ? extends @Nullable Object> entries) {
    Map<String, @Nullable Object> values = JobJson.valuesOf(job);
    values.putAll(entries);
    return changed(job.token(), batches(), job.closesGraph(), JobJson.wholeStateOf(values));
  }

  LoadRecord at(String token, long batches) {
    return changed(token, batches, job.closesGraph(), job.state());
  }

  LoadRecord closingGraph(boolean closes) {
    return changed(job.token(), batches(), closes, job.state());
  }

  private LoadRecord changed(
      String token, long batches, boolean closes, Map<String, String> state) {
    return new LoadRecord(
        new Job(name(), token, batches, List.of(), closes, state, job.wasEmptied()));
  }

  /**
   * Writes all of it. An import of an earlier release can't see jobs, so it must not begin beside
   * one whose lines it could apply again, or that closes the graph. Its label is reserved for that.
   */
  JobStep put() {
    List<String> labels =
        isRepeatable() && !job.closesGraph() ? List.of() : List.of(LegacyImports.LABEL);
    return new JobStep.Put(
        new Job(
            name(),
            job.token(),
            batches(),
            labels,
            job.closesGraph(),
            job.state(),
            job.wasEmptied()));
  }

  /** Holds until another run takes it. */
  JobStep isHeld() {
    return new JobStep.Check(name(), job.token());
  }

  /** Holds until it moves, too. */
  JobStep isUnmoved() {
    return new JobStep.Check(name(), job.token(), batches());
  }

  /** Marks it as {@linkplain #isOvertaken overtaken}. With a new token, its run stops as well. */
  JobStep overtake(@Nullable String token) {
    return new JobStep.Edit(name(), token, null, JobJson.stateOf(Map.of(OVERTAKEN, true)));
  }

  JobStep end() {
    return new JobStep.End(name());
  }

  private @Nullable Object value(String key) {
    String json = job.state().get(key);
    return json == null ? null : ValueJson.decode(json.getBytes(UTF_8));
  }

  private String text(String key) {
    return value(key) instanceof String text ? text : "";
  }

  private List<?> list(String key) {
    return value(key) instanceof List<?> list ? list : List.of();
  }
}
