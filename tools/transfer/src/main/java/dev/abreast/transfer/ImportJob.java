package dev.abreast.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.abreast.client.Client;
import dev.abreast.model.Commit;
import dev.abreast.model.Job;
import dev.abreast.model.JobStep;
import dev.abreast.protocol.JobJson;
import dev.abreast.protocol.RequestJson;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides where a run of an import begins, by the cluster's {@link LoadRecord}s, and keeps its own.
 */
final class ImportJob {
  private static final int MOST_FILES_SHOWN = 5;

  /**
   * What tells one import from another.
   *
   * @param fingerprint stands for the input's content, and for all that decides its batches
   * @param paths stands for where its files are
   * @param reach the names in its {@link Reach}
   * @param keylessFiles the names of the files with edges that have no key, of {@code keylessTypes}
   */
  record Identity(
      String fingerprint,
      String paths,
      List<String> files,
      List<String> reach,
      List<String> keylessFiles,
      List<String> keylessTypes,
      boolean hasCsv,
      boolean hasExport) {}

  private final Client client;
  private final Reruns reruns;
  private final Identity input;
  private final List<LoadRecord> first;
  private final Import.Keyless keyless;
  private List<LoadRecord> existing;
  private Reruns.@Nullable Start start;

  /** Stands for the missing ends of edges, if the batches depend on them. */
  private String gaps = "";

  /** Whether rows that an earlier run has loaded are gone. */
  private boolean lacksRows;

  /** Whether the graph may hold a part of this export from an earlier run. */
  private boolean wasClosed;

  ImportJob(Client client, Reruns reruns, Identity input, Import.Keyless keyless) {
    this.client = client;
    this.reruns = reruns;
    this.input = input;
    this.keyless = keyless;
    first = LoadRecord.readAll(client);
    existing = first;
    start = reruns.findStart(first);
  }

  /** Where an earlier run was refused, if this one goes on from there. */
  Reruns.@Nullable Start start() {
    return start;
  }

  /** Whether an earlier run has applied batches that this one passes over. */
  boolean hasBegun() {
    return begun().isPresent();
  }

  boolean existsFor(String fingerprint) {
    return LoadRecord.of(LoadRecord.idOf(fingerprint), Map.of()).findIn(existing).isPresent();
  }

  void requireOpenGraph() {
    if (!input.hasExport() && (hasBegun() || !wanted(start).isRepeatable())) {
      HalfLoads.requireNone(client);
    }
  }

  /** Waits for imports that may share lines with this one, and throws if any could apply twice. */
  void settle(String missingEnds, FirstLook look, Consumer<String> report)
      throws InterruptedException {
    gaps = missingEnds;
    existing = Reruns.awaitOthers(client, wanted(null), this::canGoOn, report);
    start = reruns.findStart(existing);
    requireSameOption();
    LoadRecord own = wanted(start);
    if (hasBegun()) {
      requireNotEmptied(earlier(existing).orElseThrow());
      return;
    }
    // A run of an earlier release leaves no mark at its end.
    if (start == null
        && !own.isRepeatable()
        && (canGoOn(look.records()) || canGoOn(first))
        && !canGoOn(existing)) {
      throw LoadRun.overtaken();
    }
    reruns.refuseRepeats(own, existing, start);
    if (start != null) {
      requireNotEmptied(start.refusal());
    }
  }

  private void requireSameOption() {
    if (!recordsToGoOnFrom().stream().allMatch(record -> record.allows(keyless))) {
      throw new IllegalArgumentException(
          "an earlier run has begun to load these files with another choice among --add-edges, --overwrite-edges and neither. Go on with that option. Or mend the edges that it has added or overwritten, and first run:%n  %s"
              .formatted(LoadRecord.commandToAbandon(recordsToGoOnFrom())));
    }
  }

  /** That of an interrupted run, and that of the refusal from which it or this one goes on. */
  private List<LoadRecord> recordsToGoOnFrom() {
    return Stream.concat(
            earlier(existing).stream(), Stream.ofNullable(start).map(Reruns.Start::refusal))
        .toList();
  }

  /** The record of an interrupted run, if this one passes over some of its batches. */
  Optional<LoadRecord> begun() {
    return earlier(existing).filter(own -> !own.isUnused());
  }

