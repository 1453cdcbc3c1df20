package dev.abreast.view.plan;

import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Entities;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.graph.Name;
import dev.abreast.view.eval.Assignments.Assignment;
import dev.abreast.view.eval.Code;
import dev.abreast.view.eval.Fence;
import dev.abreast.view.eval.Scalar;
import dev.abreast.view.operator.walk.Condition;
import dev.abreast.view.operator.walk.Constraint;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Fence}s of one lookup. A comparison of a property with the clock is tested after the
 * seek, for each row. With a fence in its input, the seek finds and watches only the vertices for
 * which that comparison may soon hold.
 */
final class Fences {
  /** A label is small while it has fewer vertices than so many hubs have edges. */
  private static final int FEW_HUBS = 8;

  private final Flow flow;
  private final List<Limit> limits = new ArrayList<>();

  /** A comparison, and the slot of its fence. */
  private record Limit(String property, boolean isUpper, Expr value, int slot) {}

  private Fences(Variable element, List<Expr> conditions, Predicate<Expr> isKnown, Flow flow) {
    this.flow = flow;
    flow.draft.charge(conditions.size());
    for (Expr condition : conditions) {
      if (condition instanceof Expr.Binary(var operator, var left, var right)
          && Constraint.Compare.isOrder(operator)) {
        boolean isLess = Constraint.Compare.isUpper(operator);
        add(element, left, isLess, right, isKnown);
        add(element, right, !isLess, left, isKnown);
      }
    }
  }

  /**
   * Appends the step that computes them, if there are any.
   *
   * @param isKnown whether an expression can be computed before the seek
   */
  static Fences ofSeek(
      Variable vertex, Name label, List<Expr> conditions, Predicate<Expr> isKnown, Flow flow) {
    var fences = new Fences(vertex, conditions, isKnown, flow);
    // Renewals wake the view and take revisions, which a small label doesn't repay.
    Statistics statistics = flow.draft.statistics;
    fences.limits.removeIf(
        _ -> statistics.vertices(label.text()) < FEW_HUBS * statistics.tuning.hubEdges());
    return fences.append(label);
  }

  /** The same for a hop. It has only those that shut out the past, which seldom need renewing. */
  static Fences ofHop(Variable element, List<Expr> conditions, Predicate<Expr> isKnown, Flow flow) {
    var fences = new Fences(element, conditions, isKnown, flow);
    fences.limits.removeIf(limit -> limit.isUpper || limit.property.equals(Entities.ID));
    return fences.append(null);
  }

  private Fences append(@Nullable Name label) {
    if (!limits.isEmpty()) {
      List<Assignment> fences =
          limits.stream().map(limit -> new Assignment(limit.slot, fence(limit, label))).toList();
      flow.assign(0, fences, "look ahead on the clock");
    }
    return this;
  }

  /** The tests of the seek, once it has bound its vertex. */
  List<Condition> tests(Binding.Found vertex) {
    return limits.stream().map(limit -> test(limit, vertex)).toList();
  }

  private void add(
      Variable vertex, Expr side, boolean isUpper, Expr value, Predicate<Expr> isKnown) {
    if (side instanceof Expr.Property(Variable subject, String name)
        && subject.equals(vertex)
        && !Clock.isFixed(value, flow)
        && isKnown.test(value)
        && (Clock.moves(value, flow) || changesInSteps(value))) {
      limits.add(new Limit(name, isUpper, value, flow.newSlot()));
    }
  }

  private boolean changesInSteps(Expr value) {
    return Clock.isFixed(value, flow)
        || new Ticks(flow).isStep(value)
        || ((value instanceof Expr.Binary
                || value instanceof Expr.Call
                || value instanceof Expr.Property)
            && value.children().stream().allMatch(this::changesInSteps));
  }

  /** A value that changes in steps is its own fence. None fails. */
  private Code fence(Limit limit, @Nullable Name label) {
    var expressions = new Expressions(flow);
    if (!Clock.moves(limit.value, flow)) {
      Code value = expressions.compile(limit.value).code();
      return new Code(orNull(value.scalar()), value.reads(), false, true);
    }
    Code moving = expressions.moving(limit.value);
    Code opposite =
        limits.stream()
            .filter(other ->
                other.property.equals(limit.property)
                    && other.isUpper != limit.isUpper
                    && Clock.moves(other.value, flow))
            .findFirst()
            .map(other -> expressions.moving(other.value))
            .orElse(null);
    Scalar other = opposite == null ? null : opposite.scalar();
    var fence =
        new Fence(moving.scalar(), expressions.timeline(limit.value), limit.isUpper, other, label);
    return new Code(
        fence, Code.over(fence, moving, opposite == null ? moving : opposite).reads(), false, true);
  }

  private static Condition test(Limit limit, Binding.Found vertex) {
    int own = vertex.property(limit.property);
    BinaryOperator operator = Fence.operator(limit.isUpper);
    Scalar isInside =
        frame ->
            frame.get(limit.slot) == null
                || Objects.equals(operator.apply(frame.get(own), frame.get(limit.slot)), true);
    // A constraint whose value fails rules nothing out.
    Scalar bound =
        frame -> {
          if (frame.get(limit.slot) == null) {
            throw new QueryError("there is no fence");
          }
          return frame.get(limit.slot);
        };
    var constraint =
        new Constraint.Compare(vertex.load(limit.property), operator, Code.pure(bound, limit.slot));
    return new Condition(Code.pure(isInside, own, limit.slot), new BitSet(), constraint);
  }

  private static Scalar orNull(Scalar value) {
    return frame -> {
      try {
        return value.eval(frame);
      } catch (QueryError _) {
        return null;
      }
    };
  }
}
