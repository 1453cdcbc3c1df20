package dev.abreast.cypher.syntax;

import static dev.abreast.cypher.grammar.CypherParser.ALL;
import static dev.abreast.cypher.grammar.CypherParser.AND;
import static dev.abreast.cypher.grammar.CypherParser.AS;
import static dev.abreast.cypher.grammar.CypherParser.ASC;
import static dev.abreast.cypher.grammar.CypherParser.BAR;
import static dev.abreast.cypher.grammar.CypherParser.CALL;
import static dev.abreast.cypher.grammar.CypherParser.CARET;
import static dev.abreast.cypher.grammar.CypherParser.CASE;
import static dev.abreast.cypher.grammar.CypherParser.CLOSE;
import static dev.abreast.cypher.grammar.CypherParser.CLOSE_BRACE;
import static dev.abreast.cypher.grammar.CypherParser.CLOSE_BRACKET;
import static dev.abreast.cypher.grammar.CypherParser.COLLECT;
import static dev.abreast.cypher.grammar.CypherParser.COLON;
import static dev.abreast.cypher.grammar.CypherParser.COMMA;
import static dev.abreast.cypher.grammar.CypherParser.CONCATENATE;
import static dev.abreast.cypher.grammar.CypherParser.CONTAINS;
import static dev.abreast.cypher.grammar.CypherParser.COST;
import static dev.abreast.cypher.grammar.CypherParser.COUNT;
import static dev.abreast.cypher.grammar.CypherParser.CREATE;
import static dev.abreast.cypher.grammar.CypherParser.DELETE;
import static dev.abreast.cypher.grammar.CypherParser.DESC;
import static dev.abreast.cypher.grammar.CypherParser.DETACH;
import static dev.abreast.cypher.grammar.CypherParser.DISTINCT;
import static dev.abreast.cypher.grammar.CypherParser.DOT;
import static dev.abreast.cypher.grammar.CypherParser.DOTS;
import static dev.abreast.cypher.grammar.CypherParser.ELSE;
import static dev.abreast.cypher.grammar.CypherParser.END;
import static dev.abreast.cypher.grammar.CypherParser.ENDS;
import static dev.abreast.cypher.grammar.CypherParser.EQ;
import static dev.abreast.cypher.grammar.CypherParser.EXISTS;
import static dev.abreast.cypher.grammar.CypherParser.FALSE;
import static dev.abreast.cypher.grammar.CypherParser.FLOAT;
import static dev.abreast.cypher.grammar.CypherParser.FOREACH;
import static dev.abreast.cypher.grammar.CypherParser.GE;
import static dev.abreast.cypher.grammar.CypherParser.GT;
import static dev.abreast.cypher.grammar.CypherParser.IDENTIFIER;
import static dev.abreast.cypher.grammar.CypherParser.IN;
import static dev.abreast.cypher.grammar.CypherParser.INTEGER;
import static dev.abreast.cypher.grammar.CypherParser.IS;
import static dev.abreast.cypher.grammar.CypherParser.LE;
import static dev.abreast.cypher.grammar.CypherParser.LIMIT;
import static dev.abreast.cypher.grammar.CypherParser.LT;
import static dev.abreast.cypher.grammar.CypherParser.MATCH;
import static dev.abreast.cypher.grammar.CypherParser.MATCHES;
import static dev.abreast.cypher.grammar.CypherParser.MERGE;
import static dev.abreast.cypher.grammar.CypherParser.MINUS;
import static dev.abreast.cypher.grammar.CypherParser.NE;
import static dev.abreast.cypher.grammar.CypherParser.NOT;
import static dev.abreast.cypher.grammar.CypherParser.NULL;
import static dev.abreast.cypher.grammar.CypherParser.ON;
import static dev.abreast.cypher.grammar.CypherParser.OPEN;
import static dev.abreast.cypher.grammar.CypherParser.OPEN_BRACE;
import static dev.abreast.cypher.grammar.CypherParser.OPEN_BRACKET;
import static dev.abreast.cypher.grammar.CypherParser.OPTIONAL;
import static dev.abreast.cypher.grammar.CypherParser.OR;
import static dev.abreast.cypher.grammar.CypherParser.ORDER;
import static dev.abreast.cypher.grammar.CypherParser.PARAMETER;
import static dev.abreast.cypher.grammar.CypherParser.PERCENT;
import static dev.abreast.cypher.grammar.CypherParser.PLUS;
import static dev.abreast.cypher.grammar.CypherParser.REMOVE;
import static dev.abreast.cypher.grammar.CypherParser.RETURN;
import static dev.abreast.cypher.grammar.CypherParser.RULE_name;
import static dev.abreast.cypher.grammar.CypherParser.SEMICOLON;
import static dev.abreast.cypher.grammar.CypherParser.SET;
import static dev.abreast.cypher.grammar.CypherParser.SKIP_ROWS;
import static dev.abreast.cypher.grammar.CypherParser.SLASH;
import static dev.abreast.cypher.grammar.CypherParser.STAR;
import static dev.abreast.cypher.grammar.CypherParser.STARTS;
import static dev.abreast.cypher.grammar.CypherParser.STRING;
import static dev.abreast.cypher.grammar.CypherParser.THEN;
import static dev.abreast.cypher.grammar.CypherParser.TRUE;
import static dev.abreast.cypher.grammar.CypherParser.UNION;
import static dev.abreast.cypher.grammar.CypherParser.UNWIND;
import static dev.abreast.cypher.grammar.CypherParser.WHEN;
import static dev.abreast.cypher.grammar.CypherParser.WHERE;
import static dev.abreast.cypher.grammar.CypherParser.WITH;
import static dev.abreast.cypher.grammar.CypherParser.XOR;

