package dev.abreast.view.rewrite;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.syntax.QueryLimits;
import dev.abreast.cypher.value.Types;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What a rule may know beyond the block that it is given. It serves one run of the rewriter. */
final class Context {
  private final Function<Expr, Answer> arguments;
  private final @Nullable Estimates estimates;
  private final boolean isGuarded;
  private Facts facts;
  private int nextSlot;

  Context(Block query, Function<Expr, Answer> arguments, @Nullable Estimates estimates) {
    this.arguments = arguments;
    this.estimates = estimates;
    isGuarded = estimates != null && Trees.isGuarded(query.clauses());
    facts = factsOf(query);
    // The variable of a loop may have a slot that nothing mentions.
    nextSlot =
        QueryLimits.VARIABLES
            + Parts.of(query)
                .mapToInt(part -> part instanceof Variable variable ? variable.slot() : 0)
                .reduce(0, Math::max);
  }

  /** Notes what a rule has made of the whole query. */
  void follow(Block query) {
    facts = factsOf(query);
  }

  /** Under a permission, the work would tell what kinds of value hidden vertices have. */
  private Facts factsOf(Block query) {
    return estimates == null || isGuarded
        ? new Facts(query, this::ask)
        : new Facts(query, this::ask, estimates::holdsOnly);
  }

  /** They know nothing of the variables that the running rule has made. */
  Facts facts() {
    return facts;
  }

  /** Each question may double the shapes of a text, so ask only what decides something. */
  Answer ask(Expr expr) {
    return Answer.isQuestion(expr) ? arguments.apply(expr) : Answer.UNKNOWN;
  }

  /** The text of an argument, if it is a short one. Each text makes a shape of its own. */
  @Nullable String nameIn(Expr expr) {
    String name = ask(expr).type().equals(Types.STRING) ? ask(Answer.nameOf(expr)).name() : null;
    // Half of a surrogate pair would be looked up as another character.
    return name != null && UTF_8.newEncoder().canEncode(name) ? name : null;
  }

  boolean isTuning() {
    return estimates != null;
  }

  /** While it is tuning: whether any part of the query may come to hidden elements. */
  boolean isGuarded() {
    return isGuarded;
  }

  Estimates estimates() {
    return requireNonNull(estimates, "only a rule that tunes has estimates");
  }

  Variable newVariable() {
    return Variable.unnamed(nextSlot++);
  }

  void skipVariable() {
    nextSlot++;
  }

  /** A new variable with another's name. */
  Variable newLike(Variable other) {
    return other.isUnnamed() ? newVariable() : new Variable(nextSlot++, other.name());
  }
}
