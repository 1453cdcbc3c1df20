package dev.abreast.cypher.bulk;

import dev.abreast.cypher.Query;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.ast.Write;
import dev.abreast.cypher.value.ScalarFunction;
import dev.abreast.cypher.value.Types;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The properties by which a MERGE seeks a vertex or an edge, and what follows from them alone. */
final class MergeKeys {
  private final Expr.Variable element;

  private final Query query;

  /** The formula of each key that has one. */
  private final Map<String, Object> formulas = new TreeMap<>();

  /** The names of those keys, and of the properties that they are computed from. */
  private final Set<String> names = new HashSet<>();

  MergeKeys(Write.Element merged, Query query) {
    this.query = query;
    element = merged.variable();
    Expr.MapOf given = (Expr.MapOf) merged.properties();
    for (int i = 0; i < given.keys().size(); i++) {
      Expr value = given.values().get(i);
      Object formula = formulaOf(value);
      if (formula != null) {
        formulas.put(given.keys().get(i), formula);
        names.add(given.keys().get(i));
        Parts.of(value)
            .filter(Expr.Property.class::isInstance)
            .forEach(part -> names.add(((Expr.Property) part).name()));
      }
    }
  }

  /** Whether a property is a key, and was sought by the same expression. */
  boolean has(String name, Expr value) {
    return formulas.containsKey(name) && formulas.get(name).equals(formulaOf(value));
  }

  /** Whether writing a property may change a key, or what it is computed from. */
  boolean dependsOn(String property) {
    return names.contains(property);
  }

  /**
   * How some assignments compute each property of the element from its keys, in a form that is
   * equal for another MERGE that does the same. It is null if they do anything else.
   */
  @Nullable Map<String, ?> formulasOf(Write.Assign assign) {
    Map<String, @Nullable Object> byName = new HashMap<>();
    for (Write.Assignment each : assign.assignments()) {
      if (!each.subject().equals(element) || each.replaces() || !each.labels().isEmpty()) {
        return null;
      } else if (each.name() instanceof Expr.Literal(String name)) {
        byName.put(name, fromKeys(each.value()));
      } else if (each.name() == null && each.value() instanceof Expr.MapOf(var keys, var values)) {
        for (int i = 0; i < keys.size(); i++) {
          byName.put(keys.get(i), fromKeys(values.get(i)));
        }
      } else {
        return null;
      }
    }
    return byName.containsValue(null) ? null : byName;
  }

  private @Nullable Object fromKeys(Expr value) {
    for (String key : formulas.keySet()) {
      if (has(key, value)) {
        return key;
      }
    }
    return computed(value);
  }

  /**
   * A key may be an operand only where it must be a text. Other keys can be equal and still give
   * different results, as 71 and 71.0 do.
   */
  private @Nullable Object computed(Expr value) {
    boolean takesOnlyTexts =
        value instanceof Expr.Call(var function, _)
            && function.parameters().stream().allMatch(each -> each.isAmong(Types.STRING));
    return combined(value, takesOnlyTexts ? this::fromKeys : this::computed);
  }

  /**
   * Something that is equal for two expressions that are spelled alike. It is null if more than
   * variables and the properties that it spells out may decide the value.
   */
  private @Nullable Object formulaOf(Expr value) {
    return switch (value) {
      case Expr.Variable _ -> value;
      case Expr.Property(var subject, var name) -> {
        Object owner = formulaOf(subject);
        yield owner == null ? null : List.of(owner, name);
      }
      default -> combined(value, this::formulaOf);
    };
  }

  private @Nullable Object combined(Expr value, Function<Expr, @Nullable Object> ofOperand) {
    List<@Nullable Object> parts = new ArrayList<>();
    parts.add(operationOf(value));
    value.children().forEach(operand -> parts.add(ofOperand.apply(operand)));
    return parts.contains(null) ? null : parts;
  }

  /** What an expression does with its operands, or null if more than they may decide its value. */
  private @Nullable Object operationOf(Expr value) {
    return switch (value) {
      case Expr.Literal _, Expr.Timestamp _ -> value;
      case Expr.Parameter parameter -> query.asWritten(parameter);
      case Expr.Coalesce _, Expr.ListOf _ -> value.getClass();
      case Expr.Binary binary -> binary.operator();
      case Expr.Call(var function, var arguments)
          when function == ScalarFunction.INDEX
              && operationOf(arguments.getLast()) instanceof Expr.Literal(Long _) ->
          function;
      case Expr.Call(var function, _)
          when function != ScalarFunction.RANDOM_UUID
              && !function.readsProperties()
              && function != ScalarFunction.LABELS ->
          function;
      default -> null;
    };
  }
}
