package dev.abreast.cypher.syntax;

import dev.abreast.cypher.grammar.CypherParser;
import dev.abreast.cypher.grammar.CypherParser.QueryContext;
import dev.abreast.cypher.grammar.CypherParser.WritingQueryContext;
import dev.abreast.cypher.value.Edition;
import dev.abreast.model.AbreastException;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.antlr.v4.runtime.BailErrorStrategy;
import org.antlr.v4.runtime.CommonToken;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.ListTokenSource;
import org.antlr.v4.runtime.NoViableAltException;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.atn.PredictionMode;
import org.antlr.v4.runtime.misc.IntervalSet;
import org.antlr.v4.runtime.misc.ParseCancellationException;

/** Runs the generated parser, and words its errors. */
public final class Syntax {
  /** Starts the text of a NULL that stands for a type, as in {@code x IS :: INTEGER}. */
  public static final String TYPE_MARK = "::";

  private static final int MOST_EXPECTED = 5;

  private Syntax() {}

  /**
   * Parses a whole query.
   *
   * @throws AbreastException if the text is malformed, too large, or uses what is left out
   */
  public static QueryContext parse(String text) {
    return parse(text, Edition.NEWEST);
  }

  /** The same as an edition reads it. */
  public static QueryContext parse(String text, Edition edition) {
    return parse(text, edition, CypherParser::query);
  }

  /** The same for a statement that may write. */
  public static WritingQueryContext parseWriting(String text, Edition edition) {
    return parse(text, edition, CypherParser::writingQuery);
  }

  /** The same for a policy's condition. */
  public static CypherParser.ExpressionContext parseCondition(String text) {
    return parse(text, Edition.NEWEST, CypherParser::policy).expression();
  }

  static void requireShort(String text) {
    if (text.length() > QueryLimits.TEXT_CHARS) {
      throw new Position(1, 1)
          .tooMany(QueryLimits.TEXT_CHARS, "characters; pass data as parameters");
    }
  }

  private static <T> T parse(String text, Edition edition, Function<CypherParser, T> rule) {
    requireShort(text);
    List<CommonToken> tokens = Tokenizer.of(text, edition);
    CypherParser parser = new ShallowParser(tokens, edition);
    parser.removeErrorListeners();
    parser.setErrorHandler(new BailErrorStrategy());
    parser.getInterpreter().setPredictionMode(PredictionMode.SLL);
    try {
      return rule.apply(parser);
    } catch (ParseCancellationException e) {
      throw explain((RecognitionException) Objects.requireNonNull(e.getCause()), tokens);
    }
  }

  private static AbreastException explain(RecognitionException error, List<CommonToken> tokens) {
    Token found = error.getOffendingToken();
    UnsupportedCypher.checkStop(tokens, found.getTokenIndex());
    String what =
        found.getType() == Token.EOF ? "end of the query" : Literals.quote(found.getText());
    return Position.of(found).bad("unexpected " + what + expectation(error));
  }

  private static String expectation(RecognitionException error) {
    if (error instanceof NoViableAltException choice
        && !choice.getStartToken().equals(choice.getOffendingToken())) {
      return "";
    }
    IntervalSet expected = error.getExpectedTokens();
    if (expected.contains(CypherParser.FLOAT)) {
      return "; expected an expression";
    }
    if (expected.contains(CypherParser.UNWIND) && !expected.contains(CypherParser.XOR)) {
      return "; expected MATCH, OPTIONAL MATCH, WITH, UNWIND, CALL or RETURN";
    }
    if (expected.contains(CypherParser.IDENTIFIER)) {
      return expected.contains(CypherParser.LINKED_OPEN)
          ? "; expected a pattern"
          : "; expected a name";
    }
    List<String> names = expected.toList().stream().map(Syntax::describe).distinct().toList();
    return names.size() > MOST_EXPECTED || expected.contains(Token.EOF)
        ? ""
        : "; expected " + String.join(" or ", names);
  }

  private static String describe(int tokenType) {
    return switch (tokenType) {
      case CypherParser.LINKED_OPEN -> "'('";
      case CypherParser.LINKED_CLOSE -> "')'";
      case CypherParser.MAPS_TO -> "'|'";
      default -> CypherParser.VOCABULARY.getDisplayName(tokenType);
    };
  }

  /**
   * Counts the rules through which the grammar recurses, and stops before the stack is deep or the
   * tree large.
   */
  private static final class ShallowParser extends CypherParser {
    private final List<CommonToken> tokens;
    private final Edition edition;
    private int nesting;
    private int operands;

    ShallowParser(List<CommonToken> tokens, Edition edition) {
      super(new CommonTokenStream(new ListTokenSource(tokens)));
      this.tokens = tokens;
      this.edition = edition;
    }

    @Override
    public void enterRule(ParserRuleContext rule, int state, int ruleIndex) {
      if (recurses(ruleIndex) && ++nesting > QueryLimits.NESTING) {
        throw Position.of(getCurrentToken()).tooMany(QueryLimits.NESTING, "levels of nesting");
      }
      if (ruleIndex == RULE_signed && ++operands > QueryLimits.PARSED_OPERANDS) {
        throw Position.of(getCurrentToken())
            .tooMany(QueryLimits.PARSED_OPERANDS, "operands outside lists of constants");
      }
      if (rule.getParent() instanceof CypherParser.ActionContext && ruleIndex != RULE_clause) {
        requireWritable(rule);
      }
      super.enterRule(rule, state, ruleIndex);
    }

    /** A write may stand in a statement, and in its CALL subqueries. */
    private void requireWritable(ParserRuleContext write) {
      ParserRuleContext place = write;
      while (place.getParent() != null
          && !(place instanceof CypherParser.SubqueryAtomContext)
          && (edition.atLeast(Edition.SIXTH) || !(place instanceof CypherParser.CallContext))) {
        place = place.getParent();
      }
      if (place instanceof CypherParser.SubqueryAtomContext && edition.atLeast(Edition.SIXTH)) {
        throw UnsupportedCypher.writeInExpression(Position.of(getCurrentToken()));
      }
      if (!(place instanceof WritingQueryContext)) {
        UnsupportedCypher.checkStop(tokens, getCurrentToken().getTokenIndex());
      }
    }

    @Override
    public void exitRule() {
      if (recurses(_ctx.getRuleIndex())) {
        nesting--;
      }
      super.exitRule();
    }

    private static boolean recurses(int rule) {
      return rule == RULE_expression
          || rule == RULE_statement
          || rule == RULE_anyLabel
          || rule == RULE_datum;
    }
  }
}