import dev.abreast.cypher.value.Edition;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.antlr.v4.runtime.CommonToken;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.misc.IntervalSet;

/**
 * Lets a reserved word be a variable, as in {@code MATCH (case:Case) RETURN case.id}. It is one
 * where the query declares it in that spelling, an operand is due, and what comes next can follow
 * an operand. So the grammar needs no more lookahead, and other queries keep their errors.
 */
final class Keywords {
  private static final IntervalSet NAME = Tokenizer.firstOf(RULE_name);
  private static final IntervalSet LITERAL = new IntervalSet(TRUE, FALSE, NULL);

  /** The keywords that may stand where an operand is due, and come before it. */
  private static final IntervalSet PREFIX = new IntervalSet(NOT, CASE, WHEN, DISTINCT, WHERE);

  /** The keywords after which no operand is due. */
  private static final IntervalSet BEFORE_KEYWORD =
      new IntervalSet(
          ORDER, OPTIONAL, STARTS, ENDS, UNION, ALL, DISTINCT, END, ASC, DESC, IS, NOT, NULL,
          DETACH);

  private static final IntervalSet BEFORE_SUBQUERY =
      new IntervalSet(CALL, EXISTS, COUNT, COLLECT, CLOSE);
  private static final IntervalSet OPERAND_END =
      new IntervalSet(INTEGER, FLOAT, STRING, PARAMETER, CLOSE, CLOSE_BRACKET, CLOSE_BRACE);
  private static final IntervalSet BEFORE_DECLARED =
      new IntervalSet(OPEN, OPEN_BRACKET, COMMA, MATCH);
  private static final IntervalSet AFTER_DECLARED =
      new IntervalSet(COLON, CLOSE, CLOSE_BRACKET, OPEN_BRACE, STAR, IN, WHERE, EQ);

  private static final IntervalSet AFTER_PROPERTIES =
      new IntervalSet(CLOSE, CLOSE_BRACKET, WHERE, COST);

  /** The symbols that can follow an operand, and can start none. */
  private static final IntervalSet ONLY_AFTER =
      new IntervalSet(
          COMMA,
          CLOSE,
          CLOSE_BRACKET,
          CLOSE_BRACE,
          DOT,
          DOTS,
          COLON,
          SEMICOLON,
          BAR,
          CONCATENATE,
          MATCHES,
          EQ,
          NE,
          LT,
          LE,
          GT,
          GE,
          SLASH,
          PERCENT,
          CARET,
          Token.EOF);

  private static final IntervalSet BEFORE_OR_AFTER =
      new IntervalSet(PLUS, MINUS, STAR, OPEN_BRACKET, OPEN_BRACE);

  private final List<CommonToken> tokens;
  private final Set<String> declared = new HashSet<>();

  private Keywords(List<CommonToken> tokens) {
    this.tokens = tokens;
  }

