package dev.abreast.cypher.syntax;

import dev.abreast.cypher.grammar.CypherLexer;
import dev.abreast.model.AbreastException;
import java.util.ArrayList;
import java.util.List;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.CommonToken;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.misc.Interval;
import org.jspecify.annotations.Nullable;

/**
 * Steps through the tokens of a command. Commands are no part of the grammar, so that their words
 * stay free as names in queries.
 */
public final class Words {
  private final List<Token> tokens = new ArrayList<>();
  private int at;

  /** Leaves out a version at the start, and a semicolon at the end. */
  public Words(String text) {
    Syntax.requireShort(text);
    CypherLexer lexer = new CypherLexer(CharStreams.fromString(text));
    do {
      tokens.add(Tokenizer.checked((CommonToken) lexer.nextToken()));
    } while (tokens.getLast().getType() != Token.EOF);
    Tokenizer.dropVersion(tokens);
    if (tokens.size() > 1 && tokens.get(tokens.size() - 2).getType() == CypherLexer.SEMICOLON) {
      tokens.remove(tokens.size() - 2);
    }
  }

  /** How many tokens it has passed. */
  public int place() {
    return at;
  }

  /** Returns to an earlier {@link #place}. */
  public void goBackTo(int place) {
    at = place;
  }

  public Position position() {
    return Position.of(tokens.get(at));
  }

  public boolean isAtEnd() {
    return at == tokens.size() - 1;
  }

  /** Whether these tokens, with spaces between them and in any case, come next. */
  public boolean sees(String phrase) {
    int next = at;
    for (String word : phrase.split(" ", -1)) {
      if (!tokens.get(next++).getText().equalsIgnoreCase(word)) {
        return false;
      }
    }
    return true;
  }

  /** The same, and passes them if they do. */
  public boolean take(String phrase) {
    boolean isThere = sees(phrase);
    at += isThere ? phrase.split(" ", -1).length : 0;
    return isThere;
  }

  /** The same, or refuses the text. */
  public void expect(String phrase) {
    for (String word : phrase.split(" ", -1)) {
      if (!take(word)) {
        throw unexpected("'" + word + "'");
      }
    }
  }

  public void expectEnd() {
    if (!isAtEnd()) {
      throw unexpected("the end; give each statement by itself");
    }
  }

  /** Passes a token, or a bracket with all that it holds. */
  public void skip() {
    int depth = 0;
    do {
      if (isAtEnd()) {
        throw unexpected("more");
      }
      switch (tokens.get(at++).getText()) {
        case "(", "[", "{" -> depth++;
        case ")", "]", "}" -> depth--;
        default -> {}
      }
    } while (depth > 0);
  }

  public boolean seesName() {
    return Tokenizer.NAME.contains(tokens.get(at).getType());
  }

  /**
   * Takes the rest of a well-formed text, and returns its names, other than those of properties.
   */
  public List<String> names() {
    List<String> names = new ArrayList<>();
    for (String before = ""; !isAtEnd(); before = tokens.get(at++).getText()) {
      if (seesName() && !before.equals(".")) {
        names.add(Literals.name(tokens.get(at).getText()));
      }
    }
    return names;
  }

  /** Takes a name, which may be a keyword or in backquotes. */
  public String name() {
    if (!seesName()) {
      throw unexpected("a name");
    }
    return Literals.name(tokens.get(at++).getText());
  }

  /** Takes a parameter and gives its name, or else gives null. */
  public @Nullable String parameter() {
    return tokens.get(at).getType() == CypherLexer.PARAMETER
        ? Literals.name(tokens.get(at++).getText().substring(1))
        : null;
  }

  /** Takes a whole number within bounds. */
  public int number(int least, int most) {
    Token token = tokens.get(at);
    long number = token.getType() == CypherLexer.INTEGER ? Literals.integer(token, false) : -1;
    if (number < least || number > most) {
      throw unexpected("a number from " + least + " to " + most);
    }
    at++;
    return (int) number;
  }

  /** The text of the tokens that it has passed since a {@link #place}. */
  public String textSince(int place) {
    Token first = tokens.get(place);
    return place == at
        ? ""
        : first
            .getInputStream()
            .getText(Interval.of(first.getStartIndex(), tokens.get(at - 1).getStopIndex()));
  }

  public AbreastException unexpected(String expected) {
    String found = isAtEnd() ? "end of the query" : Literals.quote(tokens.get(at).getText());
    return position().bad("unexpected " + found + "; expected " + expected);
  }
}
