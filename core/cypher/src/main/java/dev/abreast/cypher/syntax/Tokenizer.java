package dev.abreast.cypher.syntax;

import static dev.abreast.cypher.grammar.CypherParser.BAD_CHARACTER;
import static dev.abreast.cypher.grammar.CypherParser.BAD_NUMBER;
import static dev.abreast.cypher.grammar.CypherParser.BAR;
import static dev.abreast.cypher.grammar.CypherParser.CLOSE;
import static dev.abreast.cypher.grammar.CypherParser.CLOSE_BRACE;
import static dev.abreast.cypher.grammar.CypherParser.CLOSE_BRACKET;
import static dev.abreast.cypher.grammar.CypherParser.COLLECT;
import static dev.abreast.cypher.grammar.CypherParser.COLON;
import static dev.abreast.cypher.grammar.CypherParser.COMMA;
import static dev.abreast.cypher.grammar.CypherParser.COMPREHENSION_OPEN;
import static dev.abreast.cypher.grammar.CypherParser.COUNT;
import static dev.abreast.cypher.grammar.CypherParser.EQ;
import static dev.abreast.cypher.grammar.CypherParser.GT;
import static dev.abreast.cypher.grammar.CypherParser.IDENTIFIER;
import static dev.abreast.cypher.grammar.CypherParser.IN;
import static dev.abreast.cypher.grammar.CypherParser.LINKED_CLOSE;
import static dev.abreast.cypher.grammar.CypherParser.LINKED_OPEN;
import static dev.abreast.cypher.grammar.CypherParser.LT;
import static dev.abreast.cypher.grammar.CypherParser.MAPS_TO;
import static dev.abreast.cypher.grammar.CypherParser.MINUS;
import static dev.abreast.cypher.grammar.CypherParser.OPEN;
import static dev.abreast.cypher.grammar.CypherParser.OPEN_BRACE;
import static dev.abreast.cypher.grammar.CypherParser.OPEN_BRACKET;
import static dev.abreast.cypher.grammar.CypherParser.OPEN_COMMENT;
import static dev.abreast.cypher.grammar.CypherParser.PARAMETER;
import static dev.abreast.cypher.grammar.CypherParser.PLUS;
import static dev.abreast.cypher.grammar.CypherParser.REDUCE;
import static dev.abreast.cypher.grammar.CypherParser.STAR;
import static dev.abreast.cypher.grammar.CypherParser.WHERE;

import dev.abreast.cypher.grammar.CypherLexer;
import dev.abreast.cypher.grammar.CypherParser;
import dev.abreast.cypher.value.Edition;
import dev.abreast.model.CompoundType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.CommonToken;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.misc.IntervalSet;

/**
 * Splits a text into tokens, and settles the choices that would cost the parser unbounded
 * lookahead. Once brackets are paired, each takes a glance: a node that an edge follows gets its
 * own parentheses, and a comprehension its own bracket and bar.
 */
final class Tokenizer {
  static final IntervalSet VARIABLE = firstOf(CypherParser.RULE_variable);

  static final IntervalSet NAME = firstOf(CypherParser.RULE_name);
  private static final IntervalSet LITERAL = firstOf(CypherParser.RULE_literal);

  /** A list of constants with more tokens than this is parsed as data, in a tenth of the memory. */
  private static final int LONG_LIST = 64;

  private final List<CommonToken> tokens;

  /** For an opening bracket, the index of the one that closes it; else the token's own index. */
  private final int[] ends;

  /** The reverse, for a closing bracket. */
  private final int[] starts;

  private Tokenizer(List<CommonToken> tokens) {
    this.tokens = tokens;
    this.ends = new int[tokens.size()];
    this.starts = new int[tokens.size()];
  }

