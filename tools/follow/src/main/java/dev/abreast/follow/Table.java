package dev.abreast.follow;

import dev.abreast.follow.Catalog.Column;
import dev.abreast.follow.Catalog.Relation;
import dev.abreast.model.Change;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.Limits;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.protocol.ValueJson;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the rows of one table into changes. A row has a value for each of {@link #columns}:
 * PostgreSQL's text, null, {@link #UNCHANGED} or a {@link Stored}.
 */
final class Table {
  /** A large value that an update left alone, which PostgreSQL does not send again. */
  static final Object UNCHANGED = new Object();

  /** What a value may take, as JSON or stored. The rest of a request is for its id and guard. */
  private static final int MOST_JSON_BYTES = Limits.REQUEST_BYTES - (16 << 10);

  private static final int STORED_DOUBLE_BYTES = 1 + Double.BYTES;

  /** No text of fewer characters comes near that, whatever its type. */
  private static final int SMALL_CHARS = MOST_JSON_BYTES / 32;

  private static final String NULL_MARK_PREFIX = "_null_";

  /** A value that was read back from the graph. */
  record Stored(Object value) {}

  record Property(String name, int place, ColumnValues values) {}

  /** A place in the row, and the column of a key that the value there names. */
  record KeyPart(int place, Column column) {}

  /** The columns that name a vertex. */
  record End(String label, List<KeyPart> parts) {}

  record Reference(String type, End to) {}

  final Relation relation;
  final List<Column> columns;
  final List<Property> properties;

  /** The row's vertex, or where its edge starts. */
  final End start;

  /** The rest of the row's edge, or null if the row is a vertex. */
  final @Nullable Reference link;

  /** The edges of a row that is a vertex. */
  final List<Reference> references;

  /** The {@link #nullMarksOf} all references. */
  private final Map<Integer, String> nullMarks = new HashMap<>();

  Table(
      Relation relation,
      List<Column> columns,
      List<Property> properties,
      End start,
      @Nullable Reference link,
      List<Reference> references) {
    this.relation = relation;
    this.columns = columns;
    this.properties = properties;
    this.start = start;
    this.link = link;
    this.references = references;
    references.forEach(reference -> nullMarks.putAll(nullMarksOf(reference.to())));
  }

  boolean hasEdges() {
    return link != null || !references.isEmpty();
  }

  /** The row's {@link VertexId} or {@link EdgeId}. */
  Object key(@Nullable Object[] row) {
    VertexId from = vertex(start, row);
    VertexId to = link == null ? from : vertex(link.to(), row);
    if (from == null || to == null) {
      throw CannotFollow.withoutNewCopy("a row of " + relation.name() + " came without its key");
    }
    return link == null ? from : new EdgeId(from, link.type(), to);
  }

  static Change removal(Object key) {
    return key instanceof EdgeId edge
        ? new Change.Unlink(new EdgePattern(edge.from(), edge.type(), edge.to(), edge.key()))
        : new Change.Delete((VertexId) key);
  }

  /**
   * Writes the row's vertex, if it is one.
   *
   * @param isNew whether the graph has nothing of the row yet
   */
  void writeVertex(Object key, @Nullable Object[] row, boolean isNew, Consumer<Change> out) {
    if (key instanceof VertexId vertex) {
      out.accept(new Change.Put(vertex, update(row, isNew)));
    }
  }

  /** Writes the row's edges. Their ends must have been written, and any to other ends removed. */
  void writeEdges(Object key, @Nullable Object[] row, boolean isNew, Consumer<Change> out) {
    if (key instanceof EdgeId edge) {
      out.accept(new Change.Link(edge, update(row, isNew)));
      return;
    }
    for (Reference reference : references) {
      VertexId to = isUnchanged(reference.to(), row) ? null : vertex(reference.to(), row);
      if (to != null) {
        out.accept(new Change.Link(new EdgeId((VertexId) key, reference.type(), to), Update.NONE));
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // UNCHANGED is a mark.
  static boolean isUnchanged(@Nullable Object value) {
    return value == UNCHANGED;
  }

  static boolean isUnchanged(End end, @Nullable Object[] row) {
    for (KeyPart part : end.parts()) {
      if (!isUnchanged(row[part.place()])) {
        return false;
      }
    }
    return true;
  }

  private Update update(@Nullable Object[] row, boolean isNew) {
    Map<String, @Nullable Object> set = HashMap.newHashMap(properties.size());
    nullMarks.forEach((place, name) -> {
      if (row[place] == null) {
        set.put(name, true);
      } else if (!isNew) {
        set.put(name, null);
      }
    });
    for (Property property : properties) {
      Object value = row[property.place()];
      if (value instanceof String text) {
        set.put(property.name(), valueOf(property, text));
      } else if (value instanceof Stored stored) {
        set.put(property.name(), stored.value());
      } else if (value == null && !isNew) {
        set.put(property.name(), null);
      }
    }
    return Update.setting(set);
  }

  static long chars(@Nullable Object[] row) {
    long chars = 0;
    for (Object value : row) {
      chars += value instanceof String text ? text.length() : 0;
    }
    return chars;
  }

  /** Throws for a value that by itself fits no vertex or edge. */
  private static Object valueOf(Property property, String text) {
    if (text.length() <= MOST_JSON_BYTES) {
      Object value = property.values().parse(text);
      if (text.length() <= SMALL_CHARS || bytesOf(value) <= MOST_JSON_BYTES) {
        return value;
      }
    }
    throw property.values().tooLarge();
  }

  /** The larger of its sizes as JSON and as stored. Only a double is much shorter as JSON. */
  private static long bytesOf(Object value) {
    long doubles =
        value instanceof List<?> list ? list.stream().filter(Double.class::isInstance).count() : 0;
    return Math.max(ValueJson.encode(value).length, doubles * STORED_DOUBLE_BYTES);
  }

  CannotFollow keyLeftOut(int place) {
    return CannotFollow.withoutNewCopy(
        "PostgreSQL left the long key %s.%s out of an update; give the table REPLICA IDENTITY FULL"
            .formatted(relation.name(), columns.get(place).name()));
  }

  /** Null if a column is. */
  @Nullable VertexId vertex(End end, @Nullable Object[] row) {
    if (hasNull(end, row)) {
      return null;
    }
    List<Object> parts = new ArrayList<>(end.parts().size());
    for (KeyPart part : end.parts()) {
      Object value = row[part.place()];
      if (!((value instanceof Stored stored ? stored.value() : value) instanceof String text)) {
        throw keyLeftOut(part.place());
      }
      Column own = columns.get(part.place());
      boolean isPadded = own.baseType().equals("bpchar") && !own.isArray();
      parts.add(
          ColumnValues.id(
              part.column(),
              isPadded
                  ? ColumnValues.unpadded(text)
                  : ColumnValues.spelledFor(part.column(), text)));
    }
    return new VertexId(end.label(), Ids.of(parts));
  }

  static boolean hasNull(End end, @Nullable Object[] row) {
    for (KeyPart part : end.parts()) {
      if (row[part.place()] == null) {
        return true;
      }
    }
    return false;
  }

  /** The texts that name a vertex, by their places in a row. None, if its id doesn't hold them. */
  static Map<Integer, String> texts(End end, VertexId vertex) {
    List<String> parts = Ids.parts(vertex.id(), end.parts().size());
    Map<Integer, String> texts = new HashMap<>();
    for (int i = 0; i < parts.size(); i++) {
      texts.put(end.parts().get(i).place(), parts.get(i));
    }
    return texts;
  }

  /** The properties that hold columns of an end. */
  List<Property> propertiesOf(End end) {
    return properties.stream()
        .filter(property -> end.parts().stream().anyMatch(part -> part.place() == property.place()))
        .toList();
  }

  /** The names of all the properties that a row may get. */
  List<String> names() {
    return Stream.concat(properties.stream().map(Property::name), nullMarks.values().stream())
        .toList();
  }

  static String nullMarkOf(String column) {
    return NULL_MARK_PREFIX + column;
  }

  /** Those of {@link #nullMarksOf} for all its foreign keys. */
  Map<Integer, String> nullMarks() {
    return nullMarks;
  }

  /**
   * For each place of an end that is neither a property nor in the id, the property that is true
   * while it is null. Nothing else would show that an edge at such a row is not the row's own.
   */
  Map<Integer, String> nullMarksOf(End end) {
    Map<Integer, String> marks = new HashMap<>();
    for (KeyPart part : end.parts()) {
      marks.put(part.place(), nullMarkOf(columns.get(part.place()).name()));
    }
    properties.forEach(property -> marks.remove(property.place()));
    start.parts().forEach(part -> marks.remove(part.place()));
    return marks;
  }

  /** Whether an end names this vertex, as far as a row's stored properties tell. */
  boolean mayName(End end, Map<?, ?> stored, VertexId vertex) {
    @Nullable Object[] row = rowNaming(end, vertex);
    for (Property property : propertiesOf(end)) {
      Object value = stored.get(property.name());
      if (value instanceof String || value instanceof Long) {
        row[property.place()] = value.toString();
      } else if (value == null
          || (row[property.place()] instanceof String text
              && !property
                  .values()
                  .isKey(ColumnValues.spelledFor(columns.get(property.place()), text), value))) {
        return false;
      }
    }
    return agrees(end, row, vertex);
  }

  /** Whether the type of the key allows for a row with this vertex's id. */
  boolean mayHave(VertexId vertex) {
    return agrees(start, rowNaming(start, vertex), vertex);
  }

  private @Nullable Object[] rowNaming(End end, VertexId vertex) {
    @Nullable Object[] row = new Object[columns.size()];
    texts(end, vertex).forEach((place, text) -> row[place] = text);
    return row;
  }

  /** A null in the row stands for a value that is not known. */
  private boolean agrees(End end, @Nullable Object[] row, VertexId vertex) {
    try {
      return hasNull(end, row) || vertex.equals(vertex(end, row));
    } catch (NumberFormatException _) {
      return false; // The id is no value of the key's type.
    }
  }

  /** Whether a vertex or an edge has the properties of a row, apart from any {@link #UNCHANGED}. */
  boolean matches(@Nullable Object[] row, Map<?, ?> stored) {
    return properties.stream()
        .filter(property -> !isUnchanged(row[property.place()]))
        .allMatch(property ->
            row[property.place()] instanceof String text
                ? property.values().matches(text, stored.get(property.name()))
                : stored.get(property.name()) == null);
  }

  /** Takes the values that an update left out from an earlier state of the row. */
  static void fill(@Nullable Object[] values, @Nullable Object @Nullable [] from) {
    for (int i = 0; from != null && i < values.length; i++) {
      if (isUnchanged(values[i]) && from[i] != null) {
        values[i] = from[i];
      }
    }
  }
}
