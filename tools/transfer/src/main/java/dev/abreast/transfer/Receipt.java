package dev.abreast.transfer;

import dev.abreast.client.Client;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.protocol.RequestJson;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * A vertex that shows that a line with its own {@code writer} and {@code seq} has applied, from
 * that commit until the next, which counts it.
 *
 * <p>Such a line can't raise the bookmark itself, since its key stands for one body in every run
 * and every file. Nor can the key alone tell a later run what happened, since the cluster forgets
 * outcomes. A receipt depends on nothing but its line.
 */
record Receipt(Commit line, VertexId vertex) {
  private static final String PREFIX = "line ";

  static Receipt of(Commit line) {
    UUID id = UUID.nameUUIDFromBytes(RequestJson.encodeCommit(line));
    return new Receipt(line, new VertexId(Bookmark.LABEL, PREFIX + id));
  }

  /**
   * The ids of the receipts whose import has no bookmark, since the line deleted it and the run
   * ended before it had put it back.
   *
   * @param notOwners the ids of bookmarks that are known to count no line
   */
  static List<String> findOrphans(Client client, List<String> notOwners) {
    String query =
        """
        MATCH (r:%s) WHERE r.batches IS NULL AND r.id STARTS WITH $prefix AND NOT EXISTS {
          MATCH (b:%1$s) WHERE b.line = 0 AND size(b.files) > 0 AND NOT b.id IN $notOwners
        } RETURN r.id
        """
            .formatted(Bookmark.LABEL);
    return Loader.rows(client, query, Map.of("prefix", PREFIX, "notOwners", notOwners)).stream()
        .map(row -> String.valueOf(row.getFirst()))
        .toList();
  }

  /** The line, with a last change that writes this. */
  Commit signed() {
    Change put = new Change.Put(vertex, Update.NONE);
    return new Commit(
        line.guards(),
        Stream.concat(line.changes().stream(), Stream.of(put)).toList(),
        line.retryKey(),
        line.deadlineMillis());
  }

  boolean isIn(Client client) {
    String query = "MATCH (r:" + Bookmark.LABEL + " {id: $id}) RETURN r.id";
    return Loader.firstValue(client, query, Map.of("id", vertex.id())) != null;
  }

  Change delete() {
    return new Change.Delete(vertex);
  }
}
