package dev.abreast.transfer;

import dev.abreast.model.Change;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Limits;
import dev.abreast.model.VertexId;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads rows of edges, or the edges that a foreign key makes of rows of vertices. */
final class EdgeLayout implements CsvSource.Layout {
  private final Header header;
  private final VertexCatalog catalog;
  private final EdgeCensus edges;
  private final EndColumns.Found ends;
  private final boolean rowsAreVertices;

  /** Empty where each row has its own, in {@link #typeColumn}. */
  private final String type;

  private final @Nullable Heading typeColumn;
  private final @Nullable Heading keyColumn;

  /** Whether rows with the same ends, type and key are one edge. */
  private final boolean merges;

  private final boolean mergesById;
  private boolean hasKeylessRows;

  /** {@code givenType} is the one on the command line, or empty. */
  EdgeLayout(
      Header header,
      EndColumns.Found ends,
      boolean rowsAreVertices,
      String givenType,
      EdgeCensus edges,
      Dialect dialect) {
    this.header = header;
    this.ends = ends;
    this.rowsAreVertices = rowsAreVertices;
    this.edges = edges;
    catalog = edges.vertices();
    for (EndColumns.End end : List.of(ends.from(), ends.to())) {
      end.labels().forEach(label -> catalog.declareEndType(label, end.ids()));
    }
    type = givenType;
    if (ends.isForeignKey()) {
      header.ignoreRest();
    }
    typeColumn = header.takeType("type").orElse(null);
    if (type.isEmpty() && typeColumn == null) {
      throw header.lacks(":TYPE column; write --edges TYPE=FILE");
    }
    Optional<Heading> declaredKey = header.takeType("key");
    merges = declaredKey.isPresent() || ends.isForeignKey() || edges.mergesParallel();
    keyColumn =
        declaredKey
            .or(() ->
                ends.isForeignKey()
                    ? Optional.empty()
                    : header.peek(column -> column.isCalled("id")))
            .orElse(null);
    mergesById = declaredKey.isEmpty() && keyColumn != null && merges;
    if (mergesById) {
      edges.noteMergingById();
    }
    header.takeProperties(dialect);
  }

  @Override
  public void count(Row row) {
    EdgeId edge = edge(row);
    if (edge != null) {
      edges.count(edge, merges);
      if (edge.key().isEmpty() && (!merges || (keyColumn != null && !edges.mergesParallel()))) {
        hasKeylessRows = true;
        edges.countKeyless(edge.type());
      }
    } else if (!refersToNothing(row)) {
      edges.countUnknownEnd();
    }
  }

  @Override
  public Optional<Change> change(Row row) {
    EdgeId edge = edge(row);
    return edge == null || edges.isDangling(edge)
        ? Optional.empty()
        : Optional.of(new Change.Link(merges ? edge : edges.apart(edge), header.update(row)));
  }

  @Override
  public boolean followsSkippedRows() {
    return ends.isForeignKey();
  }

  @Override
  public boolean hasKeylessRows() {
    return hasKeylessRows;
  }

  @Override
  public boolean mergesById() {
    return mergesById;
  }

  @Override
  public boolean leavesGap(Row row) {
    return edges.leavesGaps() && edge(row) != null;
  }

  @Override
  public List<String> describe() {
    return List.of(
        "  edges go from %s to %s%s"
            .formatted(
                EndColumns.describe(ends.from()),
                EndColumns.describe(ends.to()),
                keyColumn == null ? "" : ", with the key " + TextFile.shown(keyColumn.text())));
  }

  /** Null for a foreign key with no value, and for a row to skip as its end can't be told. */
  @Override
  public @Nullable EdgeId edge(Row row) {
    if (refersToNothing(row)) {
      return null;
    }
    String ownType = typeColumn == null ? "" : row.name(typeColumn);
    if (ownType.isEmpty() && type.isEmpty()) {
      throw new IllegalArgumentException("the edge's type is empty");
    }
    String key = keyColumn == null ? "" : row.name(keyColumn);
    IdType.checkLength(key, "key", Limits.ID_BYTES - (merges ? 0 : EdgeCensus.MAX_SUFFIX_BYTES));
    VertexId from = vertex(ends.from(), row);
    VertexId to = vertex(ends.to(), row);
    return from == null || to == null
        ? null
        : new EdgeId(from, ownType.isEmpty() ? type : ownType, to, key);
  }

  private boolean refersToNothing(Row row) {
    return rowsAreVertices
        && (catalog.isNothing(ends.to().labels(), ends.to().ids().text(row))
            || ends.from().ids().text(row).isEmpty());
  }

  private @Nullable VertexId vertex(EndColumns.End end, Row row) {
    String id = end.ids().text(row);
    VertexId vertex = id.isEmpty() ? null : catalog.vertex(end.labels(), id);
    String space = end.ids().first().group();
    if (vertex != null && catalog.isInOtherSpace(vertex, space)) {
      if (edges.skipsDangling()) {
        return null;
      }
      throw new IllegalArgumentException(
          "the id %s is not in :ID(%s), but in another id space; correct it, or %s"
              .formatted(TextFile.shown(id), TextFile.plain(space), EdgeCensus.SKIP_ADVICE));
    }
    if (vertex == null && !edges.skipsDangling()) {
      throw new IllegalArgumentException(
          id.isEmpty()
              ? "an id is empty; " + EdgeCensus.SKIP_ADVICE
              : "the id %s is in none of the vertex files; to find it in the graph, name its label, as in :END_ID(%s), or else %s"
                  .formatted(TextFile.shown(id), end.labels().getLast(), EdgeCensus.SKIP_ADVICE));
    }
    return vertex;
  }
}
