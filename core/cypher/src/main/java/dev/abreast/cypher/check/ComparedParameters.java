package dev.abreast.cypher.check;

import dev.abreast.cypher.Query;
import dev.abreast.cypher.WritingQuery;
import dev.abreast.cypher.ast.Aggregation;
import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.ScalarFunction;
import dev.abreast.cypher.value.UnaryOperator;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one guard does with its caller's parameters as they were given. A comparison by order is
 * null if its sides differ in type, which makes a guard hold that wants it to be false. A part of a
 * parameter has a name of its own, such as {@code shift.start}.
 *
 * @param trusted the parameters whose wrong type could make the guard hold
 * @param equated those for which it could hold since a value of the wrong type equals nothing
 * @param tested those that must have the type of something else for it to hold
 * @param linked sets of parameters that must have one type for it to hold
 */
public record ComparedParameters(
    Set<String> trusted, Set<String> equated, Set<String> tested, List<Set<String>> linked) {
  private static final Set<BinaryOperator> ORDERS =
      EnumSet.range(BinaryOperator.LESS, BinaryOperator.GREATER_OR_EQUAL);

  private static final Set<ScalarFunction> CONVERSIONS =
      EnumSet.range(ScalarFunction.TO_STRING, ScalarFunction.TO_BOOLEAN_LIST);

  /** Those that give back an argument or a part of it, whatever type that has. */
  private static final Set<ScalarFunction> SELECTIONS =
      EnumSet.of(
          ScalarFunction.INDEX,
          ScalarFunction.SLICE,
          ScalarFunction.HEAD,
          ScalarFunction.LAST,
          ScalarFunction.TAIL,
          ScalarFunction.REVERSE);

  /** Reads a guard, which {@code wantsRow} if it is a {@code some} guard. */
  public static ComparedParameters of(Query guard, boolean wantsRow) {
    Finder finder = Finder.through(guard);
    if (wantsRow) {
      finder.noteRequired(guard.shape(), true);
    }
    return new ComparedParameters(
        finder.trustedBy(ComparedParameters::isOrder),
        finder.trustedBy(ComparedParameters::isEquality),
        Set.copyOf(finder.tested),
        List.copyOf(finder.linked));
  }

  /** The parameters that a statement converts, and so takes with another type too. */
  public static Set<String> convertedBy(WritingQuery statement) {
    Set<String> converted = new HashSet<>();
    var finder =
        new Finder(statement.reads()) {
          final List<Expr> parts = new ArrayList<>();

          @Override
          Expr value(Expr value) {
            Parts.of(value).forEach(parts::add);
            return super.value(value);
          }
        };
    var _ = finder.statement(statement.reads().shape(), new ArrayList<>(statement.writes()));
    finder.parts.forEach(finder::noteLoop);
    finder.parts.stream()
        .filter(part -> part instanceof Expr.Call call && CONVERSIONS.contains(call.function()))
        .flatMap(finder::comparedIn)
        .forEach(converted::add);
    return Set.copyOf(converted);
  }

  private static boolean isEquality(Expr part) {
    return part instanceof Expr.Binary test
        && (test.operator() == BinaryOperator.EQUAL || test.operator() == BinaryOperator.IN);
  }

  private static boolean isOrder(Expr part) {
    return part instanceof Expr.Binary test && ORDERS.contains(test.operator());
  }

  private static class Finder extends Traversal {
    final Set<String> tested = new HashSet<>();
    final List<Set<String>> linked = new ArrayList<>();

    /** The comparisons that can only take rows away by being null. */
    final Set<Expr> required = new HashSet<>();

    private final Query guard;

    /** What each variable takes its value, or an element, from. */
    private final Map<Variable, List<Expr>> sources = new HashMap<>();

    private final Map<Variable, Set<String>> held = new HashMap<>();

    Finder(Query guard) {
      this.guard = guard;
    }

    static Finder through(Query guard) {
      var finder = new Finder(guard);
      var _ = finder.block(guard.shape());
      Parts.of(guard.shape()).forEach(finder::noteLoop);
      return finder;
    }

    Set<String> trustedBy(Predicate<Expr> isComparison) {
      return Parts.of(guard.shape())
          .filter(part -> isComparison.test(part) && !required.contains(part))
          .flatMap(this::comparedIn)
          .collect(Collectors.toUnmodifiableSet());
    }

    @Override
    Clause clause(Clause clause) {
      switch (clause) {
        case Clause.Let let -> let.bindings().forEach(each -> note(each.variable(), each.value()));
        case Clause.Unwind unwind -> note(unwind.element(), unwind.list());
        case Clause.Aggregate total -> {
          for (Aggregation each : total.aggregations()) {
            if (each.argument() != null && each.kind() != Aggregation.Kind.COUNT) {
              note(each.result(), each.argument());
            }
          }
        }
        case Clause.Union(_, var branches, var columns) -> {
          for (int i = 0; i < columns.size(); i++) {
            for (Block branch : branches) {
              note(columns.get(i), branch.columns().get(i));
            }
          }
        }
        case Clause.Match _, Clause.Filter _, Clause.Slice _, Clause.Apply _ -> {}
      }
      return super.clause(clause);
    }

    void noteLoop(Expr part) {
      switch (part) {
        case Expr.Comprehension loop -> note(loop.element(), loop.list());
        case Expr.Quantified loop -> note(loop.element(), loop.list());
        case Expr.Reduce loop -> note(loop.element(), loop.list());
        default -> {}
      }
    }

    private void note(Variable variable, Expr source) {
      sources.computeIfAbsent(variable, _ -> new ArrayList<>()).add(source);
    }

    /** Goes through the conditions of a block that must give a row, back to its last total. */
    void noteRequired(Block block, boolean isCertain) {
      for (Clause clause : block.clauses().reversed()) {
        switch (clause) {
          case Clause.Match match -> noteRequired(match.conditions(), isCertain);
          case Clause.Filter filter -> noteRequired(filter.conditions(), isCertain);
          case Clause.Apply(_, Block body, boolean optional) when !optional ->
              noteRequired(body, isCertain);
          case Clause.Union union -> union.branches().forEach(each -> noteRequired(each, false));
          case Clause.Aggregate total when !total.aggregations().isEmpty() -> {
            return;
          }
          default -> {}
        }
      }
    }

    private void noteRequired(List<Expr> conditions, boolean isCertain) {
      for (Expr condition : conditions) {
        switch (condition) {
          case Expr.And(var all) -> noteRequired(all, isCertain);
          case Expr.Or(var any) -> noteRequired(any, false);
          case Expr.Exists(Block body) -> noteRequired(body, isCertain);
          case Expr.Unary(var operator, Expr test) when operator == UnaryOperator.NOT ->
              noteNegated(test, isCertain);
          case Expr.Coalesce(var operands)
              when isCertain
                  && operands.getFirst() instanceof Expr.Call(var function, var arguments)
                  && function == ScalarFunction.HAS_TYPE ->
              givenIn(arguments.getFirst()).forEach(tested::add);
          case Expr.Binary test when isOrder(test) || isEquality(test) -> {
            required.add(test);
            if (isCertain) {
              noteAlike(test);
            }
          }
          default -> {}
        }
      }
    }

    /** The opposite of null is null, but that of an empty subquery is true. */
    private void noteNegated(Expr test, boolean isCertain) {
      switch (test) {
        case Expr.And(var all) -> all.forEach(each -> noteNegated(each, false));
        case Expr.Or(var any) -> any.forEach(each -> noteNegated(each, isCertain));
        case Expr.Binary _ when isOrder(test) -> noteRequired(List.of(test), isCertain);
        default -> {}
      }
    }

    private void noteAlike(Expr.Binary test) {
      Set<String> names = comparedIn(test).collect(Collectors.toUnmodifiableSet());
      if (test.children().stream().allMatch(side -> givenIn(side).findAny().isPresent())) {
        linked.add(names);
      } else {
        tested.addAll(names);
      }
    }

    Stream<String> comparedIn(Expr comparison) {
      return comparison.children().stream().flatMap(this::givenIn);
    }

    /** The parameters whose type decides that of a value. */
    private Stream<String> givenIn(Expr value) {
      return switch (value) {
        case Expr.Parameter parameter ->
            Stream.ofNullable(guard.nameOf(parameter)).filter(name -> !Query.isClaim(name));
        case Variable variable -> heldBy(variable).stream();
        case Expr.Property(Expr whole, String name) -> partOf(whole, name);
        case Expr.Call(var function, var arguments)
            when function == ScalarFunction.INDEX && constantOf(arguments.getLast()) != null ->
            partOf(arguments.getFirst(), String.valueOf(constantOf(arguments.getLast())));
        case Expr.Binary(var operator, Expr time, Expr span)
            when operator == BinaryOperator.SUBTRACT && isDuration(span) ->
            givenIn(time);
        case Expr.Call(var function, var arguments) when SELECTIONS.contains(function) ->
            givenIn(arguments.getFirst());
        case Expr.Binary(var operator, _, _) when operator == BinaryOperator.ADD ->
            givenInEach(value.children());
        case Expr.Coalesce _, Expr.ListOf _, Expr.MapOf _ -> givenInEach(value.children());
        case Expr.Comprehension loop -> givenIn(loop.result());
        case Expr.Case(_, var branches, Expr otherwise) ->
            Stream.concat(
                givenInEach(branches.stream().map(Expr.When::result).toList()), givenIn(otherwise));
        default -> Stream.empty();
      };
    }

    private Stream<String> partOf(Expr whole, String key) {
      return givenIn(whole).map(name -> name + "." + key);
    }

    /** Only a time can lose one, but a time of any type can. */
    private boolean isDuration(Expr value) {
      Object known = constantOf(value);
      return known == null
          ? value instanceof Expr.Call call && call.function() == ScalarFunction.DURATION
          : !(known instanceof Number);
    }

    private @Nullable Object constantOf(Expr value) {
      Expr written = value instanceof Expr.Parameter given ? guard.asWritten(given) : value;
      return written instanceof Expr.Literal literal ? literal.value() : null;
    }

    private Stream<String> givenInEach(List<Expr> values) {
      return values.stream().flatMap(this::givenIn);
    }

    private Set<String> heldBy(Variable variable) {
      Set<String> names = held.get(variable);
      if (names == null) {
        names = givenInEach(sources.getOrDefault(variable, List.of())).collect(Collectors.toSet());
        held.put(variable, names);
      }
      return names;
    }
  }
}