  /** The tokens of a text, with the end of input last. */
  static List<CommonToken> of(String text, Edition edition) {
    CypherLexer lexer = new CypherLexer(CharStreams.fromString(text));
    List<CommonToken> all = new ArrayList<>();
    do {
      all.add(checked((CommonToken) lexer.nextToken()));
      joinFunctionName(all);
      if (edition.atLeast(Edition.SIXTH)) {
        markForEach(all);
        joinValidation(all);
      }
    } while (all.getLast().getType() != Token.EOF);
    if (edition.atLeast(Edition.SIXTH)) {
      dropVersion(all);
    }
    all = withTypesJoined(all);
    Keywords.markVariables(all, edition);
    new Tokenizer(all).classify();
    return all;
  }

  /** The types of token that can start a rule of the grammar. */
  static IntervalSet firstOf(int rule) {
    return CypherParser._ATN.nextTokens(CypherParser._ATN.ruleToStartState[rule]);
  }

  /** Removes the {@code CYPHER 5} that a text may start with. */
  static void dropVersion(List<? extends Token> all) {
    if (all.size() < 2 || !isVersion(all.get(0), all.get(1))) {
      return;
    }
    if (!all.get(1).getText().equals("5")) {
      throw Position.of(all.get(1)).unsupported("only CYPHER 5 is supported");
    }
    if (all.get(2).getType() == IDENTIFIER && all.get(3).getType() == EQ) {
      throw Position.of(all.get(2))
          .unsupported("options after CYPHER 5 are not supported; leave them out");
    }
    all.subList(0, 2).clear();
  }

  static boolean hasVersion(String text) {
    var lexer = new CypherLexer(CharStreams.fromString(text));
    return isVersion(lexer.nextToken(), lexer.nextToken());
  }

  private static boolean isVersion(Token word, Token number) {
    return word.getText().equalsIgnoreCase("CYPHER") && number.getType() == CypherParser.INTEGER;
  }

  /** Makes one token of the name of either of APOC's validations, once its bracket has come. */
  private static void joinValidation(List<CommonToken> all) {
    int first = all.size() - 6;
    if (type(all, first + 5) != OPEN
        || type(all, first) != IDENTIFIER
        || type(all, first + 1) != CypherParser.DOT) {
      return;
    }
    String name =
        all.subList(first, first + 5).stream().map(Token::getText).collect(Collectors.joining());
    boolean isProcedure =
        name.equals("apoc.util.validate") && type(all, first - 1) == CypherParser.CALL;
    if (isProcedure || name.equalsIgnoreCase("apoc.util.validatePredicate")) {
      all.get(first).setText(name);
      all.get(first).setType(isProcedure ? CypherParser.VALIDATE : IDENTIFIER);
      all.get(first).setStopIndex(all.get(first + 4).getStopIndex());
      all.subList(first + 1, first + 5).clear();
    }
  }

  /** FOREACH is a keyword only before a parenthesis. */
  private static void markForEach(List<CommonToken> all) {
    int word = all.size() - 2;
    if (type(all, word + 1) == OPEN
        && type(all, word) == IDENTIFIER
        && all.get(word).getText().equalsIgnoreCase("FOREACH")) {
      all.get(word).setType(CypherParser.FOREACH);
    }
  }

  /** Makes one identifier of a name such as {@code duration.between}, once its bracket has come. */
  private static void joinFunctionName(List<CommonToken> all) {
    int first = all.size() - 4;
    if (type(all, first + 3) == OPEN
        && type(all, first + 2) == IDENTIFIER
        && type(all, first + 1) == CypherParser.DOT
        && type(all, first) == IDENTIFIER
        && CompoundType.withKey("$" + all.get(first).getText().toLowerCase(Locale.ROOT)) != null) {
      CommonToken name = all.get(first);
      name.setText(name.getText() + "." + all.get(first + 2).getText());
      name.setStopIndex(all.get(first + 2).getStopIndex());
      all.subList(first + 1, first + 3).clear();
    }
  }

