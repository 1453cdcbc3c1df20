package dev.abreast.cypher.check;

import dev.abreast.cypher.Query;
import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Forms;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.syntax.Position;
import dev.abreast.cypher.value.Quantifier;
import dev.abreast.cypher.value.Types;
import dev.abreast.cypher.value.UnaryOperator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;

/**
 * Narrows the query of a long list to the rows that are in no page, since they are on neither side
 * of one of the {@link Query#PAGE_ENDS}. It only adds a condition, so it admits no row that the
 * query doesn't.
 */
final class Strays extends Traversal {
  private static final Expr NULL = new Expr.Literal(null);

  private final Checker checker;
  private final ParserRuleContext syntax;
  private final Expr after;
  private final Expr until;
  private final Expr ends;

  private Strays(Checker checker, ParserRuleContext syntax) {
    this.checker = checker;
    this.syntax = syntax;
    after = checker.parameters.named(Query.AFTER, Position.of(syntax));
    until = checker.parameters.named(Query.UNTIL, Position.of(syntax));
    ends = checker.parameters.named(Query.PAGE_ENDS, Position.of(syntax));
  }

  static Block of(Block list, Checker checker, ParserRuleContext syntax) {
    return new Strays(checker, syntax).block(list);
  }

  /** Fewer rows in such a subquery need not mean fewer in the list. */
  @Override
  Block aside(Block body) {
    return body;
  }

  @Override
  Clause clause(Clause clause) {
    Clause.Match match = asMatch(clause);
    if (match == null) {
      return super.clause(clause);
    }
    List<Expr> cuts =
        match.conditions().stream()
            .filter(each -> reads(each, after) || reads(each, until))
            .toList();
    if (cuts.stream().noneMatch(each -> reads(each, after))) {
      return clause;
    }
    List<Expr> conditions =
        Stream.concat(match.conditions().stream(), Stream.of(isStray(Expressions.and(cuts))))
            .toList();
    return asClause(match.with(match.nodes(), match.hops(), conditions));
  }

  private Expr isStray(Expr cut) {
    Variable end = checker.variable(null, Types.ANY, syntax);
    Expr isAfter = replaced(cut, Map.of(after, end, until, NULL));
    Expr isUpTo = replaced(cut, Map.of(after, NULL, until, end));
    Expr test =
        reads(cut, until)
            ? new Expr.Unary(
                UnaryOperator.NOT, Forms.orFalse(new Expr.Or(List.of(isAfter, isUpTo))))
            : new Expr.Unary(UnaryOperator.IS_NULL, isAfter);
    return new Expr.Quantified(Quantifier.ANY, end, ends, test);
  }

  private static boolean reads(Expr condition, Expr parameter) {
    return Parts.of(condition).anyMatch(parameter::equals);
  }

  private static Expr replaced(Expr expr, Map<Expr, Expr> values) {
    return expr instanceof Expr.Parameter
        ? values.getOrDefault(expr, expr)
        : expr.mapOperands(each -> replaced(each, values));
  }
}
