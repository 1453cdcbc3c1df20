package dev.abreast.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.client.Client;
import dev.abreast.model.Change;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * A vertex in which an import that has not finished keeps its place.
 *
 * <p>A running or interrupted import's is named for its whole input, and counts batches. A refused
 * import's is named for the input before the refused line, so that it is found again after that
 * line has been corrected.
 *
 * @param batches how many have been applied
 * @param files the names of the files with lines that must not apply twice
 * @param refusedLine the first line that is not loaded, or 0 if none was refused
 */
record Bookmark(String id, long batches, List<?> files, long refusedLine) {
  private static final String LABEL = "_Import";

  /** The id for an input, which stands for its content and for all that decides its batches. */
  static String idOf(String input) {
    String layout = Batch.MAX_CHANGES + "/" + Batch.MAX_CHARS;
    return UUID.nameUUIDFromBytes((layout + input).getBytes(UTF_8)).toString();
  }

  static List<Bookmark> readAll(Client client) {
    String query =
        "MATCH (b:"
            + LABEL
            + ") RETURN b.id, coalesce(b.batches, 0), coalesce(b.files, []), coalesce(b.line, 0)";
    return Loader.rows(client, query, Map.of()).stream()
        .<Bookmark>mapMulti((row, out) -> {
          if (row.get(0) instanceof String id
              && row.get(1) instanceof Long batches
              && row.get(2) instanceof List<?> files
              && row.get(3) instanceof Long line) {
            out.accept(new Bookmark(id, batches, files, line));
          }
        })
        .toList();
  }

  /** The bookmark that an earlier run on this input left, or else a new one. */
  static Bookmark of(String input, List<String> files, List<Bookmark> existing) {
    String id = idOf(input);
    return existing.stream()
        .filter(bookmark -> bookmark.id.equals(id))
        .findFirst()
        .orElse(new Bookmark(id, 0, files, 0));
  }

  boolean wasRefused() {
    return refusedLine > 0;
  }

  VertexId vertex() {
    return new VertexId(LABEL, id);
  }

  Change put(long batchesApplied) {
    return new Change.Put(
        vertex(),
        Update.setting(Map.of("batches", batchesApplied, "files", files, "line", refusedLine)));
  }

  Change delete() {
    return new Change.Delete(vertex());
  }

  /** {@link #delete} as a user would write it. */
  String deleteAsJson() {
    return "{\"delete\":[\"%s\",%s]}".formatted(LABEL, TextFile.shown(id));
  }
}
