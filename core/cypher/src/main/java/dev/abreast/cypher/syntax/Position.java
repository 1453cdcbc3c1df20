package dev.abreast.cypher.syntax;

import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;

/** A place in a query's text, counted from 1, and the errors that point at it. */
public record Position(int line, int column) {
  public static Position of(Token token) {
    return new Position(token.getLine(), token.getCharPositionInLine() + 1);
  }

  public static Position of(ParserRuleContext syntax) {
    return of(syntax.getStart());
  }

  public AbreastException bad(String problem) {
    return error(ErrorCode.BAD_QUERY, problem);
  }

  public AbreastException unsupported(String problemAndWayOut) {
    return error(ErrorCode.UNSUPPORTED, problemAndWayOut);
  }

  /** The query has more than {@code limit} of {@code what}. */
  public AbreastException tooMany(int limit, String what) {
    return error(ErrorCode.TOO_LARGE, "the query has more than " + limit + " " + what);
  }

  private AbreastException error(ErrorCode code, String problem) {
    return new AbreastException(code, "line " + line + ", column " + column + ": " + problem);
  }
}
