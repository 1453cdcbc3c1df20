package dev.abreast.view.operator.lookup;

import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.graph.Axis;
import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.Name;
import dev.abreast.view.operator.walk.Condition;
import dev.abreast.view.operator.walk.Constraint;
import dev.abreast.view.operator.walk.Position;
import dev.abreast.view.watch.Load;
import dev.abreast.view.watch.Measure;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The ordered indexes from which a scan of a label, or a seek by a common value, may start.
 *
 * @param filter holds a region that the scan's conditions leave
 * @param order gives the vertices in the order of the scan's {@link Screen}
 */
record IndexChoice(@Nullable Index filter, @Nullable Index order) {
  static final IndexChoice NONE = new IndexChoice(null, null);

  /** An index, with the measure of each of its fields. */
  record Index(IndexDefinition definition, List<Measure> measures) {
    static Index of(Name label, List<Measure> measures) {
      return new Index(
          new IndexDefinition(label, measures.stream().map(Measure::field).toList()), measures);
    }

    boolean isOfPlaces() {
      return measures.getFirst().axis().isOfCoordinates();
    }

    /** Its only field, unless it is of places. */
    IndexDefinition.Field field() {
      return definition.fields().getFirst();
    }

    @Override
    public String toString() {
      return measures.stream()
          .map(measure -> definition.label() + "." + Objects.toString(measure.load().name(), "id"))
          .distinct()
          .collect(Collectors.joining(" and "));
    }
  }

  /**
   * An area or a closed range is taken to hold few vertices. What lies beyond one bound may be few
   * or most, so a ranking then wants both indexes.
   */
  static IndexChoice of(Name label, List<Condition> tests, @Nullable Screen screen) {
    return of(label, tests, screen == null ? List.of() : screen.measures());
  }

  private static IndexChoice of(Name label, List<Condition> tests, List<Measure> ranked) {
    var bounds = new Bounds();
    tests.forEach(test -> bounds.add(test.constraint()));
    Index order = ranked.isEmpty() ? null : Index.of(label, ranked);
    List<Measure> closed = bounds.closed();
    if (!closed.isEmpty()) {
      return new IndexChoice(Index.of(label, closed), closed.equals(ranked) ? order : null);
    }
    List<Measure> open = bounds.open();
    if (open.isEmpty() || (order != null && open.containsAll(ranked))) {
      return new IndexChoice(open.isEmpty() ? null : order, order);
    }
    return new IndexChoice(Index.of(label, open.subList(0, 1)), order);
  }

  /**
   * Those that a seek wants behind each {@link KeyPrefix}. They follow from the text alone, since a
   * sample would tell of the vertices with other keys. So would the squares of an index of boxes,
   * and a place gets an index for each of its coordinates instead.
   */
  static IndexChoice within(Name label, List<Condition> tests, @Nullable Screen screen) {
    List<Measure> ranked = screen == null ? List.of() : screen.measuresOfVisible();
    Index filter = of(label, tests, ranked).filter;
    return new IndexChoice(
        filter == null || filter.isOfPlaces()
            ? filter
            : Index.of(label, filter.measures.subList(0, 1)),
        ranked.size() == 1 ? Index.of(label, ranked) : null);
  }

  private static final class Bounds {
    private final Set<Measure> lower = new LinkedHashSet<>();
    private final Set<Measure> upper = new LinkedHashSet<>();
    private @Nullable Position position;

    void add(@Nullable Constraint constraint) {
      if (constraint instanceof Constraint.AllOf(var parts)) {
        parts.forEach(this::add);
      } else if (constraint instanceof Constraint.Placed placed) {
        position = position == null ? placed.position() : position;
      } else if (constraint instanceof Constraint.Compare compare
          && (compare.isOrder() || compare.operator() == BinaryOperator.STARTS_WITH)) {
        var measure = new Measure(compare.load(), Axis.RANK);
        if (!compare.isOrder() || compare.isUpper()) {
          upper.add(measure);
        }
        if (!compare.isOrder() || !compare.isUpper()) {
          lower.add(measure);
        }
      }
    }

    /** A position, or two properties that have both bounds, or one thing that has. */
    List<Measure> closed() {
      if (position != null) {
        return List.of(position.x(), position.y());
      }
      List<Measure> both = lower.stream().filter(upper::contains).toList();
      List<Measure> pair =
          both.stream()
              .filter(measure -> measure.load().kind() == Load.Kind.VERTEX_PROPERTY)
              .limit(2)
              .sorted(Comparator.comparing(measure -> String.valueOf(measure.load().name())))
              .toList();
      return pair.size() == 2 ? pair : both.stream().limit(1).toList();
    }

    List<Measure> open() {
      List<Measure> all = new ArrayList<>(lower);
      all.addAll(upper);
      return all;
    }
  }
}
