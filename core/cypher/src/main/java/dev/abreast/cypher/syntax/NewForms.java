package dev.abreast.cypher.syntax;

import dev.abreast.cypher.grammar.CypherParser.ActionContext;
import dev.abreast.cypher.grammar.CypherParser.BranchContext;
import dev.abreast.cypher.grammar.CypherParser.CallAtomContext;
import dev.abreast.cypher.grammar.CypherParser.ValidateContext;
import dev.abreast.cypher.value.Edition;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Definition;
import dev.abreast.model.Guard;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.Trees;

/** Finds the Cypher that releases before 0.11.0 can't run. */
public final class NewForms {
  private static final Set<String> FUNCTIONS = Set.of("fail", "apoc.util.validatepredicate");

  private NewForms() {}

  public static boolean areIn(Definition definition) {
    return switch (definition) {
      case Definition.Query query -> areIn(query.member().query(), Syntax::parse);
      case Definition.Write write ->
          write.commit().guards().stream()
                  .anyMatch(guard ->
                      guard instanceof Guard.ByQuery asked
                          && areIn(asked.query().query(), Syntax::parse))
              || write.commit().changes().stream()
                  .anyMatch(change ->
                      change instanceof Change.Cypher(var statement)
                          && areIn(
                              statement.query(),
                              text -> Syntax.parseWriting(text, Edition.NEWEST)));
      case Definition.Policy policy ->
          Stream.concat(Stream.of(policy.visible()), Stream.ofNullable(policy.writable()))
              .anyMatch(text -> areIn(text, Syntax::parseCondition));
    };
  }

  /** A text with faulty syntax has none, since it can't run. */
  private static boolean areIn(String text, Function<String, ParserRuleContext> parser) {
    try {
      return Trees.getDescendants(parser.apply(text)).stream().anyMatch(NewForms::isNew)
          || Tokenizer.hasVersion(text);
    } catch (AbreastException _) {
      return false;
    }
  }

  private static boolean isNew(ParseTree syntax) {
    return switch (syntax) {
      case ValidateContext _ -> true;
      case CallAtomContext call ->
          FUNCTIONS.contains(call.getStart().getText().toLowerCase(Locale.ROOT));
      case ActionContext action ->
          action.clause() == null && action.getParent() instanceof BranchContext;
      default -> false;
    };
  }
}
