package dev.abreast.transfer;

import static dev.abreast.transfer.TextFile.shown;

import dev.abreast.model.Limits;
import dev.abreast.model.Update;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The labels of a table's vertices: those on the command line, then any in the id's heading, then
 * the row's own. The first is the one that a vertex is known by.
 */
final class Labels {
  private static final Pattern OTHER_DELIMITER = Pattern.compile("[;|,]");

  /** Few tables have more combinations than this; past it they are worked out for each row. */
  private static final int MAX_REMEMBERED = 10_000;

  private final Set<String> common = new LinkedHashSet<>();
  private final List<Heading> columns;
  private final Dialect dialect;
  private final Map<List<String>, List<String>> remembered = new HashMap<>();
  private final List<String> ofEveryRow;

  /** {@code given} is what the command line says, such as {@code Ferry:Boat}, or empty. */
  Labels(Header header, String given, Heading idColumn, Dialect dialect) {
    this.dialect = dialect;
    columns = header.takeAllOfType("label");
    addAll(given, common);
    addAll(idColumn.option("label"), common);
    if (common.isEmpty() && columns.isEmpty()) {
      if (idColumn.group().isEmpty()) {
        throw header.lacks("label; write --nodes LABEL=FILE");
      }
      common.add(idColumn.group());
    }
    ofEveryRow = List.copyOf(common);
  }

  List<String> ofEveryRow() {
    return ofEveryRow;
  }

  List<String> of(Row row) {
    if (columns.isEmpty()) {
      return ofEveryRow;
    }
    List<String> fields = new ArrayList<>(columns.size());
    columns.forEach(column -> fields.add(row.name(column)));
    return remembered.size() < MAX_REMEMBERED
        ? remembered.computeIfAbsent(fields, this::with)
        : with(fields);
  }

  /** The update that gives a vertex these properties, and all its labels after the first. */
  static Update update(List<String> labels, Map<String, @Nullable Object> properties) {
    Update update = Update.setting(properties);
    return labels.size() == 1 ? update : update.addingLabels(labels.subList(1, labels.size()));
  }

  private List<String> with(List<String> fields) {
    Set<String> labels = new LinkedHashSet<>(common);
    for (String field : fields) {
      for (String element : dialect.elements(field)) {
        if (OTHER_DELIMITER.matcher(element).find()) {
          throw new IllegalArgumentException(
              "%s looks like several labels; pass --array-delimiter with the character between them"
                  .formatted(shown(element)));
        }
        addAll(element, labels);
      }
    }
    if (labels.isEmpty()) {
      throw new IllegalArgumentException(
          "this row has no label; --nodes LABEL=FILE gives one to every row");
    }
    return List.copyOf(labels);
  }

  private static void addAll(String text, Set<String> labels) {
    for (String label : text.split(":", -1)) {
      if (!label.isBlank()) {
        labels.add(IdType.checkLength(label.strip(), "label", Limits.NAME_BYTES));
      }
    }
  }
}
