package dev.abreast.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.abreast.client.Client;
import dev.abreast.model.Change;
import dev.abreast.model.Guard;
import dev.abreast.model.HalfLoaded;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A vertex in which an import keeps its place, until its user has been told that it is done.
 *
 * <p>A running or interrupted import's is named for its whole input, and counts batches. A refused
 * import's is named for the input before the refused line, so that it is found again after that
 * line has been corrected.
 *
 * <p>The first form, which release 0.3.0 wrote, has no {@code run} and none of what follows it.
 *
 * @param batches how many have been applied
 * @param part the first line that is left of the next batch, if that was too much for one commit
 *     and has begun. Otherwise it is 0
 * @param files the names of the files with lines that must not apply twice
 * @param refusedLine the first line that is not loaded, or 0 if none was refused
 * @param run the token of the {@link Claim} that holds it
 * @param paths stands for where the input's files are, whatever they hold
 * @param reach the names in the input's {@link Reach}
 * @param isFinished whether every batch has been applied
 * @param isOvertaken whether another import has begun since its last claim
 */
record Bookmark(
    String id,
    long batches,
    long part,
    List<?> files,
    long refusedLine,
    @Nullable String run,
    String paths,
    List<?> reach,
    boolean isFinished,
    boolean isOvertaken) {
  static final String LABEL = HalfLoaded.MARK.label();

  /** Keeps a commit that is only a question from applying. */
  static final Guard NEVER = new Guard.Exists(new VertexId(LABEL, "never"), Map.of());

  /** One that is not in the graph yet. */
  Bookmark(String id, List<?> files, long refusedLine) {
    this(id, 0, 0, files, refusedLine, null, "", List.of(), false, false);
  }

  Bookmark forInput(String inputPaths, List<?> inputReach) {
    return new Bookmark(
        id,
        batches,
        part,
        files,
        refusedLine,
        run,
        inputPaths,
        inputReach,
        isFinished,
        isOvertaken);
  }

  /** The id for an input, which stands for its content and for all that decides its batches. */
  static String idOf(String input) {
    String layout = Batch.MAX_CHANGES + "/" + Batch.MAX_CHARS;
    return UUID.nameUUIDFromBytes((layout + input).getBytes(UTF_8)).toString();
  }

  static List<Bookmark> readAll(Client client) {
    String query =
        "MATCH (b:"
            + LABEL
            + ") RETURN b.id, b.batches, coalesce(b.files, []), coalesce(b.line, 0), b.run,"
            + " coalesce(b.paths, ''), b.finished IS NOT NULL, b.overtaken IS NOT NULL,"
            + " coalesce(b.reach, [$any]), coalesce(b.part, 0)";
    return Loader.rows(client, query, Map.of("any", Reach.ANY)).stream()
        .<Bookmark>mapMulti((row, out) -> {
          if (row.get(0) instanceof String id
              && row.get(1) instanceof Long batches
              && row.get(2) instanceof List<?> files
              && row.get(3) instanceof Long line
              && row.get(5) instanceof String paths
              && row.get(6) instanceof Boolean finished
              && row.get(7) instanceof Boolean overtaken
              && row.get(8) instanceof List<?> reach
              && row.get(9) instanceof Long part) {
            String run = row.get(4) instanceof String token ? token : null;
            out.accept(
                new Bookmark(
                    id, batches, part, files, line, run, paths, reach, finished, overtaken));
          }
        })
        .toList();
  }

  /** What an earlier run has left under the same id. */
  Optional<Bookmark> findIn(List<Bookmark> existing) {
    return existing.stream().filter(bookmark -> bookmark.id.equals(id)).findFirst();
  }

  boolean wasRefused() {
    return refusedLine > 0;
  }

  /** Whether its import may be loaded again from the start. */
  boolean isRepeatable() {
    return files.isEmpty();
  }

  /** Whether both imports may have the same line, which must not apply twice. */
  boolean mayShareLines(Bookmark other) {
    return !isRepeatable()
        && !other.isRepeatable()
        && (Reach.meet(reach, other.reach) || !Collections.disjoint(files, other.files));
  }

  /** Whether release 0.3.0 counted its batches. */
  boolean hasOldCount() {
    return run == null && !wasRefused();
  }

  /** Whether it has been claimed, and nothing more. */
  boolean isUnused() {
    return batches == 0 && part == 0 && !wasRefused();
  }

  /**
   * Whether a run must start over, since the rows that this counts may have been overwritten. The
   * first form doesn't say.
   */
  boolean isOutdated() {
    return isRepeatable() && (isFinished || isOvertaken || run == null);
  }

  VertexId vertex() {
    return new VertexId(LABEL, id);
  }

  /** Holds until another run claims it. */
  Guard isUnclaimedSince() {
    Map<String, @Nullable Object> with = new HashMap<>();
    with.put("run", run);
    return new Guard.Exists(vertex(), with);
  }

  Guard isStillUnused() {
    Map<String, @Nullable Object> with = new HashMap<>(Map.of("batches", 0L));
    with.put("part", null);
    return new Guard.Exists(vertex(), with);
  }

  /** Writes it anew, with no run. */
  Change put() {
    Map<String, @Nullable Object> properties =
        Map.of("batches", batches, "files", files, "line", refusedLine);
    return new Change.Put(vertex(), new Update(properties, Map.of(), true, false));
  }

  /** Writes all of it with this count, whatever the changes before have done to its vertex. */
  Change withCount(long count) {
    Map<String, @Nullable Object> properties =
        new HashMap<>(
            Map.of(
                "batches",
                count,
                "files",
                files,
                "line",
                refusedLine,
                "paths",
                paths,
                "reach",
                reach));
    properties.put("run", run);
    properties.put("part", null);
    properties.put("finished", null);
    return new Change.Put(vertex(), Update.setting(properties));
  }

  Change set(Map<String, @Nullable Object> properties) {
    return new Change.Put(vertex(), new Update(properties, Map.of(), false, true));
  }

  Change delete() {
    return new Change.Delete(vertex());
  }

  /** What a user runs to delete the vertices with these ids. */
  static String commandToDelete(Stream<String> ids) {
    return ids.map(id -> "{\"delete\":[\"%s\",%s]}".formatted(LABEL, TextFile.shown(id)))
        .collect(joining(",", "abreast commit '{\"do\":[", "]}'"));
  }
}
