package dev.abreast.cypher.check;

import dev.abreast.cypher.ast.Barrier;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Forms;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Handling;
import dev.abreast.cypher.value.Types;
import dev.abreast.cypher.value.UnaryOperator;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the filters inside a condition that reads a claim, and has their errors {@linkplain
 * Handling#COUNTS count}. Such a filter reads no claim itself, and only rows that some permission
 * has allowed. Any other part may be what hides the row, so its error only rejects that.
 */
final class InnerFilters {
  private final Origins origins;
  private final Typing typing;

  /** The marked tests that the caller can make fail for every row. */
  final List<Expr> wilful = new ArrayList<>();

  InnerFilters(Origins origins, Typing typing) {
    this.origins = origins;
    this.typing = typing;
  }

  /** A barrier drops every error of a permission, so one with a filter handles its own. */
  static Clause.Match letThrough(Clause.Match match) {
    Barrier barrier = match.barrier();
    List<Expr> pure = barrier.permissions().stream().filter(each -> !hasMarks(each)).toList();
    return match
        .with(barrier.withPermissions(pure))
        .mapConditions(each ->
            barrier.permissions().contains(each) && !pure.contains(each)
                ? new Expr.Handled(each, Handling.REJECTS)
                : each);
  }

  /**
   * A filter that accepts each row for which a permission has failed. That error then counts
   * whatever the filter would say, and so tells nothing of it.
   */
  static Expr unlessFailed(Expr filter, List<Expr> permissions) {
    return new Expr.Case(
        null, List.of(new Expr.When(allHold(permissions), filter)), new Expr.Literal(true));
  }

  /** A filter whose error counts for each row for which some permissions hold. */
  static Expr countingIf(List<Expr> permissions, Expr filter) {
    return permissions.isEmpty() ? counting(filter) : unlessFailed(counting(filter), permissions);
  }

  private static Expr allHold(List<Expr> conditions) {
    List<Expr> tests = conditions.stream().<Expr>map(Expr.Tentative::orFalse).toList();
    return tests.size() == 1 ? tests.getFirst() : new Expr.And(tests);
  }

  /** Whether this class has made a CASE, which then accepts no other rows than its clause did. */
  static boolean onlySteersErrors(Expr.Case choice) {
    Expr test = choice.branches().getFirst().test();
    return (test instanceof Expr.And(var all) ? all.getFirst() : test) instanceof Expr.Tentative;
  }

  static boolean hasMarks(Expr condition) {
    return Parts.of(condition).anyMatch(InnerFilters::isMarked);
  }

  private static boolean isMarked(Expr part) {
    return part instanceof Expr.Handled test && test.handling() == Handling.COUNTS;
  }

  /** Marks the filters in a test, or the test itself, given the variables that are allowed. */
  Expr mark(Expr test, Set<Expr> allowed) {
    if (origins.readsClaim(test)) {
      return within(test, allowed);
    }
    Set<Expr.Variable> rows = origins.storedIn(test);
    boolean counts =
        !rows.isEmpty() && allowed.containsAll(rows) && typing.mayFail(test) && !Forms.isFlag(test);
    if (counts && mayFailAtWill(test)) {
      wilful.add(test);
    }
    return counts ? counting(test) : test;
  }

  /** A flag is part of the permission, but an AND goes on after one that is null. */
  private static Expr counting(Expr test) {
    Expr marked = new Expr.Handled(test, Handling.COUNTS);
    List<Expr> flags = test.children().stream().filter(Forms::isFlag).toList();
    return test instanceof Expr.And && !flags.isEmpty()
        ? new Expr.Case(null, List.of(new Expr.When(allHold(flags), marked)), test)
        : marked;
  }

  private Expr within(Expr part, Set<Expr> allowed) {
    return switch (part) {
      // A fact about the row is a second way to be allowed, as a flag is.
      case Expr.Or _ ->
          part.mapOperands(each ->
              origins.readsClaim(each) || !origins.statesFact(each) ? mark(each, allowed) : each);
      case Expr.Unary(var operator, _) when operator == UnaryOperator.NOT ->
          part.mapOperands(each -> mark(each, allowed));
      case Expr.And(var operands) -> {
        List<Expr> marked = new ArrayList<>();
        Set<Expr> soFar = allowed;
        for (Expr operand : operands) {
          marked.add(mark(operand, soFar));
          // An AND goes on after null.
          soFar = Forms.orFalse(operand).equals(operand) ? behind(operand, soFar) : soFar;
        }
        yield new Expr.And(List.copyOf(marked));
      }
      case Expr.Case(var subject, var branches, var otherwise) when subject == null ->
          new Expr.Case(
              null,
              branches.stream().map(each -> branch(each, allowed)).toList(),
              result(otherwise, allowed));
      case Expr.Quantified(var kind, var element, var list, var test) ->
          new Expr.Quantified(kind, element, list, mark(test, allowed));
      case Expr.Comprehension(var element, var list, var filter, var result) ->
          new Expr.Comprehension(element, list, mark(filter, allowed), result);
      default -> part.mapOperands(each -> within(each, allowed));
    };
  }

  private Expr.When branch(Expr.When branch, Set<Expr> allowed) {
    return new Expr.When(
        mark(branch.test(), allowed), result(branch.result(), behind(branch.test(), allowed)));
  }

  private Expr result(Expr value, Set<Expr> allowed) {
    return typing.of(value).isAmong(Types.BOOLEAN) ? mark(value, allowed) : within(value, allowed);
  }

  /** The variables that are allowed where a test holds. */
  private Set<Expr> behind(Expr test, Set<Expr> allowed) {
    if (!origins.readsClaim(test) || Parts.of(test).anyMatch(InnerFilters::negates)) {
      return allowed;
    }
    Set<Expr> more = new HashSet<>(allowed);
    more.addAll(origins.storedIn(test));
    return more;
  }

  private static boolean negates(Expr part) {
    return (part instanceof Expr.Unary unary && unary.operator() == UnaryOperator.NOT)
        || (part instanceof Expr.Binary test && test.operator() == BinaryOperator.NOT_EQUAL);
  }

  /**
   * Such a test may be a second way to be allowed, as {@code l.code = toLower($code)} is. A caller
   * who makes it fail for all rows would learn whether a hidden one passes the outer filter.
   */
  private boolean mayFailAtWill(Expr part) {
    return switch (part) {
      case Expr.And _, Expr.Or _, Expr.Unary _ ->
          part.children().stream().anyMatch(this::mayFailAtWill);
      case Expr.Binary(var operator, var element, var list) when operator == BinaryOperator.IN ->
          origins.isSteered(list) || (!element.children().isEmpty() && mayFailAtWill(element));
      case Expr.Binary test when !test.operator().canFail() ->
          part.children().stream()
              .anyMatch(side -> !(side instanceof Expr.Parameter) && mayFailAtWill(side));
      default -> origins.isSteered(part);
    };
  }
}
