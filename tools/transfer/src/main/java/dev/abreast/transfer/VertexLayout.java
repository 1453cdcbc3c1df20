package dev.abreast.transfer;

import dev.abreast.model.Change;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads rows of vertices. */
final class VertexLayout implements CsvSource.Layout {
  private final Header header;
  private final Census census;
  private final Heading idColumn;
  private final Set<String> declared = new HashSet<>();

  /** Empty where each row has its own, in {@link #labelColumn}. */
  private final String label;

  private final int labelColumn;

  /** An id column with another name than {@code id} is a property of that name too. */
  private final boolean idIsProperty;

  /** {@code givenLabel} is the one on the command line, or empty. */
  VertexLayout(Header header, String givenLabel, Census census, boolean decimalComma) {
    this.header = header;
    this.census = census;
    idColumn =
        header
            .takeType("id")
            .or(() -> header.take(heading -> heading.isCalled("id")))
            .or(() ->
                header.take(
                    heading -> !givenLabel.isEmpty() && heading.isCalled(givenLabel + "id")))
            .orElseThrow(() ->
                header.lacks(
                    "id column; call one \"id\", or add \":ID\" to its name"
                        + (givenLabel.isEmpty() ? ", and write --nodes LABEL=FILE" : "")));
    idIsProperty = !idColumn.name().isEmpty() && !idColumn.isCalled("id");
    labelColumn = header.takeType("label").map(Heading::index).orElse(-1);
    if (givenLabel.isEmpty() && labelColumn < 0) {
      label = idColumn.group();
      if (label.isEmpty()) {
        throw header.lacks("label; write --nodes LABEL=FILE");
      }
    } else {
      label = givenLabel;
    }
    if (!label.isEmpty()) {
      declare(label);
    }
    for (Column column : header.takeProperties(decimalComma)) {
      if (column.name().equals("id")) {
        throw new IllegalArgumentException(
            "only the id column may be called \"id\"; rename the other one");
      }
    }
  }

  @Override
  public void count(List<String> row) {
    if (label.isEmpty()) {
      declare(row.get(labelColumn));
    }
    census.count(vertex(row));
  }

  @Override
  public Change change(List<String> row) {
    VertexId vertex = vertex(row);
    Map<String, @Nullable Object> values = header.values(row);
    if (idIsProperty) {
      values.put(idColumn.name(), vertex.id());
    }
    return new Change.Put(vertex, Update.setting(values));
  }

  private VertexId vertex(List<String> row) {
    return census.vertex(label.isEmpty() ? row.get(labelColumn) : label, row.get(idColumn.index()));
  }

  private void declare(String name) {
    if (name.isEmpty() || (label.isEmpty() && name.contains(";"))) {
      throw new IllegalArgumentException(
          "a vertex has exactly one label, not %s; --nodes LABEL=FILE gives one to every row"
              .formatted(TextFile.shown(name)));
    }
    if (declared.add(name)) {
      census.declare(name, idColumn);
    }
  }
}
