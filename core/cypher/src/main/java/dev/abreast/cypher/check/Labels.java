package dev.abreast.cypher.check;

import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Literal;
import dev.abreast.cypher.grammar.CypherParser.AnyLabelContext;
import dev.abreast.cypher.grammar.CypherParser.EveryLabelContext;
import dev.abreast.cypher.grammar.CypherParser.LabelContext;
import dev.abreast.cypher.grammar.CypherParser.LabelsContext;
import dev.abreast.cypher.syntax.Literals;
import dev.abreast.cypher.value.UnaryOperator;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Label expressions, such as {@code :Truck|Van} and {@code :!Depot}. */
final class Labels {
  private Labels() {}

  /** The condition that the subject, which is cheap to repeat, passes the expression. */
  static Expr test(Expr subject, LabelsContext syntax) {
    return Expressions.and(syntax.anyLabel().stream().map(any -> test(subject, any)).toList());
  }

  /** The distinct names of an expression that only lists alternatives; else none. */
  static List<String> alternatives(LabelsContext syntax) {
    Expr test = test(new Literal(null), syntax);
    Set<String> names = new LinkedHashSet<>();
    for (Expr alternative : test instanceof Expr.Or or ? or.operands() : List.of(test)) {
      if (!(alternative instanceof Expr.HasLabel has)) {
        return List.of();
      }
      names.add(has.label());
    }
    return List.copyOf(names);
  }

  private static Expr test(Expr subject, AnyLabelContext syntax) {
    List<Expr> alternatives = new ArrayList<>();
    for (EveryLabelContext every : syntax.everyLabel()) {
      alternatives.add(
          Expressions.and(every.label().stream().map(one -> test(subject, one)).toList()));
    }
    return Expressions.or(alternatives);
  }

  private static Expr test(Expr subject, LabelContext syntax) {
    Expr test =
        syntax.name() != null
            ? new Expr.HasLabel(subject, Literals.name(syntax.name()))
            : test(subject, syntax.anyLabel());
    return syntax.BANG() == null ? test : new Expr.Unary(UnaryOperator.NOT, test);
  }
}
