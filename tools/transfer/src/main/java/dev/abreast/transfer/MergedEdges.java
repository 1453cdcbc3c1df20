package dev.abreast.transfer;

import dev.abreast.client.Client;
import dev.abreast.cypher.syntax.Literals;
import dev.abreast.model.Change;
import dev.abreast.model.EdgeId;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The edges that {@code --merge-parallel-edges} made of rows with an {@code id} before release
 * 0.12.0. They have that property but no key, so the same rows would now be loaded beside them.
 */
final class MergedEdges {
  /** The element id of an edge with a key ends in that key. */
  private static final String IS_MERGED =
      "e.id <> \"\" AND elementId(e) ENDS WITH \"->\" + elementId(b)";

  private MergedEdges() {}

  /** Throws if there is one between the ends of a row that is merged by its {@code id}. */
  static void requireNone(Client client, List<CsvSource> tables, EdgeCensus census)
      throws IOException {
    EdgeSearch search = new EdgeSearch(client, IS_MERGED);
    if (!census.mergesById() || census.types().stream().noneMatch(search::mayFind)) {
      return;
    }
    for (CsvSource table : tables) {
      if (table.mergesById()) {
        table.read(batch -> requireNone(search, batch));
      }
    }
  }

  private static void requireNone(EdgeSearch search, Batch batch) {
    Map<EdgeId, Long> lines = new LinkedHashMap<>();
    List<Change> changes = batch.commit().changes();
    for (int i = 0; i < changes.size(); i++) {
      EdgeId edge = ((Change.Link) changes.get(i)).edge();
      if (!edge.key().isEmpty()) {
        lines.putIfAbsent(new EdgeId(edge.from(), edge.type(), edge.to(), ""), batch.lineOf(i));
      }
    }
    search
        .findBeside(lines)
        .ifPresent(found -> {
          String deletion =
              "MATCH ()-[e:%s]->(b) WHERE %s DELETE e"
                  .formatted(Literals.backquote(found.type()), IS_MERGED);
          throw new IllegalArgumentException(
              "%s: this row's id is its key, and the graph has the edge %s, with an id but no key, as --merge-parallel-edges made it before release 0.12.0. The row could double that edge, so nothing is loaded. To go on merging rows whatever their ids, head the column id:IGNORE. To get an edge for each id, delete such edges as follows, and then import all the files that they came from:%n  abreast update '%s'"
                  .formatted(
                      batch.origin().apply(found.line()),
                      TextFile.plain(found.elementId()),
                      deletion.replace("'", "'\\''")));
        });
  }
}
