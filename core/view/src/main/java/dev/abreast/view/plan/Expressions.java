package dev.abreast.view.plan;

import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Entities;
import dev.abreast.cypher.value.ScalarFunction;
import dev.abreast.cypher.value.Types;
import dev.abreast.cypher.value.UnaryOperator;
import dev.abreast.view.eval.Code;
import dev.abreast.view.eval.EdgeRef;
import dev.abreast.view.eval.Frame;
import dev.abreast.view.eval.Scalar;
import dev.abreast.view.eval.Scalars;
import dev.abreast.view.eval.Threshold;
import dev.abreast.view.eval.Timeline;
import dev.abreast.view.eval.VertexRef;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Compiles expressions at one point of a flow. A subquery adds its steps to the flow as it is met,
 * so the step that uses the code must be appended afterwards.
 */
final class Expressions {
  private static final Types HOLDERS = Types.KEYED.or(Types.LIST).or(Types.PATH);

  private final Flow flow;

  /** Whether this is the moving side of a {@link Threshold}, which answers for the clock. */
  private final boolean underThreshold;

  Expressions(Flow flow) {
    this(flow, false);
  }

  private Expressions(Flow flow, boolean underThreshold) {
    this.flow = flow;
    this.underThreshold = underThreshold;
  }

  Typed compile(Expr expr) {
    flow.draft.charge(Draft.COMPILING_WORK);
    if (!underThreshold && new Ticks(flow).isStep(expr)) {
      Code value = new Expressions(flow, true).compile(expr).code();
      return new Typed(Code.over(timeline(expr).ofSteps(value.scalar()), value), Kind.PLAIN);
    }
    return switch (expr) {
      case Expr.Literal(var value) -> new Typed(Code.pure(_ -> value), Kind.PLAIN);
      case Expr.Parameter(int index) ->
          new Typed(Code.pure(new Scalar.Argument(index)), Kind.PLAIN);
      case Variable variable -> variable(variable);
      case Expr.Timestamp _ -> timestamp();
      case Expr.Property property -> property(property);
      case Expr.HasLabel test -> hasLabel(test);
      case Expr.Unary unary -> unary(unary);
      case Expr.Binary binary -> binary(binary);
      case Expr.Call call -> call(call);
      case Expr.And _ -> plain(over(expr, parts -> Scalars.junction(false, parts)));
      case Expr.Or _ -> plain(over(expr, parts -> Scalars.junction(true, parts)));
      case Expr.Coalesce _ -> over(expr, Scalars::coalesce);
      case Expr.Case choice -> over(expr, parts -> Scalars.choice(choice.subject() != null, parts));
      case Expr.ListOf _ -> over(expr, Scalars::list);
      case Expr.MapOf map -> over(expr, values -> Scalars.map(map.keys(), values));
      case Expr.Comprehension comprehension -> comprehension(comprehension);
      case Expr.Quantified quantified -> quantified(quantified);
      case Expr.Reduce reduce -> reduce(reduce);
      case Expr.Subquery subquery -> Subqueries.value(subquery, flow);
    };
  }

  /** The graph's number for the vertex or edge in a variable, or null if it holds no such thing. */
  Code handle(Variable variable, Kind kind) {
    if (flow.binding(variable) instanceof Binding.Found found) {
      return found.kind() == kind ? Code.ofSlot(found.handle()) : Code.pure(_ -> null);
    }
    Code value = Code.ofSlot(slot(variable));
    Scalar scalar = value.scalar();
    return Code.over(
        kind == Kind.VERTEX
            ? frame -> scalar.eval(frame) instanceof VertexRef ref ? ref.vertex() : null
            : frame -> scalar.eval(frame) instanceof EdgeRef ref ? ref.edge() : null,
        value);
  }

  /** The slot of a variable's value. One that moves with the clock is put in a slot here. */
  int slot(Variable variable) {
    Typed value = variable(variable);
    if (value.slot() != Typed.COMPUTED) {
      return value.slot();
    }
    int slot = flow.store(Integer.MAX_VALUE - 1, value.code());
    flow.bind(variable, new Binding.Stored(slot, value.kind()));
    return slot;
  }