  /** Whether this run passes over rows, which must then still be in the graph. */
  boolean reliesOnLoadedRows() {
    return (hasBegun() || start != null) && !begunOrRefused().mayLackRows();
  }

  private LoadRecord begunOrRefused() {
    return begun().orElseGet(() -> requireNonNull(start).refusal());
  }

  /**
   * Hears that the vertex or edge of a loaded line is gone. Input that is safe to repeat then
   * starts over, and for any other this throws.
   */
  void noteMissing(String cause) {
    LoadRecord earlier = begunOrRefused();
    if (!earlier.findIn(LoadRecord.readAll(client)).equals(Optional.of(earlier))) {
      throw LoadRun.lost(); // A later line of that run may have deleted it.
    }
    if (start != null || !earlier.isRepeatable() || !wanted(null).isRepeatable()) {
      throw askWhetherToGoOn(earlier, cause);
    }
    lacksRows = true;
  }

  private void requireNotEmptied(LoadRecord earlier) {
    if (earlier.job().wasEmptied()) {
      throw askWhetherToGoOn(earlier, "every vertex of the graph has been deleted since");
    }
  }

  /** The user may have deleted rows to start afresh, or clients may have used them up. */
  private IllegalArgumentException askWhetherToGoOn(LoadRecord earlier, String cause) {
    var word = JobJson.stateOf(Map.of(LoadRecord.MAY_LACK_ROWS, true));
    JobStep goOn = new JobStep.Edit(earlier.name(), null, earlier.batches(), word);
    return new IllegalArgumentException(
        """
        an earlier run has loaded a part of these files, and %s. To load them from the start, first run:
          %s
        To go on where that run stopped, first run:
          abreast commit '%s'\
        """
            .formatted(
                cause,
                LoadRecord.commandToAbandon(recordsToGoOnFrom()),
                new String(
                    RequestJson.encodeCommit(Commit.of().withJobSteps(List.of(goOn))), UTF_8)));
  }

  /** Takes the job, and stops or marks those of other imports that this one bears on. */
  LoadRun begin(FirstLook look, List<String> exactFollowers) {
    LoadRecord own = wanted(start).with(Map.of(LoadRecord.EXACT_FOLLOWERS, exactFollowers));
    boolean goesOn = canGoOn(existing);
    List<JobStep> steps = new ArrayList<>();
    if (!own.isRepeatable() && !goesOn) {
      steps.add(look.requireNoEnd(client, wanted(null).name()));
    }
    for (LoadRecord other : existing) {
      if (other.name().equals(own.name())) {
        wasClosed |= other.job().closesGraph();
      } else {
        steps.addAll(stepsFor(other, own));
      }
    }
    return LoadRun.start(client, own, own.findIn(existing), goesOn, steps);
  }

  private List<JobStep> stepsFor(LoadRecord other, LoadRecord own) {
    boolean isStart = start != null && other.equals(start.refusal());
    if (input.hasExport() && other.job().closesGraph() && (isStart || holdsAllOf(other))) {
      wasClosed = true;
      return other.isRepeatable()
          ? List.of(other.isHeld(), other.end())
          : List.of(other.isUnmoved(), other.closingGraph(false).put());
    }
    if (isStart) {
      return List.of(other.isHeld());
    }
    if (!hasBegun() && Reruns.replaces(own, other)) {
      return List.of(
          other.isUnused() ? other.isUnmoved() : other.isHeld(),
          other.job().closesGraph() ? other.overtake(Job.newToken()) : other.end());
    }
    return other.isRepeatable() && !other.isOvertaken() ? List.of(other.overtake(null)) : List.of();
  }

  /** Whether this input holds all that the graph has of another load, and so may take its place. */
  private boolean holdsAllOf(LoadRecord other) {
    return reruns.beginsWith(other.note())
        || other.name().equals(wanted(null).name())
        || other.job().wasEmptied();
  }

