package dev.abreast.transaction;

import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Forms;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Bounds;
import dev.abreast.cypher.value.Edition;
import dev.abreast.cypher.value.Entities;
import dev.abreast.cypher.value.Entity;
import dev.abreast.cypher.value.Equality;
import dev.abreast.cypher.value.Lists;
import dev.abreast.cypher.value.Logic;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.cypher.value.Regex;
import dev.abreast.cypher.value.ScalarFunction;
import dev.abreast.cypher.value.SearchableList;
import dev.abreast.cypher.value.Types;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Evaluates the expressions of one run, and charges for each. */
final class Expressions {
  private static final int TICKS_TO_MAKE_A_TIME = 32;

  private final Run run;
  private final Budget budget;
  private final List<@Nullable Object> arguments;
  private final LongSupplier clockMillis;
  private final Supplier<UUID> newUuid;
  private final Set<String> regexesPaidFor = new HashSet<>();

  /** From the second edition. The node's own cache may drop one that has been paid for. */
  private final Map<String, Regex> regexes = new HashMap<>();

  Expressions(
      Run run, List<@Nullable Object> arguments, LongSupplier clockMillis, Supplier<UUID> newUuid) {
    this.newUuid = newUuid;
    this.run = run;
    this.budget = run.budget;
    this.arguments = arguments;
    this.clockMillis = clockMillis;
  }

  @Nullable Object eval(Expr expr, Row row) {
    budget.tick(1);
    return switch (expr) {
      case Expr.Variable variable -> row.get(variable);
      case Expr.Parameter(int index) -> arguments.get(index);
      case Expr.Property(var subject, var name) ->
          Entities.property(eval(subject, row), name, run.reader, run.program.edition);
      case Expr.Binary(var operator, var left, var right) ->
          apply(operator, weighed(left, row), eval(right, row));
      case Expr.Literal literal -> literal.value();
      case Expr.Timestamp _ -> clockMillis.getAsLong();
      case Expr.HasLabel(var subject, var label) ->
          Entities.hasLabel(eval(subject, row), label, run.reader);
      case Expr.Unary(var operator, var operand) -> operator.apply(eval(operand, row));
      case Expr.Call call -> call(call, row);
      case Expr.And(var operands) -> junction(false, operands, row);
      case Expr.Or(var operands) -> junction(true, operands, row);
      case Expr.Tentative tentative ->
          Logic.tentative(
              () -> eval(tentative.test(), row),
              () ->
                  run.seeksDoubt && tentative.rejectsOnFailure()
                      ? true
                      : eval(tentative.fallback(), row));
      case Expr.Coalesce(var operands) -> {
        Object value = null;
        for (int i = 0; value == null && i < operands.size(); i++) {
          value = eval(operands.get(i), row);
        }
        yield value;
      }
      case Expr.Case choice -> choose(choice, row);
      case Expr.ListOf(var elements) -> made(weighed(elements, row));
      case Expr.MapOf(var keys, var values) -> {
        Map<String, @Nullable Object> map = new LinkedHashMap<>();
        keys.forEach(key -> map.put(key, weighed(values.get(map.size()), row)));
        yield made(map);
      }
      case Expr.Comprehension loop -> over(loop.list(), row, list -> comprehend(loop, list, row));
      case Expr.Quantified loop -> over(loop.list(), row, list -> quantify(loop, list, row));
      case Expr.Reduce loop -> reduce(loop, row);
      case Expr.Exists(var body) -> run.hasRows(body, row);
      case Expr.Count(var body) -> (long) run.rows(body, row).size();
      case Expr.Collect(var body) -> {
        List<@Nullable Object> column = new ArrayList<>();
        run.rows(body, row)
            .forEach(found -> column.add(budget.weigh(found.get(body.columns().getFirst()))));
        yield made(column);
      }
    };
  }

  /**
   * Evaluates a condition. A flag may go before a permission, so no value's size may show in it.
   */
  @Nullable Object test(Expr condition, Row row) {
    return run.program.edition.atLeast(Edition.FOURTH) && Forms.isFlag(condition)
        ? flag(condition, row)
        : eval(condition, row);
  }

  private @Nullable Object flag(Expr part, Row row) {
    return switch (part) {
      case Expr.Unary(var operator, var operand) -> {
        budget.tick(1);
        yield operator.apply(flag(operand, row));
      }
      case Expr.Binary(_, var left, Expr.Literal(var value)) -> {
        budget.tick(1);
        yield Equality.equal(flag(left, row), value);
      }
      case Expr.Property(Expr.Variable subject, var name)
          when row.get(subject) instanceof Entity entity && !name.equals(Entities.ID) ->
          run.reader.outline(entity, name);
      default -> eval(part, row);
    };
  }

  /** Pays for a list or a map, and checks it. */
  private Object made(Object value) {
    budget.take(HeapBytes.shallow(value));
    return Bounds.checked(value);
  }

  @Nullable Object weighed(Expr expr, Row row) {
    return budget.weigh(eval(expr, row));
  }

  private List<@Nullable Object> weighed(List<Expr> expressions, Row row) {
    List<@Nullable Object> values = new ArrayList<>(expressions.size());
    expressions.forEach(expr -> values.add(weighed(expr, row)));
    return values;
  }

  private @Nullable Object apply(BinaryOperator operator, @Nullable Object a, @Nullable Object b) {
    if (operator == BinaryOperator.MATCHES
        && a instanceof String text
        && b instanceof String regex) {
      if (run.program.edition.atLeast(Edition.SECOND)) {
        return matches(text, budget.weigh(regex));
      }
      budget.charge(Regex.workInFirstEdition(text, regex, !regexesPaidFor.add(regex)));
    }
    if (operator == BinaryOperator.CONTAINS
        && a instanceof String text
        && b instanceof String part) {
      budget.tick((long) ticksToSearch(text, part));
    }
    if (operator != BinaryOperator.IN || !(b instanceof SearchableList)) {
      budget.weigh(b);
    }
    Object result = operator.apply(a, b, run.program.edition);
    budget.take(HeapBytes.shallow(result));
    return result;
  }

