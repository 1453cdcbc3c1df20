package dev.abreast.cypher.check;

import dev.abreast.cypher.Query;
import dev.abreast.cypher.WritingQuery;
import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.grammar.CypherParser.QueryContext;
import dev.abreast.cypher.grammar.CypherParser.WritingQueryContext;
import dev.abreast.cypher.syntax.Position;
import dev.abreast.cypher.syntax.QueryLimits;
import dev.abreast.cypher.syntax.UnsupportedCypher;
import dev.abreast.cypher.value.Edition;
import dev.abreast.cypher.value.Types;
import java.util.ArrayList;
import java.util.List;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** The state of checking one query. */
public final class Checker {
  final Parameters parameters = new Parameters();
  final Typing typing = new Typing(parameters);
  final Statements statements = new Statements(this);
  final Patterns patterns = new Patterns(this);
  final Expressions expressions = new Expressions(this);
  final Atoms atoms = new Atoms(this);
  final Calls calls = new Calls(this);
  final CompoundCalls compounds = new CompoundCalls(this);

  final Trust trust;
  final Edition edition;

  private int slots;
  private int stages;

  private Checker(Edition edition, boolean isStrict) {
    this.edition = edition;
    trust = new Trust(this, edition, isStrict);
  }

  /**
   * Checks a whole query.
   *
   * @param isStrict whether a permission that fails is an error
   * @throws AbreastException with the line and column of the first fault
   */
  public static Query check(QueryContext syntax, Edition edition, boolean isStrict) {
    Checker checker = new Checker(edition, isStrict);
    Body body =
        checker.statements.statement(syntax.statement(), Scope.EMPTY, Body.Use.RESULT, true);
    return checker.finish(body);
  }

  /** Checks a whole statement that may write. */
  public static WritingQuery check(WritingQueryContext syntax, Edition edition) {
    Checker checker = new Checker(edition, false);
    List<WritingQuery.Step> writes = new ArrayList<>();
    Body body = Branch.checkWriting(checker, syntax, writes);
    if (!checker.patterns.longChains.isEmpty()) {
      throw UnsupportedCypher.searchInCommit();
    }
    return new WritingQuery(checker.finish(body), List.copyOf(writes));
  }

  private Query finish(Body body) {
    typing.checkPatternsAreConditions();
    Block shape = body.ordered(0);
    return new CheckedQuery(
        patterns.longChains.isEmpty()
            ? shape
            : Reachability.require(shape, patterns.longChains, edition),
        body.names(),
        slots,
        parameters.sources(),
        edition,
        typing.ordersElements);
  }

  /** Variables made from now on have this slot or a higher one. */
  int nextSlot() {
    return slots;
  }

  /** A new variable, which is given a name if it has none. */
  Variable variable(@Nullable String name, Types types, ParserRuleContext syntax) {
    if (slots == QueryLimits.VARIABLES) {
      throw Position.of(syntax).tooMany(QueryLimits.VARIABLES, "variables and columns");
    }
    Variable variable = name == null ? Variable.unnamed(slots) : new Variable(slots, name);
    slots++;
    typing.declare(variable, types);
    return variable;
  }

  /** A new variable with no name, for the kind of value that another holds. */
  Variable variableLike(Variable other, ParserRuleContext syntax) {
    return variable(null, typing.of(other), syntax);
  }

  /** The stage of a clause whose expressions have all been checked. */
  int stage(ParserRuleContext syntax) {
    if (stages == QueryLimits.STAGES) {
      throw Position.of(syntax).tooMany(QueryLimits.STAGES, "steps");
    }
    return stages++;
  }
}
