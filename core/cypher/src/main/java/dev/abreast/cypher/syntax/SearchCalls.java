package dev.abreast.cypher.syntax;

import dev.abreast.cypher.grammar.CypherParser.CallAtomContext;
import dev.abreast.cypher.value.Edition;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Definition;
import dev.abreast.model.Guard;
import java.util.Locale;
import java.util.function.Function;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.Trees;

/** Finds calls of {@code search()}, which nodes before release 0.9.0 refuse to parse. */
public final class SearchCalls {
  private static final String NAME = "search";

  private SearchCalls() {}

  /** Whether any text of a definition has one. */
  public static boolean areIn(Definition definition) {
    return switch (definition) {
      case Definition.Policy policy -> areIn(policy.visible(), Syntax::parseCondition);
      case Definition.Query query -> areIn(query.member().query(), false);
      case Definition.Write write ->
          write.commit().guards().stream()
                  .anyMatch(each ->
                      each instanceof Guard.ByQuery guard && areIn(guard.query().query(), false))
              || write.commit().changes().stream()
                  .anyMatch(each ->
                      each instanceof Change.Cypher(var statement)
                          && areIn(statement.query(), true));
    };
  }

  /** Whether a query or a statement has one. A text with faulty syntax has none. */
  public static boolean areIn(String text, boolean mayWrite) {
    return areIn(
        text,
        mayWrite ? statement -> Syntax.parseWriting(statement, Edition.NEWEST) : Syntax::parse);
  }

  private static boolean areIn(String text, Function<String, ParseTree> parser) {
    try {
      return text.toLowerCase(Locale.ROOT).contains(NAME)
          && Trees.getDescendants(parser.apply(text)).stream()
              .anyMatch(node ->
                  node instanceof CallAtomContext call
                      && call.getStart().getText().equalsIgnoreCase(NAME));
    } catch (AbreastException _) {
      return false;
    }
  }
}
