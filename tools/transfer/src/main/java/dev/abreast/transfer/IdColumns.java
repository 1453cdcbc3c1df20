package dev.abreast.transfer;

import static java.util.stream.Collectors.joining;

import java.util.List;

/** The columns that hold a vertex's id. Several make a composite id, such as {@code "eu:17"}. */
record IdColumns(List<Heading> parts) {
  static IdColumns of(Heading column) {
    return new IdColumns(List.of(column));
  }

  Heading first() {
    return parts.getFirst();
  }

  boolean isComposite() {
    return parts.size() > 1;
  }

  /** The id as text, which is empty if any of its parts is. */
  String text(Row row) {
    if (!isComposite()) {
      return row.name(first());
    }
    return parts.stream().anyMatch(part -> row.name(part).isEmpty())
        ? ""
        : parts.stream()
            .map(part -> row.name(part).replace("\\", "\\\\").replace(":", "\\:"))
            .collect(joining(":"));
  }
}
