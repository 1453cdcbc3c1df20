package dev.abreast.graph.decide;

import dev.abreast.cypher.ast.KeyField;
import dev.abreast.cypher.value.Equality;
import dev.abreast.graph.Terms;
import dev.abreast.transaction.Data.Index;
import dev.abreast.transaction.Data.Vertex;
import dev.abreast.transaction.Span;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Works out the groups of an ordered index, whose fields are {@link KeyField}s. */
final class Groups {
  private Groups() {}

  /** A span's group, as the index files it. */
  static List<@Nullable Object> of(Span span) {
    List<@Nullable Object> keys = new ArrayList<>(span.group());
    for (int i = 0; i < keys.size(); i++) {
      if (KeyField.isOfElements(span.index().groups().get(i))) {
        keys.set(i, keys.get(i) == null ? Terms.ODD : Equality.groupKey(keys.get(i)));
      }
    }
    return keys;
  }

  /** Those that a vertex is in. */
  static List<List<@Nullable Object>> of(Vertex vertex, Index index, Source data) {
    List<List<@Nullable Object>> groups = List.of(List.of());
    for (String field : index.groups()) {
      List<List<@Nullable Object>> longer = new ArrayList<>();
      for (Object key : keysOf(vertex, field, data)) {
        for (List<@Nullable Object> start : groups) {
          longer.add(new ArrayList<>(start));
          longer.getLast().add(key);
        }
      }
      groups = longer;
    }
    return groups;
  }

  /** What a vertex is filed under in one field. */
  static Set<?> keysOf(Vertex vertex, String field, Source data) {
    String label = KeyField.labelIn(field);
    if (label != null) {
      data.charge(data.stepsForOtherLabels(vertex));
      return Collections.singleton(data.otherLabels(vertex).contains(label) ? true : null);
    }
    Object value = data.paidProperty(vertex, KeyField.propertyIn(field));
    return KeyField.isOfElements(field)
        ? Terms.ELEMENTS.keysOf(value)
        : Collections.singleton(value);
  }

  /** Whether a field is a property's own value. */
  static boolean isPlain(String field) {
    return !KeyField.isOfElements(field) && KeyField.labelIn(field) == null;
  }
}