  /**
   * Makes one NULL of the {@code :: INTEGER NOT NULL} after an IS. Its text is those words, with
   * {@link Syntax#TYPE_MARK} before them.
   */
  private static List<CommonToken> withTypesJoined(List<CommonToken> all) {
    List<CommonToken> joined = new ArrayList<>(all.size());
    for (int at = 0; at < all.size(); at++) {
      CommonToken token = all.get(at);
      joined.add(token);
      int is = type(all, at - 1) == CypherParser.NOT ? at - 2 : at - 1;
      if (type(all, at) == COLON
          && type(all, at + 1) == COLON
          && type(all, is) == CypherParser.IS) {
        int end = at + (type(all, at + 3) == IDENTIFIER ? 4 : 3);
        if (type(all, at + 2) != IDENTIFIER || type(all, end) == CypherParser.LT) {
          throw UnsupportedCypher.typeTest(Position.of(token));
        }
        end +=
            type(all, end) == CypherParser.NOT && type(all, end + 1) == CypherParser.NULL ? 2 : 0;
        token.setType(CypherParser.NULL);
        token.setText(
            all.subList(at + 2, end).stream()
                .map(Token::getText)
                .collect(Collectors.joining(" ", Syntax.TYPE_MARK, "")));
        token.setStopIndex(all.get(end - 1).getStopIndex());
        at = end - 1;
      }
    }
    return joined;
  }

  static CommonToken checked(CommonToken token) {
    String problem =
        switch (token.getType()) {
          case BAD_NUMBER -> Literals.quote(token.getText()) + " is not a number";
          case OPEN_COMMENT -> "this comment is never closed";
          case BAD_CHARACTER ->
              switch (token.getText()) {
                case "'", "\"", "`" -> "this quote is never closed";
                case "‘", "’", "“", "”" -> "a curly quote cannot start a string; use ' or \"";
                default ->
                    "unexpected character '%s' (U+%04X)"
                        .formatted(token.getText(), token.getText().codePointAt(0));
              };
          default -> null;
        };
    if (problem != null) {
      throw Position.of(token).bad(problem);
    }
    return token;
  }

  private void classify() {
    pairBrackets();
    // From the right, so that a bracket sees what the parenthesis after it has become.
    for (int i = tokens.size() - 1; i >= 0; i--) {
      if (type(i) == OPEN && (type(i - 1) == REDUCE || type(i - 1) == CypherParser.FOREACH)) {
        markBar(i);
      } else if (type(i) == OPEN && isNode(i) && startsEdge(ends[i] + 1)) {
        tokens.get(i).setType(LINKED_OPEN);
        tokens.get(ends[i]).setType(LINKED_CLOSE);
      } else if (type(i) == OPEN_BRACKET && isComprehension(i)) {
        tokens.get(i).setType(COMPREHENSION_OPEN);
        markBar(i);
      }
    }
    for (int i = 0; i < tokens.size(); i++) {
      if (type(i) == OPEN_BRACKET && isLongData(i)) {
        tokens.get(i).setType(CypherParser.DATA_OPEN);
        i = ends[i];
      }
    }
  }

  /** Whether a bracket starts a long list that holds only literals, and lists and maps of them. */
  private boolean isLongData(int open) {
    if (ends[open] - open <= LONG_LIST || find(COMMA, open + 1, ends[open]) < 0) {
      return false;
    }
    for (int i = open + 1; i < ends[open]; i++) {
      int before = type(i - 1);
      boolean isValueDue = before == OPEN_BRACKET || before == COMMA || before == COLON;
      boolean fits =
          switch (type(i)) {
            case COMMA, CLOSE_BRACKET, CLOSE_BRACE -> true;
            case COLON -> NAME.contains(before);
            case OPEN_BRACKET, OPEN_BRACE -> isValueDue;
            case MINUS ->
                isValueDue
                    && (type(i + 1) == CypherParser.INTEGER || type(i + 1) == CypherParser.FLOAT);
            default ->
                LITERAL.contains(type(i)) || (NAME.contains(type(i)) && type(i + 1) == COLON);
          };
      if (!fits) {
        return false;
      }
    }
    return true;
  }

