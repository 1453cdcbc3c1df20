package dev.abreast.view.operator.lookup;

import dev.abreast.cypher.value.Lists;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.graph.Axis;
import dev.abreast.graph.Cursor;
import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.IndexDefinition.Field;
import dev.abreast.graph.IndexLookups;
import dev.abreast.graph.Interval;
import dev.abreast.graph.Name;
import dev.abreast.graph.Terms;
import dev.abreast.graph.memory.Scale;
import dev.abreast.model.Ranks;
import dev.abreast.view.eval.Code;
import dev.abreast.view.eval.Scalar;
import dev.abreast.view.operator.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Some keys that a seek's indexes have as their prefix. Under a policy, a seek has one for each way
 * to be visible, so that a filter or an order picks among visible vertices alone.
 */
public final class KeyPrefix {
  /** With more groups than this, a seek goes through all that its source leads to. */
  private static final int MOST_GROUPS = Scale.of(4096, 6);

  private static final Field ID = new Field(null, Axis.RANK);
  private static final Interval ODD = new Interval(Ranks.NULL, Ranks.NULL);

  /**
   * One field of the prefix.
   *
   * @param values gives the list of those that it may have. Null if that is the seek's source
   */
  public record Key(Field field, @Nullable Code values) {}

  /** The vertices that have one value for each key. */
  record Group(KeyPrefix prefix, List<@Nullable Object> values) {
    /** All of them, if its prefix is not exact. */
    Consumer<Cursor> whole(IndexLookups lookups) {
      return within(lookups, ID, Interval.ALL, false);
    }

    Consumer<Cursor> within(IndexLookups lookups, Field field, Interval range, boolean descends) {
      return cursor ->
          lookups.verticesWithin(prefix.indexOf(field), values, range, descends, cursor);
    }

    /** Those with a term of a field on {@link Axis#HASH}. */
    Consumer<Cursor> with(IndexLookups lookups, Field field, Object term) {
      IndexDefinition index = prefix.indexOf(field);
      if (field.terms().areStarts()) {
        Interval range = term instanceof String start ? Interval.ofStart(start) : ODD;
        return values.isEmpty() && term instanceof String start
            ? cursor -> lookups.verticesStarting(index, start, cursor)
            : values.isEmpty()
                ? cursor -> lookups.verticesWith(index, term, cursor)
                : within(lookups, field, range, false);
      }
      if (values.isEmpty()) {
        return cursor -> lookups.verticesWith(index, term, cursor);
      }
      List<@Nullable Object> all = new ArrayList<>(values);
      all.add(term);
      return index.isOfTuples()
          ? cursor -> lookups.verticesWith(index, all, cursor)
          : cursor -> lookups.verticesWithin(index, all, Interval.ALL, false, cursor);
    }
  }

  /** Whether all its vertices are visible. Otherwise its groups are walked whole, by their ids. */
  final boolean isExact;

  private final Name label;
  private final List<Code> gates;
  private final List<Key> keys;

  /** It has no vertices unless the gates hold. Each key's field is on {@link Axis#GROUP}. */
  public KeyPrefix(Name label, List<Code> gates, List<Key> keys, boolean isExact) {
    this.label = label;
    this.gates = gates;
    this.keys = keys;
    this.isExact = isExact;
  }

  /** That of a seek's own property. */
  public static KeyPrefix ofSource(Name label, Name property) {
    var key = new Key(new Field(property, Axis.GROUP), null);
    return new KeyPrefix(label, List.of(), List.of(key), true);
  }

  /** The index that it needs for a filter or an order on a field. */
  IndexDefinition indexOf(Field field) {
    if (isExact && keys.size() == 1 && keys.getFirst().values == null) {
      Field key = keys.getFirst().field;
      if (key.terms() == Terms.VALUE && key.property() != null) {
        return IndexDefinition.prefixed(label, key.property(), field);
      }
    }
    Stream<Field> last = Stream.of(isExact ? field : ID);
    return new IndexDefinition(label, Stream.concat(keys.stream().map(Key::field), last).toList());
  }

  /** The place among its keys of a field's own value, or -1. */
  int placeOf(Field field) {
    return field.terms() == Terms.VALUE
        ? keys.stream().map(Key::field).toList().indexOf(new Field(field.property(), Axis.GROUP))
        : -1;
  }

  Stream<Code> codes() {
    return Stream.concat(
        gates.stream(), keys.stream().flatMap(key -> Stream.ofNullable(key.values)));
  }

  /** Adds its groups for a source, or returns false if there would be too many. */
  boolean addGroups(Run run, Object source, List<Group> groups) {
    if (!isOpen(run)) {
      return true;
    }
    List<List<@Nullable Object>> tuples = List.of(List.of());
    for (Key key : keys) {
      List<?> values =
          key.values == null ? List.of(source) : Lists.unwind(key.values.scalar().eval(run));
      if (groups.size() + (long) tuples.size() * values.size() > MOST_GROUPS) {
        return false;
      }
      List<List<@Nullable Object>> longer = new ArrayList<>();
      for (List<@Nullable Object> start : tuples) {
        for (Object value : values) {
          longer.add(new ArrayList<>(start));
          longer.getLast().add(value);
        }
      }
      tuples = longer;
    }
    for (List<@Nullable Object> tuple : tuples) {
      groups.add(new Group(this, tuple));
    }
    return true;
  }

  private boolean isOpen(Run run) {
    try {
      return gates.stream().allMatch(gate -> Scalar.accepts(gate.scalar(), run));
    } catch (QueryError _) {
      return false;
    }
  }
}
