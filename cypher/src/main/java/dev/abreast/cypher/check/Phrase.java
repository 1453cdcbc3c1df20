package dev.abreast.cypher.check;

import dev.abreast.cypher.grammar.CypherParser;
import dev.abreast.cypher.grammar.CypherParser.NameContext;
import dev.abreast.cypher.grammar.CypherParser.VariableContext;
import dev.abreast.cypher.syntax.Literals;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.TerminalNode;

/**
 * The tokens of an expression, without layout. It tells that an ORDER BY repeats a grouping key or
 * an aggregate, which the checked trees cannot, since each literal is a parameter of its own.
 */
record Phrase(List<String> words) {
  static Phrase of(ParseTree syntax) {
    return of(List.of(syntax));
  }

  static Phrase of(List<? extends ParseTree> parts) {
    List<String> words = new ArrayList<>();
    parts.forEach(part -> addWords(part, words));
    return new Phrase(words);
  }

  /** Whether it may read a variable of this name. */
  boolean mentions(String variable) {
    return words.contains("variable " + variable);
  }

  private static void addWords(ParseTree syntax, List<String> words) {
    switch (syntax) {
      case NameContext name -> words.add("name " + Literals.name(name));
      case VariableContext variable -> words.add("variable " + Literals.name(variable));
      case TerminalNode leaf -> {
        int type = leaf.getSymbol().getType();
        boolean exact = type == CypherParser.STRING || type == CypherParser.PARAMETER;
        words.add(exact ? leaf.getText() : leaf.getText().toLowerCase(Locale.ROOT));
      }
      default -> {
        for (int i = 0; i < syntax.getChildCount(); i++) {
          addWords(syntax.getChild(i), words);
        }
      }
    }
  }
}
