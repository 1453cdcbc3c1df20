package dev.abreast.cypher.check;

import dev.abreast.cypher.grammar.CypherParser;
import dev.abreast.cypher.grammar.CypherParser.CallAtomContext;
import dev.abreast.cypher.grammar.CypherParser.NameContext;
import dev.abreast.cypher.grammar.CypherParser.VariableContext;
import dev.abreast.cypher.syntax.Literals;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.jspecify.annotations.Nullable;

/**
 * The tokens of an expression, without layout. It tells that an ORDER BY repeats a grouping key or
 * an aggregate, which the checked trees cannot, since each literal is a parameter of its own.
 */
final class Phrase {
  /** A longer phrase hashes by its length alone, so that looking one up seldom reads its words. */
  private static final int HASHED_TOKENS = 16;

  private final List<? extends ParseTree> parts;
  private final int tokens;
  private final List<String> words = new ArrayList<>();
  private final Set<String> variables = new HashSet<>();
  private int wordsHash;

  private Phrase(List<? extends ParseTree> parts) {
    this.parts = parts;
    tokens =
        parts.getFirst().getSourceInterval().union(parts.getLast().getSourceInterval()).length();
  }

  static Phrase of(ParseTree syntax) {
    return of(List.of(syntax));
  }

  /** The phrase of parts that follow one another. */
  static Phrase of(List<? extends ParseTree> parts) {
    return new Phrase(List.copyOf(parts));
  }

  /** Whether it may read a variable of this name. */
  boolean mentions(String variable) {
    readWords();
    return variables.contains(variable);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Phrase phrase
        && tokens == phrase.tokens
        && wordsHash() == phrase.wordsHash()
        && words.equals(phrase.words);
  }

  @Override
  public int hashCode() {
    return tokens > HASHED_TOKENS ? tokens : wordsHash();
  }

  private int wordsHash() {
    readWords();
    return wordsHash;
  }

  private void readWords() {
    if (words.isEmpty()) {
      parts.forEach(this::addWords);
      wordsHash = words.hashCode();
    }
  }

  private void addWords(ParseTree syntax) {
    switch (syntax) {
      case NameContext name -> words.add("name " + Literals.name(name));
      // No two calls give the same value.
      case CallAtomContext call when Calls.isRandom(call) ->
          words.add("random " + call.getStart().getStartIndex());
      case VariableContext variable -> {
        variables.add(Literals.name(variable));
        words.add("variable " + Literals.name(variable));
      }
      case TerminalNode leaf -> {
        int type = leaf.getSymbol().getType();
        boolean exact = type == CypherParser.STRING || type == CypherParser.PARAMETER;
        words.add(exact ? leaf.getText() : leaf.getText().toLowerCase(Locale.ROOT));
      }
      default -> {
        for (int i = 0; i < syntax.getChildCount(); i++) {
          addWords(syntax.getChild(i));
        }
      }
    }
  }
}
