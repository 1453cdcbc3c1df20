package dev.abreast.transaction;

import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Forms;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.UnaryOperator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a hop can take its edges in the order of a {@link Limit}, and tell from a few columns that
 * the rows which it leaves out would not fail.
 *
 * @param columns properties of the hop's edge or far end, of which the first is the limit's key
 * @param checks if all of them pass, no row of a listing meets one of the {@link Risks}
 */
record Ranking(List<Column> columns, boolean descends, List<Check> checks) {
  /** No integer overflows below this, however its bound has been rounded. */
  private static final double LARGEST_SAFE = 0x1p62;

  record Column(String name, boolean isOfEdge) {}

  /** What a listing holds in one column, besides nulls. */
  static final class Summary {
    /** It is NaN if any is no number. */
    private double magnitude;

    private boolean areBooleans = true;

    void add(@Nullable Object value) {
      magnitude = Math.max(magnitude, magnitudeOf(value));
      areBooleans &= value == null || value instanceof Boolean;
    }
  }

  /** It may throw the error of a value that all the rows share. */
  interface Check {
    boolean passes(Run run, Row row, Summary[] columns);
  }

  /** At least the magnitude of a number and of each step towards it, or NaN if it may be none. */
  private interface Bound {
    double of(Run run, Row row, Summary[] columns);
  }

  /** That of one move of a plan, or null if it has none. */
  static @Nullable Ranking of(
      Clause.Match match, Limit limit, List<Move> moves, int index, Terms terms) {
    if (!(moves.get(index) instanceof Move.Expand expand)
        || !listsOnce(expand)
        || limit.key() == null
        || limit.isOpen()
        || limit.hasBarrier()) {
      return null;
    }
    var errors = new RowErrors(match, limit.between());
    List<Variable> earlier = Move.boundBy(moves.subList(0, index));
    Predicate<Expr> isShared =
        part ->
            !Forms.isCostly(part)
                && !Forms.drawsUuid(part)
                && Parts.of(part).noneMatch(Expr.Subquery.class::isInstance)
                && Parts.freeVariables(part).stream()
                    .allMatch(each -> earlier.contains(each) || !errors.varies(each));
    var compiler = new Compiler(expand, isShared, terms, new ArrayList<>());
    if (compiler.columnOf(limit.key()) < 0) {
      return null;
    }
    List<Check> checks = new ArrayList<>();
    for (Expr risk : Stream.concat(limit.premises().stream(), limit.risks().stream()).toList()) {
      Check check = compiler.checkOf(risk);
      if (check == null) {
        return null;
      }
      checks.add(check);
    }
    return new Ranking(List.copyOf(compiler.columns), limit.descends(), checks);
  }

  private static boolean listsOnce(Move.Expand expand) {
    Hop hop = expand.hop();
    return hop.length() == null
        && !hop.bound()
        && hop.types().size() <= 1
        && hop.direction() != Hop.Direction.EITHER
        && !expand.closes()
        && expand.back() == null;
  }

  private static double magnitudeOf(@Nullable Object value) {
    if (value instanceof Long integer) {
      return Math.abs(integer.doubleValue());
    }
    // Arithmetic with a float or a null never fails.
    return value == null || value instanceof Double ? 0 : Double.NaN;
  }

  /** {@code isShared} says whether a value is cheap, and the same for all rows of a listing. */
  private record Compiler(
      Move.Expand expand, Predicate<Expr> isShared, Terms terms, List<Column> columns) {
    /** Its place among the columns, or -1 if it is no property of the edge or of the far end. */
    int columnOf(Expr value) {
      if (!(value instanceof Expr.Property(var subject, String name))
          || !(subject.equals(expand.hop().edge()) || subject.equals(expand.far().variable()))) {
        return -1;
      }
      var column = new Column(name.intern(), subject.equals(expand.hop().edge()));
      if (!columns.contains(column)) {
        columns.add(column);
      }
      return columns.indexOf(column);
    }

    @Nullable Check checkOf(Expr risk) {
      if (isShared.test(risk)) {
        Term term = terms.of(risk);
        return (run, row, _) -> {
          term.eval(run, row);
          return true;
        };
      }
      if (risk instanceof Expr.Unary(var operator, var flag) && operator == UnaryOperator.NOT) {
        int column = columnOf(flag);
        return column < 0 ? null : (_, _, all) -> all[column].areBooleans;
      }
      Bound bound = boundOf(risk);
      return bound == null ? null : (run, row, all) -> bound.of(run, row, all) < LARGEST_SAFE;
    }

    private @Nullable Bound boundOf(Expr value) {
      if (isShared.test(value)) {
        Term term = terms.of(value);
        return (run, row, _) -> magnitudeOf(term.eval(run, row));
      }
      if (value instanceof Expr.Binary(var operator, var left, var right)) {
        return boundOf(operator, boundOf(left), boundOf(right));
      }
      int column = columnOf(value);
      return column < 0 ? null : (_, _, all) -> all[column].magnitude;
    }

    private static @Nullable Bound boundOf(
        BinaryOperator operator, @Nullable Bound a, @Nullable Bound b) {
      if (a == null || b == null) {
        return null;
      }
      return switch (operator) {
        case ADD, SUBTRACT -> (run, row, all) -> a.of(run, row, all) + b.of(run, row, all);
        case MULTIPLY ->
            (run, row, all) -> Math.max(1, a.of(run, row, all)) * Math.max(1, b.of(run, row, all));
        default -> null;
      };
    }
  }
}
