package dev.abreast.view.rowview;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.value.Bounds;
import dev.abreast.cypher.value.Entities;
import dev.abreast.cypher.value.Equality;
import dev.abreast.cypher.value.Lists;
import dev.abreast.cypher.value.Logic;
import dev.abreast.cypher.value.Quantifier;
import dev.abreast.graph.Name;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The kinds of {@link Term} that take more than a line. Any error ends the whole evaluation, so
 * none has to tell which error counts.
 */
final class Terms {
  private Terms() {}

  /**
   * {@code subject.name}.
   *
   * @param known the site whose sieve knows of this read, if any
   * @param isFlag whether only its outline is wanted, so that its length takes no time
   */
  record Property(Term subject, Name name, long mask, @Nullable Site known, boolean isFlag)
      implements Term {
    @Override
    public @Nullable Object eval(RowFrame frame) {
      Object owner = subject.eval(frame);
      if (owner instanceof FoundVertex vertex) {
        frame.watch(vertex, mask, known);
        return isFlag
            ? frame.graph.vertexOutline(vertex.vertex, name)
            : frame.chargeFor(frame.records.property(vertex.record(), name));
      }
      if (owner instanceof FoundEdge edge) {
        frame.watch(edge, mask);
        return isFlag
            ? frame.graph.edgeOutline(edge.edge, name)
            : frame.chargeFor(frame.graph.edgeProperty(edge.edge, name));
      }
      return Entities.property(owner, name.text(), frame);
    }
  }

  /** {@code subject.id}, which for a vertex is no stored property. */
  static Term id(Term subject) {
    return frame -> {
      Object owner = subject.eval(frame);
      // A sieve may come to a source's vertex at a revision that lacks it.
      return owner instanceof FoundVertex vertex && vertex.isThere()
          ? frame.records.id(vertex.record())
          : Entities.property(owner, Entities.ID, frame);
    };
  }

  static Term hasLabel(Term subject, LabelTest label) {
    return frame -> {
      Object owner = subject.eval(frame);
      return owner instanceof FoundVertex vertex
          ? Boolean.valueOf(label.accepts(frame, vertex))
          : Entities.hasLabel(owner, label.name().text(), frame);
    };
  }

  /** AND, which false decides, or OR, which true does. */
  static Term junction(Term[] operands, boolean deciding) {
    return frame -> {
      boolean isUnknown = false;
      for (Term operand : operands) {
        Boolean truth = Logic.truth(operand.eval(frame));
        if (truth != null && truth == deciding) {
          return truth;
        }
        isUnknown |= truth == null;
      }
      return isUnknown ? null : Boolean.valueOf(!deciding);
    };
  }

  static Term coalesce(Term[] operands) {
    return frame -> {
      Object value = null;
      for (int i = 0; value == null && i < operands.length; i++) {
        value = operands[i].eval(frame);
      }
      return value;
    };
  }

  /** Its parts are the subject if there is one, each test and its result, and the last result. */
  static Term choice(boolean hasSubject, Term[] parts) {
    return frame -> {
      Object subject = hasSubject ? frame.chargeFor(parts[0].eval(frame)) : null;
      for (int i = hasSubject ? 1 : 0; i < parts.length - 1; i += 2) {
        Object test = parts[i].eval(frame);
        if (Logic.accepts(hasSubject ? Equality.equal(subject, frame.chargeFor(test)) : test)) {
          return parts[i + 1].eval(frame);
        }
      }
      return parts[parts.length - 1].eval(frame);
    };
  }

  static @Nullable Object[] all(Term[] terms, RowFrame frame) {
    @Nullable Object[] values = new Object[terms.length];
    for (int i = 0; i < values.length; i++) {
      values[i] = frame.chargeFor(terms[i].eval(frame));
    }
    return values;
  }

  static Term list(Term[] elements) {
    return frame -> Bounds.checked(Arrays.asList(all(elements, frame)));
  }

  static Term map(List<String> keys, Term[] values) {
    return frame -> {
      Map<String, @Nullable Object> map = new LinkedHashMap<>();
      for (int i = 0; i < values.length; i++) {
        map.put(keys.get(i), frame.chargeFor(values[i].eval(frame)));
      }
      return Bounds.checked(map);
    };
  }

  static Term comprehension(Term list, int element, Term filter, Term result) {
    return frame -> {
      List<?> elements = elements(list, frame);
      if (elements == null) {
        return null;
      }
      List<@Nullable Object> results = new ArrayList<>();
      for (Object each : elements) {
        frame.slots[element] = each;
        if (Logic.accepts(filter.eval(frame))) {
          results.add(frame.chargeFor(result.eval(frame)));
        }
      }
      return Bounds.checked(results);
    };
  }

  static Term quantified(Quantifier quantifier, Term list, int element, Term test) {
    return frame -> {
      List<?> elements = elements(list, frame);
      return elements == null
          ? null
          : quantifier.over(
              elements,
              each -> {
                frame.slots[element] = each;
                return test.eval(frame);
              });
    };
  }

  static Term reduce(Term initial, Term list, int accumulator, int element, Term step) {
    return frame -> {
      Object total = initial.eval(frame);
      List<?> elements = elements(list, frame);
      if (elements == null) {
        return null;
      }
      for (Object each : elements) {
        frame.slots[accumulator] = total;
        frame.slots[element] = each;
        total = step.eval(frame);
      }
      return total;
    };
  }

  private static @Nullable List<?> elements(Term list, RowFrame frame) {
    List<?> elements = Lists.orNull(list.eval(frame));
    frame.charge(elements == null ? 0 : elements.size());
    return elements;
  }

  /** How many rows some steps give, or with {@code stopsAtOne}, whether they give any. */
  static Term count(List<Step> body, int counter, boolean stopsAtOne) {
    Step first =
        Step.link(
            body,
            Step.sink(frame -> {
              frame.counts[counter]++;
              return !stopsAtOne;
            }));
    return frame -> {
      frame.counts[counter] = 0;
      first.run(frame);
      return Long.valueOf(frame.counts[counter]);
    };
  }

  private static final class Collected {
    final List<@Nullable Object> values = new ArrayList<>();
  }

  /** One slot of the rows that some steps give. It keeps them in the slot {@code state}. */
  static Term collect(List<Step> body, int column, int state) {
    Step first =
        Step.link(
            body,
            Step.sink(frame ->
                ((Collected) requireNonNull(frame.slots[state]))
                    .values.add(frame.keep(frame.chargeFor(frame.slots[column])))));
    return frame -> {
      var collected = new Collected();
      frame.slots[state] = collected;
      first.run(frame);
      return Bounds.checkedRows(collected.values);
    };
  }
}
