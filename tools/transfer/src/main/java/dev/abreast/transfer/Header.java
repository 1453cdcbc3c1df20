package dev.abreast.transfer;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import dev.abreast.model.Update;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The columns of a CSV file. Those that aren't taken for another purpose are properties. */
final class Header {
  private static final Set<String> ROLES =
      Set.of("id", "start_id", "end_id", "label", "type", "key", "ignore");

  /** The roles that are also common words in vocabularies, and the prefixes of those. */
  private static final Set<String> WORD_ROLES = Set.of("label", "type", "key");

  private static final Set<String> VOCABULARIES =
      Set.of(
          "rdf", "rdfs", "owl", "skos", "dc", "dct", "dcterms", "foaf", "schema", "og", "xsi",
          "xlink");

  private final List<Heading> all = new ArrayList<>();
  private final List<Heading> free = new ArrayList<>();
  private final List<Heading> taken = new ArrayList<>();
  private final List<Column> properties = new ArrayList<>();
  private final List<String> notes = new ArrayList<>();
  private final String text;
  private boolean hasSpacedName;

  Header(List<String> fields) {
    text = TextFile.shown(String.join(",", fields));
    fields.forEach(field -> all.add(Heading.parse(all.size(), field)));
    // Beside dc:creator, dc:date and dc:type are names too.
    Set<String> prefixes =
        all.stream().filter(Header::hasNoKnownType).map(Heading::name).collect(toSet());
    all.replaceAll(heading ->
        (!heading.type().isEmpty() && prefixes.contains(heading.name()))
                || (mayBeWord(heading) && VOCABULARIES.contains(heading.name()))
            ? asName(heading)
            : heading);
    for (Heading heading : all) {
      heading.checkOptions();
      if (mayBeWord(heading)) {
        notes.add(
            "%s gives each row's %s, and is no property; a type after it, such as :string, makes it one"
                .formatted(TextFile.shown(heading.text()), heading.type()));
      }
    }
    putAllBack();
  }

  static boolean hasNoKnownType(Heading heading) {
    return !heading.name().isEmpty()
        && !heading.type().isEmpty()
        && !ROLES.contains(heading.type())
        && ValueType.named(heading.type().replace("[]", "")) == null;
  }

  /** Such as {@code rdfs:label}, but not {@code kind:LABEL}. */
  private static boolean mayBeWord(Heading heading) {
    return !heading.name().isEmpty()
        && WORD_ROLES.contains(heading.type())
        && heading.text().endsWith(heading.type());
  }

  private Heading asName(Heading heading) {
    notes.add(
        "%s is taken as a name, with no type in it".formatted(TextFile.shown(heading.text())));
    return heading.asName();
  }

  void putAllBack() {
    taken.clear();
    free.clear();
    all.stream().filter(heading -> !heading.type().equals("ignore")).forEach(free::add);
  }

  void ignoreRest() {
    free.clear();
  }

  List<Heading> free() {
    return free;
  }

  /** The column with this name, whether or not it is free. */
  Optional<Heading> find(String name) {
    return all.stream().filter(heading -> heading.name().equals(name)).findFirst();
  }

  Optional<Heading> peek(Predicate<Heading> fits) {
    return free.stream().filter(fits).findFirst();
  }

  /** Takes the first column that fits. */
  Optional<Heading> take(Predicate<Heading> fits) {
    Optional<Heading> found = peek(fits);
    found.ifPresent(free::remove);
    found.ifPresent(taken::add);
    return found;
  }

  Optional<Heading> takeType(String type) {
    return take(heading -> heading.type().equals(type));
  }

  List<Heading> takeAllOfType(String type) {
    List<Heading> found = free.stream().filter(heading -> heading.type().equals(type)).toList();
    free.removeAll(found);
    taken.addAll(found);
    return found;
  }

  Optional<IdColumns> takeIds(String type) {
    return Optional.of(takeAllOfType(type)).filter(parts -> !parts.isEmpty()).map(IdColumns::new);
  }

  IllegalArgumentException lacks(String what) {
    return new IllegalArgumentException(
        "the header, %s, has no %s. If this is not the header, remove all lines above that, or if the file has none, give it with --header"
            .formatted(text, what));
  }

  /** Makes properties of the columns that are left. */
  List<Column> takeProperties(Dialect dialect) {
    Set<String> names = new HashSet<>();
    for (Heading left : free) {
      Heading heading = ROLES.contains(left.type()) && !left.name().isEmpty() ? asName(left) : left;
      if (!heading.name().isEmpty() && !names.add(heading.name())) {
        throw new IllegalArgumentException(
            "two columns are called " + TextFile.shown(heading.name()));
      }
      properties.add(new Column(heading, dialect));
    }
    return properties;
  }

  void observe(Row row) {
    for (Column column : properties) {
      column.observe(row);
    }
    for (int i = 0; i < taken.size() && !hasSpacedName; i++) {
      String field = row.value(taken.get(i));
      if (field != null && field.length() != row.name(taken.get(i)).length()) {
        hasSpacedName = true;
        notes.add(
            "space around an id, label, type or key is dropped unless it is quoted, as from %s on line %d"
                .formatted(TextFile.shown(field), row.line()));
      }
    }
  }

  /** Settles the columns' types, once every row has been observed. */
  void settle() {
    properties.forEach(Column::settle);
  }

  /** About what a row's properties take in a request, besides the text of their values. */
  int overheadBytes(Row row) {
    int bytes = 0;
    for (Column column : properties) {
      bytes += column.overheadBytes(row);
    }
    return bytes;
  }

  /** Whether the last row has, in some column, the sum of those above it. */
  boolean hasSum(Row last) {
    return properties.stream().anyMatch(column -> column.endsWithSum(last));
  }

  /** A row's properties, in a map that the caller may add to. An empty field sets nothing. */
  Map<String, @Nullable Object> values(Row row) {
    Map<String, @Nullable Object> values = HashMap.newHashMap(properties.size());
    for (Column column : properties) {
      column.putValue(row, values);
    }
    return values;
  }

  Update update(Row row) {
    return properties.isEmpty() ? Update.NONE : Update.setting(values(row));
  }

  /** The properties with their types, and a line for each that may be a surprise. */
  List<String> describe() {
    String list =
        properties.stream().map(Column::describe).flatMap(Optional::stream).collect(joining(", "));
    List<String> lines = new ArrayList<>(list.isEmpty() ? List.of() : List.of("  " + list));
    Stream.concat(notes.stream(), properties.stream().flatMap(column -> column.notes().stream()))
        .forEach(note -> lines.add("  note: " + note));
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
        : "`" + TextFile.plain(name.replace("`", "``")) + "`";
  }
}