  private Typed variable(Variable variable) {
    return switch (flow.binding(variable)) {
      case Binding.Stored stored -> Typed.inSlot(stored.slot(), stored.kind());
      case Binding.Found found -> Typed.inSlot(found.value(), found.kind());
      case Binding.Local(int slot, Kind kind) ->
          new Typed(Code.pure(frame -> frame.get(slot)), kind);
      case Binding.Moving(Expr value) -> compile(value);
    };
  }

  private Typed timestamp() {
    Scalar told =
        frame -> {
          frame.expireAt(frame.clockMillis() + 1);
          return frame.clockMillis();
        };
    return new Typed(
        Code.pure(underThreshold ? Frame::clockMillis : told).trackedIf(true), Kind.PLAIN);
  }

  private Timeline timeline(Expr expr) {
    return new Ticks(flow)
        .timeline(expr, part -> new Expressions(flow, true).compile(part).scalar());
  }

  private Typed property(Expr.Property property) {
    String name = property.name();
    boolean isId = name.equals(Entities.ID);
    Binding binding = bindingOf(property.subject());
    if (binding instanceof Binding.Found found) {
      boolean readsId = isId && found.kind() == Kind.VERTEX;
      return Typed.inSlot(readsId ? found.id() : found.property(name), Kind.PLAIN);
    }
    Integer slot = binding instanceof Binding.Stored stored ? stored.properties().get(name) : null;
    if (slot != null) {
      return Typed.inSlot(slot, Kind.PLAIN);
    }
    Typed subject = compile(property.subject());
    Kind kind = subject.kind();
    Code code =
        Code.over(Scalars.property(subject.scalar(), name), subject.code())
            .failingIf(kind == Kind.PLAIN || kind == Kind.ANY)
            .trackedIf(kind != Kind.PLAIN && !(isId && kind == Kind.VERTEX));
    return new Typed(code, kind == Kind.ANY ? Kind.ANY : Kind.PLAIN);
  }

  private Typed hasLabel(Expr.HasLabel test) {
    if (bindingOf(test.subject()) instanceof Binding.Found found) {
      return Typed.inSlot(found.hasLabel(test.label()), Kind.PLAIN);
    }
    return plain(
        over(test, parts -> frame -> Entities.hasLabel(parts[0].eval(frame), test.label())));
  }

  private Typed unary(Expr.Unary unary) {
    UnaryOperator operator = unary.operator();
    boolean testsNull = operator == UnaryOperator.IS_NULL || operator == UnaryOperator.IS_NOT_NULL;
    Code operand =
        testsNull && bindingOf(unary.operand()) instanceof Binding.Found found
            ? Code.ofSlot(found.presence())
            : compile(unary.operand()).code();
    Scalar scalar = operand.scalar();
    boolean isSafe =
        testsNull || (operator == UnaryOperator.NOT && unary.operand() instanceof Expr.Exists);
    return new Typed(
        Code.over(frame -> operator.apply(scalar.eval(frame)), operand).failingIf(!isSafe),
        Kind.PLAIN);
  }

  private Typed binary(Expr.Binary binary) {
    BinaryOperator operator = binary.operator();
    if (Clock.hasThreshold(binary, flow)) {
      boolean leftMoves = Clock.moves(binary.left(), flow);
      Code left = new Expressions(flow, leftMoves).compile(binary.left()).code();
      Code right = new Expressions(flow, !leftMoves).compile(binary.right()).code();
      Timeline timeline = timeline(leftMoves ? binary.left() : binary.right());
      Threshold threshold =
          new Threshold(operator, left.scalar(), right.scalar(), leftMoves, timeline);
      return new Typed(Code.over(threshold, left, right), Kind.PLAIN);
    }
    if ((operator == BinaryOperator.EQUAL || operator == BinaryOperator.NOT_EQUAL)
        && bindingOf(binary.left()) instanceof Binding.Found first
        && bindingOf(binary.right()) instanceof Binding.Found second
        && first.kind() == second.kind()) {
      int a = first.handle();
      int b = second.handle();
      boolean wanted = operator == BinaryOperator.EQUAL;
      return new Typed(Code.pure(Scalars.sameHandle(a, b, wanted), a, b), Kind.PLAIN);
    }
    Typed left = compile(binary.left());
    Typed right = compile(binary.right());
    Code code =
        Code.over(
            Scalars.binary(operator, left.scalar(), right.scalar()), left.code(), right.code());
    boolean joins = operator == BinaryOperator.ADD || operator == BinaryOperator.CONCATENATE;
    return new Typed(
        code.failingIf(operator.canFail()), joins ? kindOf(List.of(left, right)) : Kind.PLAIN);
  }

