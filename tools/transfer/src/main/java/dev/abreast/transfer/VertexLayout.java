package dev.abreast.transfer;

import dev.abreast.model.Change;
import dev.abreast.model.VertexId;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads rows of vertices. */
final class VertexLayout implements CsvSource.Layout {
  private final Header header;
  private final VertexCatalog catalog;
  private final IdColumns ids;
  private final Labels labels;
  private final Set<List<String>> declared = new HashSet<>();
  private final Map<TextFile, TotalRow> totalRows = new LinkedHashMap<>();
  private final TotalRow totalOfAllFiles = new TotalRow();

  /** An id column with another name than {@code id} is a property of that name too. */
  private final List<Heading> idProperties;

  /** The other column, if any, that sets the same property. */
  private final Map<Heading, Heading> namesakes = new LinkedHashMap<>();

  /** {@code givenLabels} is what the command line says, or empty. */
  VertexLayout(Header header, String givenLabels, VertexCatalog catalog, Dialect dialect) {
    this.header = header;
    this.catalog = catalog;
    ids = takeIds(header, givenLabels);
    labels = new Labels(header, givenLabels, ids.first(), dialect);
    idProperties =
        ids.parts().stream()
            .filter(part -> !part.name().isEmpty() && !part.isCalled("id"))
            .toList();
    if (!labels.ofEveryRow().isEmpty()) {
      declare(labels.ofEveryRow());
    }
    for (Column column : header.takeProperties(dialect)) {
      if (column.name().equals("id")) {
        throw new IllegalArgumentException(
            "only the id column may be called \"id\"; rename the other one");
      }
      idProperties.stream()
          .filter(part -> part.name().equals(column.name()))
          .forEach(part -> namesakes.put(part, column.heading()));
    }
  }

  static IdColumns takeIds(Header header, String givenLabels) {
    List<String> names = givenLabels.isEmpty() ? List.of() : List.of(givenLabels.split(":"));
    return header
        .takeIds("id")
        .or(() -> header.take(heading -> heading.isCalled("id")).map(IdColumns::of))
        .or(() ->
            header
                .take(heading -> names.stream().anyMatch(label -> heading.isCalled(label + "id")))
                .map(IdColumns::of))
        .orElseThrow(() ->
            header.lacks(
                "id column; call one \"id\", or add \":ID\" to its name"
                    + (givenLabels.isEmpty() ? ", and write --nodes LABEL=FILE" : "")));
  }

  VertexId vertex(Row row) {
    return catalog.vertex(labels.of(row).getFirst(), ids.text(row));
  }

  @Override
  public void count(Row row) {
    declare(labels.of(row));
    VertexId vertex = vertex(row);
    catalog.count(vertex, ids.first().group());
    totalRows.computeIfAbsent(row.file(), _ -> new TotalRow()).observe(row, vertex.id());
    totalOfAllFiles.observe(row, vertex.id());
    for (Heading part : idProperties) {
      var _ = idProperty(part, row, vertex);
    }
    namesakes.forEach((part, other) -> {
      if (row.value(other) != null && !row.name(other).equals(row.name(part))) {
        throw new IllegalArgumentException(
            "two columns are called %s, and differ here; rename one, or call the id's just :ID"
                .formatted(TextFile.shown(part.name())));
      }
    });
  }

  @Override
  public void settle() {
    totalRows.values().forEach(totalRow -> totalRow.refuse(header));
    totalOfAllFiles.refuse(header);
  }

  @Override
  public boolean isSkippedDuplicate(Row row) {
    return catalog.isDuplicate(vertex(row));
  }

  @Override
  public Optional<Change> change(Row row) {
    VertexId vertex = vertex(row);
    Map<String, @Nullable Object> values = header.values(row);
    for (Heading part : idProperties) {
      values.put(part.name(), idProperty(part, row, vertex));
    }
    return Optional.of(new Change.Put(vertex, Labels.update(labels.of(row), values)));
  }

  private Object idProperty(Heading part, Row row, VertexId vertex) {
    if (!ids.isComposite()) {
      return vertex.id();
    }
    String text = row.name(part);
    IdType type = IdType.of(part);
    return type == IdType.AUTO
            && !ValueType.isPlainInteger(text)
            && catalog.isToldStrings(vertex.label())
        ? text
        : type.parse(text);
  }

  private void declare(List<String> names) {
    if (declared.add(names)) {

      catalog.declare(names, ids);
    }
  }
}