  /**
   * As {@link Loader.OnRefusal#stopAt}. The graph stays closed, unless nothing of an export can
   * have been loaded.
   *
   * @param hasKeyless whether edges with no key may have been loaded
   */
  String stopAt(LoadRun run, int source, long line, boolean hasKeyless) {
    boolean hasAdded = hasKeyless && keyless == Import.Keyless.ADD;
    boolean mustGoOn = start != null || hasAdded || !reruns.isRepeatableBefore(source, line);
    Optional<LoadRecord> refusal = mustGoOn ? reruns.refusalAt(source, line) : Optional.empty();
    if (mustGoOn && refusal.isEmpty()) {
      return ". Since it adds edges, it goes on only with the same files. To correct a file, take out what is loaded, and first run: "
          + LoadRecord.commandToAbandon(List.of(run.record()));
    }
    String loaded = input.hasExport() ? reruns.prefixBefore(source, line) : null;
    boolean closes = loaded != null || wasClosed;
    List<JobStep> steps = endings();
    if (refusal.isPresent() || closes) {
      LoadRecord left =
          refusal.orElse(
              LoadRecord.of(
                  run.record().id(),
                  Map.of(LoadRecord.OVERTAKEN, true, LoadRecord.INPUT, shownFiles())));
      steps.add(
          left.with(Collections.singletonMap(LoadRecord.NOTE, loaded))
              .with(Map.of(LoadRecord.KEYLESS, keyless.name()))
              .closingGraph(closes)
              .put());
    }
    run.end(steps);
    return hasKeyless && !mustGoOn && keyless == Import.Keyless.REFUSE
        ? " with --overwrite-edges, since the graph has its edges with no key by now"
        : "";
  }

  /** Tells the user, and only then ends the job. */
  void end(LoadRun run, Announcement done, long revision, Consumer<String> report)
      throws IOException, InterruptedException {
    HalfLoads others = input.hasExport() ? HalfLoads.read(client).report(report) : null;
    done.make(revision);
    run.release(endings(), report);
    if (others != null) {
      others.requireNoneAbandoned(client);
    }
  }

  /** What goes with the end of a run's own job. */
  private List<JobStep> endings() {
    List<JobStep> steps = new ArrayList<>();
    if (start != null) {
      steps.add(start.refusal().end());
    }
    if (!wanted(null).isRepeatable()) {
      steps.add(FirstLook.markEnd(wanted(null).name()));
    }
    return steps;
  }

  /** The record of a run that begins at a refused line, or for null at the start. */
  private LoadRecord wanted(Reruns.@Nullable Start from) {
    List<String> files = new ArrayList<>(reruns.unrepeatableFiles());
    List<String> reach = new ArrayList<>(input.reach());
    Map<String, Object> state =
        new HashMap<>(Map.of(LoadRecord.PATHS, input.paths(), LoadRecord.INPUT, shownFiles()));
    if (keyless == Import.Keyless.ADD) {
      files.addAll(input.keylessFiles());
      reach.addAll(input.keylessTypes());
      state.put(LoadRecord.EDGE_TAG, AddedEdges.newTag());
    }
    state.putAll(
        Map.of(
            LoadRecord.FILES, files, LoadRecord.REACH, reach, LoadRecord.KEYLESS, keyless.name()));
    String work = input.fingerprint() + (from == null ? gaps : " after " + from.refusal().id());
    return LoadRecord.of(LoadRecord.idOf(work), state).closingGraph(input.hasExport());
  }

  private String shownFiles() {
    return input.files().stream().limit(MOST_FILES_SHOWN).collect(joining(", "));
  }

  private boolean canGoOn(List<LoadRecord> records) {
    return earlier(records).isPresent();
  }

  /** The record of an earlier run on this input, if its count still holds. */
  private Optional<LoadRecord> earlier(List<LoadRecord> records) {
    Reruns.Start from = reruns.findStart(records);
    return wanted(from)
        .findIn(records)
        .filter(own -> countHolds(own, from == null && input.hasCsv()));
  }

  /** Release 0.3.0 read CSV otherwise, and didn't say whether another import had come between. */
  private boolean countHolds(LoadRecord own, boolean countsCsv) {
    if (!own.isRepeatable()) {
      return !(countsCsv && own.hasOldCount());
    }
    if (own.hasOldCount() || own.job().wasEmptied() || lacksRows) {
      return false;
    }
    // A run that starts over meets its own edges with no key.
    return switch (keyless) {
      case ADD -> true;
      case REFUSE -> !own.isOvertaken();
      case OVERWRITE -> !own.isOvertaken() && !own.isFinished();
    };
  }
}