  private Typed call(Expr.Call call) {
    ScalarFunction function = call.function();
    Typed result = over(call, arguments -> Scalars.call(function, arguments));
    Code code = result.code().trackedIf(function.readsProperties() && result.kind() != Kind.PLAIN);
    if (function.result().equals(Types.VERTEX)) {
      return new Typed(code, Kind.VERTEX);
    }
    boolean names = function == ScalarFunction.KEYS || function == ScalarFunction.LABELS;
    return new Typed(code, !names && function.result().fits(HOLDERS) ? result.kind() : Kind.PLAIN);
  }

  private Typed comprehension(Expr.Comprehension comprehension) {
    Typed list = compile(comprehension.list());
    int element = declare(comprehension.element(), list.kind().derived());
    Typed filter = compile(comprehension.filter());
    Typed result = compile(comprehension.result());
    Scalar scalar = Scalars.comprehension(element, list.scalar(), filter.scalar(), result.scalar());
    return new Typed(combine(scalar, List.of(list, filter, result)), result.kind().derived());
  }

  private Typed quantified(Expr.Quantified quantified) {
    Typed list = compile(quantified.list());
    int element = declare(quantified.element(), list.kind().derived());
    Typed test = compile(quantified.test());
    Scalar scalar =
        Scalars.quantified(quantified.quantifier(), element, list.scalar(), test.scalar());
    return new Typed(combine(scalar, List.of(list, test)), Kind.PLAIN);
  }

  private Typed reduce(Expr.Reduce reduce) {
    Typed initial = compile(reduce.initial());
    Typed list = compile(reduce.list());
    int accumulator = declare(reduce.accumulator(), Kind.ANY);
    int element = declare(reduce.element(), list.kind().derived());
    Typed step = compile(reduce.step());
    Scalar scalar =
        Scalars.reduce(accumulator, initial.scalar(), element, list.scalar(), step.scalar());
    return new Typed(combine(scalar, List.of(initial, list, step)), kindOf(List.of(initial, step)));
  }

  private int declare(Variable variable, Kind kind) {
    int slot = flow.draft.newSlot();
    flow.bind(variable, new Binding.Local(slot, kind));
    return slot;
  }

  private @Nullable Binding bindingOf(Expr expr) {
    return expr instanceof Variable variable ? flow.binding(variable) : null;
  }

  /** An expression that may fail, and may hold whatever its operands do. */
  private Typed over(Expr expr, Function<Scalar[], Scalar> build) {
    List<Typed> parts = expr.children().stream().map(this::compile).toList();
    Scalar scalar = build.apply(parts.stream().map(Typed::scalar).toArray(Scalar[]::new));
    return new Typed(combine(scalar, parts), kindOf(parts));
  }

  private static Code combine(Scalar scalar, List<Typed> parts) {
    return Code.over(scalar, parts.stream().map(Typed::code).toArray(Code[]::new)).failingIf(true);
  }

  private static Kind kindOf(List<Typed> parts) {
    return parts.stream().allMatch(part -> part.kind() == Kind.PLAIN) ? Kind.PLAIN : Kind.ANY;
  }

  private static Typed plain(Typed typed) {
    return new Typed(typed.code(), Kind.PLAIN);
  }
}
