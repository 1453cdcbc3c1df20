package dev.abreast.cypher.check;

import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Clause.Binding;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Forms;
import dev.abreast.cypher.ast.Write;
import dev.abreast.cypher.grammar.CypherParser.CallAtomContext;
import dev.abreast.cypher.value.ScalarFunction;
import java.util.ArrayList;
import java.util.List;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.ParseTree;

/** Gives a variable to each random value that is used twice, so that it is drawn only once. */
final class Draws {
  private final Checker checker;
  private final ParserRuleContext syntax;
  private final List<Binding> bindings = new ArrayList<>();

  Draws(Checker checker, ParserRuleContext syntax) {
    this.checker = checker;
    this.syntax = syntax;
  }

  static boolean areIn(ParseTree text) {
    boolean isFound = text instanceof CallAtomContext call && Calls.isRandom(call);
    for (int i = 0; !isFound && i < text.getChildCount(); i++) {
      isFound = areIn(text.getChild(i));
    }
    return isFound;
  }

  /** What stands for a value, which is the value itself unless it is random. */
  Expr once(Expr value) {
    if (!Forms.drawsUuid(value)) {
      return value;
    }
    Variable variable = checker.variable(null, checker.typing.of(value), syntax);
    bindings.add(new Binding(variable, value));
    return variable;
  }

  /** The clause that binds them for each row, if there are any. */
  List<Clause> clauses() {
    return bindings.isEmpty()
        ? List.of()
        : List.of(new Clause.Let(checker.stage(syntax), List.copyOf(bindings)));
  }

  /** Binds them for an expression, each by a loop over one element. */
  Expr around(Expr use) {
    Expr whole = use;
    for (Binding each : bindings) {
      Expr loop =
          new Expr.Comprehension(each.variable(), listOf(each), new Expr.Literal(true), whole);
      whole = new Expr.Call(ScalarFunction.HEAD, List.of(loop));
    }
    return whole;
  }

  /** The same for some writes of a FOREACH. */
  List<Write> around(List<Write> uses) {
    List<Write> whole = uses;
    for (Binding each : bindings) {
      var loop = new Clause.Unwind(checker.stage(syntax), listOf(each), each.variable(), null);
      whole = List.of(new Write.ForEach(loop, whole));
    }
    return whole;
  }

  private static Expr listOf(Binding binding) {
    return new Expr.ListOf(List.of(binding.value()));
  }
}
