package dev.abreast.cypher.bulk;

import static dev.abreast.cypher.syntax.Literals.backquote;

import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.bulk.Footprint.Action;
import dev.abreast.cypher.bulk.Footprint.SoughtKey;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Entities;
import dev.abreast.cypher.value.ScalarFunction;
import dev.abreast.cypher.value.Types;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether the keys that MERGEs seek are the same wherever they are equal. That is not so for
 * 71 and 71.0, or for 0.0 and -0.0, of which a new element gets whichever comes first.
 */
final class KeyNumbers {
  /** A test of {@code x}, a value or an element of a list. Maps and lists have no text. */
  private static final String MAY_HOLD_FLOAT =
      "x IS :: FLOAT OR x IS :: POINT OR toStringOrNull(x) IS NULL";

  /** The same, for what may equal a float and not be it. */
  private static final String MAY_MIMIC_FLOAT = "x IS :: INTEGER OR toStringOrNull(x) = '-0.0'";

  private final Footprint footprint;
  private final Sharing sharing;
  private final Variable leader;
  private final Predicate<Question> holds;

  KeyNumbers(Footprint footprint, Sharing sharing, Variable leader, Predicate<Question> holds) {
    this.footprint = footprint;
    this.sharing = sharing;
    this.leader = leader;
    this.holds = holds;
  }

  /** Whether that is sure for these keys of one property. */
  boolean areOfOneType(List<SoughtKey> keys) {
    return keys.stream()
            .allMatch(key ->
                key.value() instanceof Expr.Parameter
                    && key.value().equals(keys.getFirst().value()))
        || keys.stream().allMatch(key -> hasNoFloat(key.value(), key.phase()))
        || keys.stream().allMatch(key -> hasOnlyFloats(key.value(), key.phase()));
  }

  private boolean hasNoFloat(Expr expr, int phase) {
    Predicate<List<Expr>> all = some -> some.stream().allMatch(each -> hasNoFloat(each, phase));
    return switch (expr) {
      case Expr.Literal(var value) -> hasNoFloat(value);
      case Expr.Parameter parameter ->
          footprint.query.asWritten(parameter) instanceof Expr.Literal(var value)
              ? hasNoFloat(value)
              : hasNoFloatIn(footprint.query.nameOf(parameter));
      case Variable variable ->
          footprint.sources.containsKey(variable)
              && hasNoFloat(footprint.sources.get(variable), phase);
      case Expr.Property property ->
          footprint.elementsIn(property.subject()).isEmpty()
              ? all.test(expr.children())
              : isNeverStored(property, phase, MAY_HOLD_FLOAT);
      case Expr.Call(var function, var arguments) ->
          !function.result().fits(Types.FLOAT.or(Types.POINT).or(Types.LIST).or(Types.KEYED))
              || (!function.result().isAmong(Types.FLOAT.or(Types.POINT))
                  && function != ScalarFunction.TO_FLOAT_LIST
                  && all.test(arguments));
      case Expr.Binary binary ->
          binary.operator().compareTo(BinaryOperator.XOR) <= 0
              || (binary.operator() != BinaryOperator.POWER && all.test(expr.children()));
      case Expr.Case(_, var branches, var otherwise) ->
          all.test(branches.stream().map(Expr.When::result).toList())
              && hasNoFloat(otherwise, phase);
      case Expr.Comprehension loop -> hasNoFloat(loop.result(), phase);
      case Expr.Unary _, Expr.Coalesce _, Expr.ListOf _, Expr.MapOf _ -> all.test(expr.children());
      case Expr.Reduce _, Expr.Collect _ -> false;
      case Expr.And _,
          Expr.Or _,
          Expr.HasLabel _,
          Expr.Quantified _,
          Expr.Tentative _,
          Expr.Exists _,
          Expr.Count _,
          Expr.Timestamp _ ->
          true;
    };
  }

  private static boolean hasNoFloat(@Nullable Object value) {
    return switch (value) {
      case Double _ -> false;
      case List<?> list -> list.stream().allMatch(KeyNumbers::hasNoFloat);
      case Map<?, ?> map -> map.values().stream().allMatch(KeyNumbers::hasNoFloat);
      case null, default -> true;
    };
  }

  private boolean hasNoFloatIn(@Nullable String parameter) {
    return parameter != null
        && noneHas(
            leader,
            any(
                "CASE WHEN $%1$s IS :: MAP THEN [k IN keys($%1$s) | $%1$s[k]] ELSE $%1$s END"
                    .formatted(backquote(parameter)),
                MAY_HOLD_FLOAT));
  }

  private boolean hasOnlyFloats(Expr expr, int phase) {
    return expr instanceof Expr.Property property
        ? !property.name().equals(Entities.ID)
            && !footprint.elementsIn(property.subject()).isEmpty()
            && isNeverStored(property, phase, MAY_MIMIC_FLOAT)
        : footprint.sources.containsKey(expr) && hasOnlyFloats(footprint.sources.get(expr), phase);
  }

  /** A write of a later phase that another row could read is an overlap of its own. */
  private boolean isNeverStored(Expr.Property property, int phase, String test) {
    String name = property.name();
    return footprint.elementsIn(property.subject()).stream()
        .allMatch(owner ->
            (name.equals(Entities.ID) && !footprint.facts.isEdge(owner))
                || (footprint.accesses.stream()
                        .filter(each -> each.phase() <= phase)
                        .filter(each ->
                            each.action() == Action.CREATE
                                || each.action() == Action.WRITE_PROPERTY)
                        .filter(write -> write.name() == null || write.name().equals(name))
                        .noneMatch(write ->
                            write.element().equals(owner)
                                || (write.action() == Action.CREATE
                                    ? write.phase() < footprint.phaseOf(owner)
                                        && sharing.mayFind(owner, write.element())
                                    : sharing.mayShare(write.element(), owner)))
                    && noneStores(owner, name, test)));
  }

  private boolean noneStores(Variable owner, String name, String test) {
    if (!footprint.facts.isEdge(owner)) {
      return noneHas(owner, any("v." + backquote(name), test));
    }
    ElementFacts.Edge edge = footprint.facts.edge(owner);
    String hasOne =
        "EXISTS { (v)-[e%s]-%s() WHERE %s }"
            .formatted(
                ElementFacts.anyOf(edge.types()),
                edge.isDirected() ? ">" : "",
                any("e." + backquote(name), test));
    return edge.from().stream().allMatch(start -> noneHas(start, hasOne));
  }

  private boolean noneHas(Variable vertex, String condition) {
    return holds.test(Question.noneHas(footprint.facts.oldLabels(vertex), "v", condition));
  }

  private static String any(String value, String test) {
    return "any(x IN [] + %s WHERE x IS NOT NULL AND (%s))".formatted(value, test);
  }
}
