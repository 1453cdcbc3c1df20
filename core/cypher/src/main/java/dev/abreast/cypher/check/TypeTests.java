package dev.abreast.cypher.check;

import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.grammar.CypherParser.TestContext;
import dev.abreast.cypher.syntax.Position;
import dev.abreast.cypher.syntax.Syntax;
import dev.abreast.cypher.syntax.UnsupportedCypher;
import dev.abreast.cypher.value.Edition;
import dev.abreast.cypher.value.ScalarFunction;
import dev.abreast.cypher.value.UnaryOperator;
import dev.abreast.cypher.value.ValueType;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Checks {@code x IS :: INTEGER}. */
final class TypeTests {
  private static final Map<String, ValueType> TYPES =
      Map.ofEntries(
          Map.entry("BOOLEAN", ValueType.BOOLEAN),
          Map.entry("INTEGER", ValueType.INTEGER),
          Map.entry("FLOAT", ValueType.FLOAT),
          Map.entry("STRING", ValueType.STRING),
          Map.entry("DATE", ValueType.DATE),
          Map.entry("LOCAL TIME", ValueType.LOCAL_TIME),
          Map.entry("ZONED TIME", ValueType.TIME),
          Map.entry("LOCAL DATETIME", ValueType.LOCAL_DATE_TIME),
          Map.entry("ZONED DATETIME", ValueType.DATE_TIME),
          Map.entry("DURATION", ValueType.DURATION),
          Map.entry("POINT", ValueType.POINT),
          Map.entry("NODE", ValueType.VERTEX),
          Map.entry("RELATIONSHIP", ValueType.EDGE),
          Map.entry("PATH", ValueType.PATH),
          Map.entry("MAP", ValueType.MAP));

  private static final String NOT_NULL = " NOT NULL";

  private TypeTests() {}

  /** Null has every type, unless NOT NULL follows the type. */
  static Expr of(Expr subject, TestContext syntax, Edition edition) {
    Position position = Position.of(syntax.NULL().getSymbol());
    if (!edition.atLeast(Edition.SIXTH)) {
      throw UnsupportedCypher.typeTestOfOldEdition(position);
    }
    String words =
        syntax.NULL().getText().substring(Syntax.TYPE_MARK.length()).toUpperCase(Locale.ROOT);
    ValueType type = TYPES.get(words.replace(NOT_NULL, ""));
    if (type == null) {
      throw UnsupportedCypher.typeTest(position);
    }
    Expr has =
        new Expr.Call(ScalarFunction.HAS_TYPE, List.of(subject, new Expr.Literal(type.name())));
    Expr test = new Expr.Coalesce(List.of(has, new Expr.Literal(!words.endsWith(NOT_NULL))));
    return syntax.NOT() == null ? test : new Expr.Unary(UnaryOperator.NOT, test);
  }
}