  /** Leaves brackets that do not pair up for the parser to report. */
  private void pairBrackets() {
    Deque<Integer> open = new ArrayDeque<>();
    for (int i = 0; i < tokens.size(); i++) {
      ends[i] = i;
      starts[i] = i;
      switch (type(i)) {
        case OPEN, OPEN_BRACKET, OPEN_BRACE -> open.push(i);
        case CLOSE, CLOSE_BRACKET, CLOSE_BRACE -> {
          if (!open.isEmpty()) {
            starts[i] = open.pop();
            ends[starts[i]] = i;
          }
        }
        default -> {}
      }
      if (open.size() > 2 * QueryLimits.NESTING) {
        throw Position.of(tokens.get(i)).tooMany(QueryLimits.NESTING, "levels of nesting");
      }
    }
  }

  private boolean isNode(int open) {
    int before = type(open - 1);
    if (before == IDENTIFIER || before == COUNT || before == COLLECT || type(ends[open]) != CLOSE) {
      return false;
    }
    return switch (type(VARIABLE.contains(type(open + 1)) ? open + 2 : open + 1)) {
      case CLOSE, COLON, OPEN_BRACE, PARAMETER, WHERE -> true;
      default -> false;
    };
  }

  private boolean startsEdge(int start) {
    int i = type(start) == LT ? start + 1 : start;
    if (type(i++) != MINUS) {
      return false;
    }
    i = type(i) == OPEN_BRACKET ? ends[i] + 1 : i;
    if (type(i++) != MINUS) {
      return false;
    }
    return switch (type(i)) {
      case GT, OPEN_BRACE -> true;
      case PLUS, STAR -> isOpen(i + 1);
      default -> isOpen(i);
    };
  }

  private boolean isOpen(int index) {
    return type(index) == OPEN || type(index) == LINKED_OPEN;
  }

  private boolean isComprehension(int open) {
    boolean named = VARIABLE.contains(type(open + 1));
    if (named && type(open + 2) == IN) {
      return find(COMMA, open + 1, ends[open]) < 0 || find(BAR, open + 1, ends[open]) >= 0;
    }
    return isOpen(named && type(open + 2) == EQ ? open + 3 : open + 1)
        && find(BAR, open + 1, ends[open]) >= 0;
  }

  /** Other bars belong to label tests, as in {@code [x IN xs WHERE x:A|B | x.name]}. */
  private void markBar(int open) {
    int bar = find(BAR, open + 1, ends[open]);
    if (bar >= 0 && find(WHERE, open + 1, bar) >= 0) {
      for (int next = bar; next >= 0 && followsLabel(bar); next = find(BAR, next + 1, ends[open])) {
        bar = next;
      }
    }
    if (bar >= 0) {
      tokens.get(bar).setType(MAPS_TO);
    }
  }

  /** Whether a label, or labels in parentheses, come directly before a bar. */
  private boolean followsLabel(int bar) {
    int last = bar - 1;
    int before = type(starts[last] - 1);
    return (type(last) == CLOSE || NAME.contains(type(last)))
        && (before == COLON
            || before == BAR
            || before == CypherParser.AMPERSAND
            || before == CypherParser.BANG);
  }

  /** The first token of a type in a range and outside any inner bracket, or -1. */
  private int find(int type, int from, int to) {
    for (int i = from; i < to; i = ends[i] + 1) {
      if (type(i) == type) {
        return i;
      }
    }
    return -1;
  }

  private int type(int index) {
    return type(tokens, index);
  }

  static int type(List<CommonToken> tokens, int index) {
    return index >= 0 && index < tokens.size() ? tokens.get(index).getType() : Token.EOF;
  }
}
