package dev.abreast.transfer;

import static java.util.stream.Collectors.joining;

import dev.abreast.model.Update;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The columns of a CSV file. Those that aren't taken for another purpose are properties. */
final class Header {
  private final List<Heading> free = new ArrayList<>();
  private final List<Column> properties = new ArrayList<>();
  private final String text;

  Header(List<String> fields) {
    text = TextFile.shown(String.join(",", fields));
    for (String field : fields) {
      free.add(Heading.parse(free.size(), field));
    }
    free.removeIf(heading -> heading.type().equals("ignore"));
  }

  /** Takes the first column that fits. */
  Optional<Heading> take(Predicate<Heading> fits) {
    Optional<Heading> found = free.stream().filter(fits).findFirst();
    found.ifPresent(free::remove);
    return found;
  }

  Optional<Heading> takeType(String type) {
    return take(heading -> heading.type().equals(type));
  }

  IllegalArgumentException lacks(String what) {
    return new IllegalArgumentException(
        "the header, %s, has no %s. If this is not the header, remove all lines above that"
            .formatted(text, what));
  }

  /** Makes properties of the columns that are left. */
  List<Column> takeProperties(boolean decimalComma) {
    Set<String> names = new HashSet<>();
    for (Heading heading : free) {
      if (!heading.name().isEmpty() && !names.add(heading.name())) {
        throw new IllegalArgumentException(
            "two columns are called " + TextFile.shown(heading.name()));
      }
      properties.add(new Column(heading, decimalComma));
    }
    return properties;
  }

  void observe(long line, List<String> row) {
    for (Column column : properties) {
      column.observe(line, row);
    }
  }

  /** Settles the columns' types, once every row has been observed. */
  void settle(TextFile file) {
    properties.forEach(column -> column.settle(file));
  }

  /** A row's properties, in a map that the caller may add to. An empty field sets nothing. */
  Map<String, @Nullable Object> values(List<String> row) {
    Map<String, @Nullable Object> values = HashMap.newHashMap(properties.size());
    for (Column column : properties) {
      column.putValue(row, values);
    }
    return values;
  }

  Update update(List<String> row) {
    return properties.isEmpty() ? Update.NONE : Update.setting(values(row));
  }

  /** The properties with their types, and a line for each that may be a surprise. */
  List<String> describe() {
    String list =
        properties.stream().map(Column::describe).flatMap(Optional::stream).collect(joining(", "));
    List<String> lines = new ArrayList<>(list.isEmpty() ? List.of() : List.of("  " + list));
    properties.forEach(column -> column.note().ifPresent(note -> lines.add("  note: " + note)));
    String awkward =
        properties.stream()
            .map(Column::name)
            .filter(name -> !name.isEmpty() && !name.matches("[\\p{Ll}_][\\p{L}\\p{N}_]*"))
            .map(name -> "x." + inCypher(name))
            .collect(joining(", "));
    if (!awkward.isEmpty()) {
      lines.add("  note: names are kept as written, so queries must write " + awkward);
    }
    return lines;
  }

  private static String inCypher(String name) {
    return name.matches("\\p{L}[\\p{L}\\p{N}_]*")
        ? name
        : "`" + name.replace("`", "``").replaceAll("\\p{Cc}", "?") + "`";
  }

  static int chars(List<String> row) {
    int chars = 0;
    for (String field : row) {
      chars += field.length();
    }
    return chars;
  }
}
