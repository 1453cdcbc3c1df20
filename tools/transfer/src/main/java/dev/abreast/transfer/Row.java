package dev.abreast.transfer;

import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A row of a CSV file. A field with no value is null. */
record Row(TextFile file, long line, List<@Nullable String> fields, BitSet quoted) {
  @Nullable String value(Heading column) {
    return fields.get(column.index());
  }

  /** A field that names something, such as an id or a label: without space around it, or empty. */
  String name(Heading column) {
    String text = value(column);
    return text == null || wasQuoted(column) ? Objects.toString(text, "") : text.strip();
  }

  boolean wasQuoted(Heading column) {
    return quoted.get(column.index());
  }

  /** Whether its quotes mark a field as text, since the row has others with none. */
  boolean isMarkedAsText(Heading column) {
    return wasQuoted(column) && quoted.cardinality() < fields.size();
  }

  int chars() {
    int chars = 0;
    for (String field : fields) {
      chars += field == null ? 0 : field.length();
    }
    return chars;
  }

  IllegalArgumentException fault(String problem) {
    return file.fault(line, problem);
  }
}
