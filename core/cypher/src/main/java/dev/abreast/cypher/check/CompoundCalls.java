package dev.abreast.cypher.check;

import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.syntax.Position;
import dev.abreast.cypher.value.NoGraph;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.cypher.value.ScalarFunction;
import dev.abreast.cypher.value.Types;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Checks the calls that make dates, times, durations and points. */
final class CompoundCalls {
  private static final Set<String> CLOCKS = Set.of("transaction", "statement", "realtime");
  private static final String ZONE = "timezone";

  private final Checker checker;

  CompoundCalls(Checker checker) {
    this.checker = checker;
  }

  /** The maker behind a name such as {@code date.statement}. All clocks are the revision's. */
  static @Nullable String clockOf(String name) {
    int dot = name.indexOf('.');
    return dot > 0 && CLOCKS.contains(name.substring(dot + 1)) ? name.substring(0, dot) : null;
  }

  /** Whether it reads the clock if it is given one argument fewer than it needs. */
  static boolean defaultsToNow(ScalarFunction function) {
    return function.result().isAmong(Types.INSTANT)
        && function.parameters().get(function.required() - 1).fits(Types.INSTANT);
  }

  /** The revision's time as {@code maker} gives it, in a zone or else in UTC. */
  Expr now(ScalarFunction maker, @Nullable Expr zone, ParserRuleContext syntax) {
    Expr now =
        checker.calls.apply(
            ScalarFunction.NOW,
            List.of(new Expr.Timestamp(), zone == null ? new Expr.Literal("Z") : zone),
            syntax);
    return maker == ScalarFunction.DATE_TIME ? now : new Expr.Call(maker, List.of(now));
  }

  /** A call whose result is of one of these types. One of constants is computed here and now. */
  Expr call(ScalarFunction function, List<Expr> arguments, ParserRuleContext syntax) {
    if (arguments.size() < function.required()) {
      return arguments.isEmpty()
          ? now(function, null, syntax)
          : checker.calls.apply(
              function,
              List.of(arguments.getFirst(), now(ScalarFunction.DATE_TIME, null, syntax)),
              syntax);
    }
    if (function.required() == 1 && defaultsToNow(function) && hasOnlyZone(arguments.getFirst())) {
      Expr map = arguments.getFirst();
      if (checker.parameters.isConstant(map)) {
        fold(
            ScalarFunction.NOW,
            Arrays.asList(
                0L,
                ((Map<?, ?>) Objects.requireNonNull(checker.parameters.valueOf(map))).get(ZONE)),
            syntax);
      }
      return now(
          function,
          map instanceof Expr.MapOf given
              ? given.values().getFirst()
              : new Expr.Property(map, ZONE),
          syntax);
    }
    Expr call = checker.calls.apply(function, arguments, syntax);
    return arguments.stream().allMatch(checker.parameters::isConstant)
        ? checker.parameters.constant(
            fold(function, checker.parameters.takeBack(arguments), syntax))
        : call;
  }

  private boolean hasOnlyZone(Expr argument) {
    return argument instanceof Expr.MapOf map
        ? map.keys().equals(List.of(ZONE))
        : checker.parameters.isConstant(argument)
            && checker.parameters.valueOf(argument) instanceof Map<?, ?> constant
            && constant.keySet().equals(Set.of(ZONE));
  }

  private @Nullable Object fold(
      ScalarFunction function, List<@Nullable Object> values, ParserRuleContext syntax) {
    try {
      return function.apply(values.toArray(), NoGraph.INSTANCE, checker.edition);
    } catch (QueryError e) {
      throw Position.of(syntax).bad(e.failure().message());
    }
  }
}