  /** Gives each reserved word that is a variable the type of an identifier. */
  static void markVariables(List<CommonToken> tokens, Edition edition) {
    Keywords keywords = new Keywords(tokens);
    keywords.findDeclared(edition.atLeast(Edition.SIXTH) ? keywords.besideMaps() : new BitSet());
    keywords.mark();
  }

  /**
   * The places of the words that look like a pattern's variable because of a map. Those are its
   * keys, and a keyword before it, unless the map ends as a pattern's properties do.
   */
  private BitSet besideMaps() {
    BitSet places = new BitSet();
    Deque<Integer> open = new ArrayDeque<>();
    for (int i = 0; i < tokens.size(); i++) {
      int type = type(i);
      int inner = open.isEmpty() ? -1 : open.peek();
      if (type == OPEN || type == OPEN_BRACKET || type == OPEN_BRACE) {
        open.push(i);
      } else if (type == CLOSE || type == CLOSE_BRACKET || type == CLOSE_BRACE) {
        open.poll();
        if (type == CLOSE_BRACE
            && PREFIX.contains(type(inner - 1))
            && !AFTER_PROPERTIES.contains(type(i + 1))) {
          places.set(inner - 1);
        }
      } else if (type(inner) == OPEN_BRACE && type(i + 1) == COLON) {
        places.set(i);
      }
    }
    return places;
  }

  private void findDeclared(BitSet excluded) {
    for (int i = 0; i < tokens.size(); i++) {
      boolean declares =
          type(i - 1) == AS
              || (BEFORE_DECLARED.contains(type(i - 1)) && AFTER_DECLARED.contains(type(i + 1)));
      if (declares && !excluded.get(i) && NAME.contains(type(i)) && !LITERAL.contains(type(i))) {
        declared.add(tokens.get(i).getText());
      }
    }
  }

  private void mark() {
    boolean isOperandDue = false;
    boolean isNameDue = false;
    for (int i = 0; i < tokens.size(); i++) {
      int type = type(i);
      boolean isName = isNameDue;
      isNameDue = type == DOT || (type == AS && !isOperandDue);
      if (!NAME.contains(type)) {
        // A star where an operand is due is one, as in RETURN *.
        isOperandDue =
            !OPERAND_END.contains(type)
                && !(type == STAR && isOperandDue)
                && !(type == OPEN_BRACE && BEFORE_SUBQUERY.contains(type(i - 1)));
      } else if (!isOperandDue) {
        isOperandDue = !BEFORE_KEYWORD.contains(type);
      } else if (isName || Tokenizer.VARIABLE.contains(type) || LITERAL.contains(type)) {
        isOperandDue = false;
      } else if (isOperand(i)) {
        isOperandDue = false;
        if (isDeclared(i)) {
          tokens.get(i).setType(IDENTIFIER);
        }
      }
    }
  }

  /** Whether a reserved word, where an operand is due, is that operand. */
  private boolean isOperand(int index) {
    int type = type(index);
    int next = type(index + 1);
    if (BEFORE_OR_AFTER.contains(next)) {
      return !PREFIX.contains(type) || (type != DISTINCT && isDeclared(index));
    }
    if (!PREFIX.contains(type) || ONLY_AFTER.contains(next)) {
      return canFollowOperand(next);
    }
    boolean nextIsOperand =
        isDeclared(index + 1)
            && (canFollowOperand(type(index + 2)) || BEFORE_OR_AFTER.contains(type(index + 2)));
    return canFollowOperand(next) && !nextIsOperand && !(type == CASE && next == WHEN);
  }

  private static boolean canFollowOperand(int type) {
    return switch (type) {
      case AS,
          AND,
          OR,
          XOR,
          IN,
          IS,
          STARTS,
          ENDS,
          CONTAINS,
          WHEN,
          THEN,
          ELSE,
          END,
          WHERE,
          ORDER,
          ASC,
          DESC,
          SKIP_ROWS,
          LIMIT,
          MATCH,
          OPTIONAL,
          WITH,
          UNWIND,
          CALL,
          RETURN,
          UNION,
          CREATE,
          MERGE,
          SET,
          REMOVE,
          DELETE,
          DETACH,
          FOREACH,
          ON ->
          true;
      default -> ONLY_AFTER.contains(type);
    };
  }

  private boolean isDeclared(int index) {
    return declared.contains(tokens.get(index).getText());
  }

  private int type(int index) {
    return Tokenizer.type(tokens, index);
  }
}
