package dev.abreast.cypher.check;

import dev.abreast.cypher.Objection;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.syntax.Literals;
import dev.abreast.cypher.value.Quantifier;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.misc.Interval;
import org.jspecify.annotations.Nullable;

/** Finds the forms of permission that no barrier can protect, and says what would serve. */
final class Objections {
  private static final String DECLARE = "Declare a policy for its label or edge type";

  /** An AND or an OR, with the syntax of each operand. */
  private record Junction(
      Expr whole, List<Expr> operands, List<? extends ParserRuleContext> syntax) {}

  /** How to put one in order: the operands that decide, and those that have to wait for them. */
  private record Repair(
      boolean isAnd, List<ParserRuleContext> first, List<ParserRuleContext> last) {}

  private final List<Junction> junctions = new ArrayList<>();
  private final IdentityHashMap<ParserRuleContext, Repair> repairs = new IdentityHashMap<>();

  /** The first fault that no repair mends. */
  private @Nullable String reason;

  void noteJunction(Expr whole, List<Expr> operands, List<? extends ParserRuleContext> syntax) {
    if (operands.size() > 1) {
      junctions.add(new Junction(whole, operands, syntax));
    }
  }

  void note(String why) {
    reason = reason == null ? why : reason;
  }

  void noteLatePermission(Expr.Variable row) {
    note(
        "a parameter is tried on %s before the clause that has its permission. %s, or move that use behind the permission"
            .formatted(nameOf(row), DECLARE));
  }

  void noteErrorBeforePermission(Expr.Variable row) {
    note(
        ("a parameter can make the query fail for %s before a later clause that may hide it, and the error could"
                + " tell its values. %s, or put that clause's test first, as in"
                + " MATCH (l {carrier: $auth.carrier}) WHERE l.dept = $auth.dept AND l.price * $rate > 100")
            .formatted(nameOf(row), DECLARE));
  }

  void noteErrorInPermission(Expr.Variable row) {
    note(
        ("a parameter can make a permission fail, and the error could tell whether %s passes another test. %s, or"
                + " compute on that parameter before the MATCH, as in"
                + " WITH toLower($code) AS code, [k IN $kinds | k] AS kinds")
            .formatted(nameOf(row), DECLARE));
  }

  private static String nameOf(Expr.Variable row) {
    return row.isUnnamed() ? "a row" : Literals.quote(row.name());
  }

  /** Checks a whole condition that decides what the caller may see. */
  void checkPermission(Expr condition, Origins origins) {
    checkPermission(condition, false, origins);
  }

  private void checkPermission(Expr part, boolean isNegated, Origins origins) {
    if (part instanceof Expr.And || (isNegated && part instanceof Expr.Or)) {
      checkJunction(part, origins);
    } else if (part instanceof Expr.Subquery && origins.probes(part) && !origins.readsUser(part)) {
      note(
          "a subquery with a parameter stands inside a permission. "
              + DECLARE
              + ", or test the permission alone first, in a clause that ends in WITH");
    } else if (part instanceof Expr.Case choice
        && choice.branches().stream()
            .anyMatch(each -> origins.probes(each.test()) && origins.readsUser(each.result()))) {
      note(
          "a CASE tries a parameter before a permission. "
              + DECLARE
              + ", or put the permission after WHEN and the rest after THEN");
    }
    boolean negates =
        part instanceof Expr.Unary
            || (part instanceof Expr.Quantified loop && loop.quantifier() == Quantifier.NONE);
    part.children().forEach(each -> checkPermission(each, isNegated != negates, origins));
  }

  /** Checks any other expression, in which a loop or a CASE may hold a permission. */
  void checkValue(Expr part, Origins origins) {
    if (part instanceof Expr.And(var operands)
        && operands.stream().anyMatch(each -> origins.readsClaim(each) && !origins.probes(each))) {
      checkJunction(part, origins);
    }
    part.children().forEach(each -> checkValue(each, origins));
  }

  private void checkJunction(Expr whole, Origins origins) {
    Predicate<Expr> isPure = each -> !origins.probes(each);
    Predicate<Expr> matters = each -> origins.readsClaim(each) || !origins.storedIn(each).isEmpty();
    Predicate<Expr> decides =
        whole.children().stream().anyMatch(isPure.and(matters)) ? isPure : origins::readsClaim;
    if (whole.children().stream().noneMatch(decides)
        || whole.children().stream().allMatch(decides.or(isPure))) {
      return;
    }
    boolean isMended = false;
    for (Junction junction : junctions) {
      if (junction.whole.equals(whole)) {
        var repair =
            new Repair(
                whole instanceof Expr.And,
                operands(junction, decides),
                operands(junction, decides.negate()));
        isMended = !repair.first.isEmpty() && !repair.last.isEmpty();
        repairs.put(junction.syntax.getFirst().getParent(), repair);
      }
    }
    if (!isMended) {
      note(mixed() + ", or test the permission alone first, in a clause that ends in WITH");
    }
  }

  private static List<ParserRuleContext> operands(Junction junction, Predicate<Expr> isWanted) {
    return IntStream.range(0, junction.operands.size())
        .filter(i -> isWanted.test(junction.operands.get(i)))
        .<ParserRuleContext>mapToObj(junction.syntax::get)
        .toList();
  }

  private static String mixed() {
    return "one expression has both a row's permission and a test with a parameter, which could tell"
        + " of hidden rows. "
        + DECLARE;
  }

  /** What there is to say against the whole query, if anything. */
  @Nullable Objection to(ParserRuleContext query) {
    if (reason != null) {
      return new Objection(reason, null);
    }
    return repairs.isEmpty() ? null : new Objection(mixed(), repaired(query).strip());
  }

  private String repaired(ParserRuleContext syntax) {
    Repair repair = repairs.get(syntax);
    if (repair != null) {
      String first = joined(repair.first, repair.isAnd);
      return "CASE WHEN %s THEN %s ELSE %s END"
          .formatted(
              repair.isAnd ? first : "NOT (" + first + ")",
              joined(repair.last, repair.isAnd),
              first);
    }
    var source = syntax.getStart().getInputStream();
    var text = new StringBuilder();
    int at = syntax.getStart().getStartIndex();
    for (ParserRuleContext child : syntax.getRuleContexts(ParserRuleContext.class)) {
      int start = child.getStart().getStartIndex();
      if (child.getChildCount() > 0) {
        text.append(source.getText(Interval.of(at, start - 1))).append(repaired(child));
        at = child.getStop().getStopIndex() + 1;
      }
    }
    return text.append(source.getText(Interval.of(at, syntax.getStop().getStopIndex()))).toString();
  }

  private String joined(List<ParserRuleContext> operands, boolean isAnd) {
    return operands.stream()
        .map(this::repaired)
        .collect(Collectors.joining(isAnd ? " AND " : " OR "));
  }
}