  private boolean matches(String text, String source) {
    Regex regex = regexes.get(source);
    if (regex == null) {
      budget.charge(Regex.workToCompile(source));
      budget.take(Regex.bytesToCompile(source));
      regex = Regex.of(source);
      regexes.put(source, regex);
    }
    budget.charge(regex.workToMatch(text));
    return regex.matches(text);
  }

  private @Nullable Object call(Expr.Call call, Row row) {
    ScalarFunction function = call.function();
    budget.charge(1);
    if (function == ScalarFunction.RANDOM_UUID) {
      return budget.weighNew(newUuid.get().toString());
    }
    @Nullable Object[] values = new Object[call.arguments().size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = eval(call.arguments().get(i), row);
      // These two cost the same however long their list is.
      if (!(values[i] instanceof List
          && (function == ScalarFunction.INDEX || function == ScalarFunction.SIZE))) {
        budget.weigh(values[i]);
      }
    }
    if (function == ScalarFunction.LABELS && values[0] instanceof Entity entity) {
      run.reader.requireAlive(entity);
    }
    budget.tick((long) Math.min(ticksAhead(function, values), Integer.MAX_VALUE));
    budget.requireRoom(bytesAhead(function, values));
    return budget.weighNew(function.apply(values, run.reader, run.program.edition));
  }

  /** What a call needs, if that may be far more than its arguments take. */
  private static long bytesAhead(ScalarFunction function, @Nullable Object[] values) {
    if (function == ScalarFunction.SPLIT
        && values[0] instanceof String text
        && values[1] instanceof String part) {
      long pieces = part.isEmpty() ? text.length() : 1;
      for (int at = text.indexOf(part); at >= 0 && !part.isEmpty(); pieces++) {
        at = text.indexOf(part, at + part.length());
      }
      return pieces * HeapBytes.OBJECT;
    }
    return function == ScalarFunction.RANGE
        ? HeapBytes.ofList((long) Math.min(ticksAhead(function, values), Bounds.ELEMENTS))
        : 0;
  }

  /**
   * A call can't be stopped, so one that may take far longer than reading its arguments pays first.
   */
  private static double ticksAhead(ScalarFunction function, @Nullable Object[] values) {
    if (function == ScalarFunction.RANGE
        && values[0] instanceof Number first
        && values[1] instanceof Number last) {
      double step =
          values.length > 2 && values[2] instanceof Number given ? given.doubleValue() : 1;
      double count = (last.doubleValue() - first.doubleValue()) / step;
      return step != 0 && count > 0 ? count : 0;
    }
    if ((function == ScalarFunction.REPLACE || function == ScalarFunction.SPLIT)
        && values[0] instanceof String text
        && values[1] instanceof String part) {
      double each =
          values[values.length - 1] instanceof String replacement ? replacement.length() : 0;
      return ticksToSearch(text, part) + text.length() * each / (2.0 * Math.max(1, part.length()));
    }
    return function.result().isAmong(Types.COMPOUND) ? TICKS_TO_MAKE_A_TIME : 0;
  }

  private static double ticksToSearch(String text, String part) {
    return text.length() / 64.0 * part.length();
  }

  /** AND if {@code decisive} is false, OR if it is true. */
  private @Nullable Boolean junction(boolean decisive, List<Expr> operands, Row row) {
    Object undecided = !decisive;
    for (Expr operand : operands) {
      Object truth;
      try {
        truth = Logic.truth(test(operand, row));
      } catch (QueryError error) {
        truth = error;
      }
      if (Boolean.valueOf(decisive).equals(truth)) {
        return decisive;
      }
      undecided = undecided instanceof QueryError || truth instanceof Boolean ? undecided : truth;
    }
    if (undecided instanceof QueryError first) {
      throw first;
    }
    return (Boolean) undecided;
  }

  private @Nullable Object choose(Expr.Case choice, Row row) {
    Expr subject = choice.subject();
    Object compared = subject == null ? null : eval(subject, row);
    for (Expr.When branch : choice.branches()) {
      Object test = weighed(branch.test(), row);
      if (Logic.accepts(subject == null ? test : Equality.equal(compared, test))) {
        return eval(branch.result(), row);
      }
    }
    return eval(choice.otherwise(), row);
  }

  private @Nullable Object over(Expr list, Row row, Function<List<?>, @Nullable Object> loop) {
    List<?> elements = Lists.orNull(eval(list, row));
    return elements == null ? null : loop.apply(elements);
  }

  private Object comprehend(Expr.Comprehension loop, List<?> list, Row row) {
    budget.requireRoom(HeapBytes.ofList(list.size()));
    List<@Nullable Object> kept = new ArrayList<>();
    for (Object element : list) {
      if (Logic.accepts(eval(loop.filter(), row.set(loop.element(), element)))) {
        kept.add(weighed(loop.result(), row));
      }
    }
    return made(kept);
  }

  private @Nullable Object quantify(Expr.Quantified loop, List<?> list, Row row) {
    return loop.quantifier().over(list, each -> eval(loop.test(), row.set(loop.element(), each)));
  }

  private @Nullable Object reduce(Expr.Reduce loop, Row row) {
    row.set(loop.accumulator(), eval(loop.initial(), row));
    return over(
        loop.list(),
        row,
        list -> {
          list.forEach(element ->
              row.set(loop.accumulator(), eval(loop.step(), row.set(loop.element(), element))));
          return row.get(loop.accumulator());
        });
  }
}
