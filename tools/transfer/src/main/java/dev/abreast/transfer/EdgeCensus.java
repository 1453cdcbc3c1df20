package dev.abreast.transfer;

import dev.abreast.model.EdgeId;
import dev.abreast.model.Limits;
import dev.abreast.model.VertexId;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** The edges in the CSV files of one import: how many of each type, the parallel, the dangling. */
final class EdgeCensus {
  static final String SKIP_ADVICE = "pass --skip-dangling-edges to leave out such rows";

  /** What {@link #apart} may add to a key. */
  static final int MAX_SUFFIX_BYTES = 11;

  /** The rows of one type: those that are one edge if they are alike, and those that never are. */
  private record Rows(HashBag merging, HashBag separate) {
    boolean has(long hash) {
      return merging.contains(hash) || separate.contains(hash);
    }
  }

  private final VertexCatalog vertices;
  private final Import.Rules rules;
  private final Map<String, Rows> byType = new LinkedHashMap<>();
  private final Set<String> keylessTypes = new LinkedHashSet<>();
  private final LongSet missingEnds = new LongOpenHashSet();
  private long rowsWithOutsideEnds;
  private long rowsWithUnknownEnds;
  private boolean leavesGaps = true;
  private boolean mergesById;

  EdgeCensus(VertexCatalog vertices, Import.Rules rules) {
    this.vertices = vertices;
    this.rules = rules;
  }

  VertexCatalog vertices() {
    return vertices;
  }

  boolean mergesParallel() {
    return rules.mergeParallelEdges();
  }

  void noteMergingById() {
    mergesById = true;
  }

  /** Whether a plain {@code id} keeps rows apart that releases before 0.12.0 merged. */
  boolean mergesById() {
    return mergesById;
  }

  boolean skipsDangling() {
    return rules.skipDanglingEdges();
  }

  void count(EdgeId edge, boolean merges) {
    Rows rows =
        byType.computeIfAbsent(
            IdType.checkLength(edge.type(), "edge type", Limits.NAME_BYTES),
            _ -> new Rows(new HashBag(), new HashBag()));
    (merges ? rows.merging() : rows.separate()).add(hash(edge));
    if (!vertices.has(edge.from()) || !vertices.has(edge.to())) {
      rowsWithOutsideEnds++;
    }
  }

  /** Notes that a row of this type may stand for another edge than the graph has at its place. */
  void countKeyless(String type) {
    keylessTypes.add(type);
  }

  List<String> types() {
    return List.copyOf(byType.keySet());
  }

  List<String> typesOfKeylessRows() {
    return List.copyOf(keylessTypes);
  }

  /** Whether a row has these ends, this type and this key before {@link #apart} numbers it. */
  boolean has(EdgeId edge) {
    Rows rows = byType.get(edge.type());
    return rows != null && rows.has(hash(edge));
  }

  /** Whether several rows stand for this one edge. */
  boolean hasSeveralRows(EdgeId edge) {
    Rows rows = byType.get(edge.type());
    long hash = hash(edge);
    return rows != null
        && rows.merging().contains(hash)
        && (rows.merging().isRepeated(hash) || rows.separate().contains(hash));
  }

  /** Counts a row that is skipped, since an end is empty, or in none of several labels. */
  void countUnknownEnd() {
    rowsWithUnknownEnds++;
  }

  /** Whether some edges end at vertices that the files don't have. */
  boolean hasOutsideEnds() {
    return rowsWithOutsideEnds > 0;
  }

  /** Notes that the graph doesn't have such a vertex either. */
  void addMissing(VertexId end) {
    missingEnds.add(HashBag.hash(0, end));
  }

  boolean isDangling(EdgeId edge) {
    return !missingEnds.isEmpty()
        && (missingEnds.contains(HashBag.hash(0, edge.from()))
            || missingEnds.contains(HashBag.hash(0, edge.to())));
  }

  /** Whether a dangling edge keeps its room in a batch, so that the graph doesn't decide them. */
  boolean leavesGaps() {
    return leavesGaps;
  }

  /**
   * Closes the gaps if a run that left none has to be gone on from, as with a bookmark of the first
   * form.
   *
   * @param wasBegun whether there is a bookmark for the input with this after it
   */
  void closeGapsIf(Predicate<String> wasBegun) {
    leavesGaps = missingEnds.isEmpty() || !wasBegun.test(withoutMissing());
  }

  /** Stands for the missing vertices, if the batches depend on them. */
  String fingerprint() {
    return leavesGaps ? "" : withoutMissing();
  }

  private String withoutMissing() {
    return " without " + missingEnds.longStream().sum();
  }

  /**
   * The edge for the next row with these ends, type and key. The first keeps its key, and later
   * ones get {@code #2}, {@code #3} and so on after it, so loading a file again changes nothing. A
   * number is passed over if another row has that key of its own.
   */
  EdgeId apart(EdgeId edge) {
    Rows rows = byType.get(edge.type());
    if (rows == null || !rows.separate().hasRepeats()) {
      return edge;
    }
    while (true) {
      int number = rows.separate().next(hash(edge));
      if (number == 1) {
        return edge;
      }
      EdgeId numbered = new EdgeId(edge.from(), edge.type(), edge.to(), edge.key() + "#" + number);
      if (!rows.has(hash(numbered))) {
        return numbered;
      }
    }
  }

  /** Makes {@link #apart} start again, for another pass over the rows. */
  void numberAnew() {
    byType.values().forEach(rows -> rows.separate().restartTurns());
  }

  /** A line for each edge type, and any notes. */
  List<String> describe() {
    List<String> lines = new ArrayList<>();
    byType.forEach((type, rows) -> {
      long merged = rows.merging().duplicates();
      long parallel = rows.separate().duplicates();
      lines.add(
          "%s: %,d edges"
                  .formatted(
                      TextFile.plain(type), rows.merging().size() - merged + rows.separate().size())
              + VertexCatalog.aside(
                  merged,
                  "duplicate rows are merged into an earlier one with the same ends and key")
              + VertexCatalog.aside(
                  parallel,
                  "are parallel to an earlier one, and get #2, #3 and so on in their keys; --merge-parallel-edges would merge them"));
    });
    if (rowsWithUnknownEnds > 0) {
      lines.add(
          "note: %,d rows are skipped, as an end is empty or in none of the vertex files"
              .formatted(rowsWithUnknownEnds));
    }
    if (rowsWithOutsideEnds > 0) {
      lines.add(
          "note: %,d edges have an end in none of the vertex files, which the graph must have"
              .formatted(rowsWithOutsideEnds));
    }
    return lines;
  }

  static long hash(EdgeId edge) {
    return HashBag.hash(HashBag.hash(HashBag.hash(0, edge.key()), edge.from()), edge.to());
  }
}
