package dev.abreast.transfer;

import dev.abreast.client.Client;
import dev.abreast.model.EdgeId;
import java.util.Map;
import java.util.UUID;

/**
 * The edges that {@code --add-edges} has made. Their keys begin with a tag of their import, which a
 * later row with no key doesn't have. So that row can't be matched with them.
 */
final class AddedEdges {
  private static final int TAG_CHARS = 12;

  /** A condition on the edge {@code e}. */
  private static final String IS_ADDED =
      "elementId(e) =~ \"(?s).*#'#[0-9a-f]{" + TAG_CHARS + "}-[0-9]+'\"";

  private AddedEdges() {}

  /** What begins the keys of the edges that one import adds, and those of no other. */
  static String newTag() {
    return "#" + UUID.randomUUID().toString().replace("-", "").substring(0, TAG_CHARS) + "-";
  }

  static boolean mayExist(Client client, String type) {
    return new EdgeSearch(client, IS_ADDED).mayFind(type);
  }

  /** Throws if there is one between the ends of a row, which are given with their lines. */
  static void requireNone(Client client, Map<EdgeId, Long> rows, Batch batch) {
    new EdgeSearch(client, IS_ADDED)
        .findBeside(rows)
        .ifPresent(found -> {
          throw new IllegalArgumentException(
              "%s: this row has no key, and the graph has the edge %s, which --add-edges made. Nothing shows whether the row repeats or corrects that edge, so nothing is loaded. To replace such edges, delete them, and pass --add-edges. Those of one import share the start of their keys. If the rows are further edges, just pass --add-edges"
                  .formatted(
                      batch.origin().apply(found.line()), TextFile.plain(found.elementId())));
        });
  }
}
