package dev.abreast.transfer;

import dev.abreast.model.Change;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Limits;
import dev.abreast.model.VertexId;
import java.util.List;
import java.util.Optional;

/** Reads rows of edges. */
final class EdgeLayout implements CsvSource.Layout {
  private static final List<String> FROM_WORDS = List.of("from", "source", "src", "start");
  private static final List<String> TO_WORDS = List.of("to", "target", "dst", "end");

  /** The column of one end, and the labels that its ids may have. */
  private record End(Heading column, List<String> labels) {}

  private final Header header;
  private final Census census;
  private final End from;
  private final End to;

  /** Empty where each row has its own, in {@link #typeColumn}. */
  private final String type;

  private final int typeColumn;
  private final int keyColumn;

  /** {@code givenType} is the one on the command line, or empty. */
  EdgeLayout(Header header, String givenType, Census census, boolean decimalComma) {
    this.header = header;
    this.census = census;
    from = takeEnd("start_id", FROM_WORDS);
    to = takeEnd("end_id", TO_WORDS);
    type = givenType;
    typeColumn = header.takeType("type").map(Heading::index).orElse(-1);
    keyColumn = header.takeType("key").map(Heading::index).orElse(-1);
    if (type.isEmpty() && typeColumn < 0) {
      throw header.lacks(":TYPE column; write --edges TYPE=FILE");
    }
    header.takeProperties(decimalComma);
  }

  @Override
  public void count(List<String> row) {
    census.count(edge(row));
  }

  @Override
  public Change change(List<String> row) {
    return new Change.Link(edge(row), header.update(row));
  }

  private End takeEnd(String declaredType, List<String> words) {
    End end =
        header
            .takeType(declaredType)
            .map(column -> new End(column, census.labelsOf(column.group())))
            .or(() ->
                header
                    .take(column -> words.stream().anyMatch(column::refersTo))
                    .map(column -> new End(column, census.labelsOf(""))))
            .or(this::takeEndNamedForLabel)
            .filter(found -> !found.labels().isEmpty())
            .orElseThrow(() ->
                header.lacks(
                    "columns that tell the ends of an edge and their labels; call them as in"
                        + " :START_ID(Load),:END_ID(Truck)"
                        + (census.labels().isEmpty()
                            ? ", or give the vertex files with --nodes in the same command"
                            : "")));
    end.labels().forEach(label -> census.declareIdType(label, end.column()));
    return end;
  }

  /**
   * One of the first two columns, if it is called as a label of this import is: {@code load_id}.
   */
  private Optional<End> takeEndNamedForLabel() {
    return header
        .take(column -> column.index() < 2 && !labelsCalled(column).isEmpty())
        .map(column -> new End(column, labelsCalled(column)));
  }

  private List<String> labelsCalled(Heading column) {
    return census.labels().stream().filter(column::refersTo).toList();
  }

  private EdgeId edge(List<String> row) {
    String ownType = typeColumn < 0 ? "" : row.get(typeColumn);
    if (ownType.isEmpty() && type.isEmpty()) {
      throw new IllegalArgumentException("the edge's type is empty");
    }
    String key =
        keyColumn < 0 ? "" : IdType.checkLength(row.get(keyColumn), "key", Limits.ID_BYTES);
    return new EdgeId(vertex(from, row), ownType.isEmpty() ? type : ownType, vertex(to, row), key);
  }

  private VertexId vertex(End end, List<String> row) {
    return census.vertex(end.labels(), row.get(end.column().index()));
  }
}
