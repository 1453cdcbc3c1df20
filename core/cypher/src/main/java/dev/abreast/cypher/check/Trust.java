package dev.abreast.cypher.check;

import dev.abreast.cypher.Permission;
import dev.abreast.cypher.ast.Barrier;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Forms;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.cypher.ast.Reach;
import dev.abreast.cypher.value.Edition;
import dev.abreast.cypher.value.UnaryOperator;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;

/**
 * Follows a token's claims through a query, to the variables that come from them. A {@link
 * Permission} starts from those. It finds none in the newest edition.
 *
 * <p>A variable is <em>steered</em> if the caller has a hand in it too, as in {@code
 * coalesce($least, user.least)}. It may be a permission or a filter's operand, so a clause trusts
 * it only if it reads nothing firmer.
 */
final class Trust {
  private final Checker checker;
  private final Alternatives alternatives;

  private final Set<Variable> firm = new HashSet<>();

  /** Those that are firm or steered. */
  private final Set<Variable> derived = new HashSet<>();

  Trust(Checker checker, Edition edition) {
    this.checker = checker;
    alternatives = new Alternatives(edition);
  }

  /** Notes that a variable is computed from an expression, or tested by it. */
  void derive(Variable variable, Expr from) {
    Set<Expr> inputs = Parts.inputs(from);
    inputs.remove(variable);
    if (inputs.stream().anyMatch(this::isDerived)) {
      derived.add(variable);
      if (inputs.stream().allMatch(each -> isFirm(each) || checker.parameters.isConstant(each))) {
        firm.add(variable);
      }
    }
  }

  /** Notes that a variable takes each element of a list in a loop. */
  void deriveElement(Variable element, Expr list) {
    if (checker.edition.atLeast(Edition.FOURTH)) {
      derive(element, list);
    }
  }

  /** A match, with what it trusts. The variables that it ties to that are trusted after it. */
  Clause.Match tie(
      ParserRuleContext syntax,
      Collection<PatternVertex> nodes,
      List<Hop> hops,
      List<Expr> written,
      int firstSlot) {
    var match =
        new Clause.Match(
            checker.stage(syntax), List.copyOf(nodes), List.copyOf(hops), List.copyOf(written));
    List<Expr> trusted = among(Parts.of(List.of(match)), firstSlot);
    if (trusted.isEmpty()) {
      return match;
    }
    List<Expr> conditions = prepared(match.conditions(), trusted);
    List<Expr> unsteered = conditions.stream().filter(each -> !isSteered(each, firstSlot)).toList();
    firm.addAll(own(Reach.from(this::isFirm, match.hops(), unsteered), firstSlot));
    derived.addAll(own(Reach.from(this::isDerived, match.hops(), conditions), firstSlot));
    List<Expr> constants =
        conditions.stream()
            .flatMap(Parts::of)
            .filter(part -> part instanceof Expr.Parameter && checker.parameters.isConstant(part))
            .distinct()
            .toList();
    return new Clause.Match(
        match.stage(), match.nodes(), match.hops(), conditions, Barrier.NONE, trusted, constants);
  }

  /** A filter with what it trusts. */
  Clause.Filter filter(int stage, List<Expr> written, int firstSlot) {
    List<Expr> trusted = among(written.stream().flatMap(Parts::of), firstSlot);
    return new Clause.Filter(
        stage, trusted.isEmpty() ? written : prepared(written, trusted), Barrier.NONE, trusted);
  }

  /** The conditions of a clause, written so that a permission under an OR can go first. */
  private List<Expr> prepared(List<Expr> written, List<Expr> trusted) {
    List<Expr> conditions =
        written.stream().flatMap(each -> split(each, trusted)).map(this::claimsFirst).toList();
    if (!checker.edition.atLeast(Edition.THIRD)) {
      return conditions;
    }
    Set<Expr> sources = new HashSet<>(trusted);
    Set<Variable> named = new HashSet<>();
    for (Expr condition : conditions) {
      named.addAll(Permission.subjectsOfId(condition));
      // Such as the user, whom a claim names.
      if (Parts.freeVariables(condition).size() == 1
          && Parts.of(condition).anyMatch(this::isClaim)) {
        sources.addAll(Permission.subjectsOfId(condition));
      }
    }
    var loops = new TiedLoops(checker.parameters, sources);
    if (checker.edition.atLeast(Edition.FOURTH)) {
      conditions.forEach(loops::search);
    }
    return alternatives.withPermissions(
        conditions,
        loops.found(),
        test -> role(test, sources),
        test -> isFlag(test, sources) && Collections.disjoint(Parts.freeVariables(test), named));
  }

  /** {@code NOT (a OR b)} is two conditions, of which one may be the permission. */
  private Stream<Expr> split(Expr condition, List<Expr> trusted) {
    return checker.edition.atLeast(Edition.FOURTH)
            && condition instanceof Expr.Unary(var operator, Expr.Or(var operands))
            && operator == UnaryOperator.NOT
            && Parts.of(condition).anyMatch(trusted::contains)
        ? operands.stream().flatMap(each -> split(new Expr.Unary(operator, each), trusted))
        : Stream.of(condition);
  }

  /** The WHERE of a loop over a list, which is evaluated in order, with its permission first. */
  Expr inLoop(Expr test, Variable element) {
    Set<Expr> sources = sourcesInLoop(test, element);
    return sources.isEmpty()
        ? test
        : Alternatives.inOrder(
            claimsFirst(test), each -> role(each, sources), each -> isFlag(each, sources));
  }

  /** The same where null counts as false, so that a permission which gives null ends the test. */
  Expr inComprehension(Expr filter, Variable element) {
    Set<Expr> sources = sourcesInLoop(filter, element);
    Expr ordered = inLoop(filter, element);
    if (sources.isEmpty() || !(ordered instanceof Expr.And(var operands))) {
      return ordered;
    }
    return new Expr.And(
        operands.stream()
            .map(each ->
                Parts.inputs(each).stream().anyMatch(sources::contains)
                    ? new Expr.Coalesce(List.of(each, new Expr.Literal(false)))
                    : each)
            .toList());
  }

  /** The element is one of them only beside a row that is still to be accepted. */
  private Set<Expr> sourcesInLoop(Expr test, Variable element) {
    boolean hasRow = !firm.containsAll(Parts.freeVariables(test));
    return checker.edition.atLeast(Edition.FOURTH)
        ? Set.copyOf(among(Parts.of(test), element.slot() + (hasRow ? 1 : 0)))
        : Set.of();
  }

  private boolean isFlag(Expr test, Set<Expr> sources) {
    return Forms.isFlag(test) && role(test, sources) == Alternatives.Role.FIXED;
  }

  private Alternatives.Role role(Expr test, Set<Expr> sources) {
    boolean isSteered = readsParameter(test);
    if (Parts.inputs(test).stream().anyMatch(sources::contains)) {
      return isSteered ? Alternatives.Role.STEERED_TIE : Alternatives.Role.TIE;
    }
    return isSteered || Forms.isCostly(test) ? Alternatives.Role.FILTER : Alternatives.Role.FIXED;
  }

  /** What is trusted in a clause whose own variables begin at this slot. */
  private List<Expr> among(Stream<Expr> parts, int firstSlot) {
    List<Expr> all =
        parts
            .filter(this::isDerived)
            .filter(part -> !(part instanceof Variable own && own.slot() >= firstSlot))
            .distinct()
            .toList();
    return all.stream().anyMatch(this::isFirm) ? all.stream().filter(this::isFirm).toList() : all;
  }

  private static List<Variable> own(Set<Expr> reached, int firstSlot) {
    return reached.stream()
        .filter(each -> each instanceof Variable variable && variable.slot() >= firstSlot)
        .map(Variable.class::cast)
        .toList();
  }

  /** An AND under an OR is evaluated in order, so its plain tests of claims go to its front. */
  private Expr claimsFirst(Expr condition) {
    return switch (condition) {
      case Expr.Or(var operands) -> new Expr.Or(operands.stream().map(this::claimsFirst).toList());
      case Expr.And(var operands) ->
          new Expr.And(
              operands.stream()
                  .map(this::claimsFirst)
                  .sorted(Comparator.comparing(each -> !isPlainTie(each)))
                  .toList());
      default -> condition;
    };
  }

  private boolean isPlainTie(Expr test) {
    return Parts.of(test).anyMatch(this::isFirm) && !readsParameter(test) && !Forms.isCostly(test);
  }

  /** Whether the caller may have a hand in a condition, also through an earlier clause. */
  private boolean isSteered(Expr condition, int firstSlot) {
    return readsParameter(condition)
        || Parts.freeVariables(condition).stream()
            .anyMatch(each -> each.slot() < firstSlot && !isFirm(each));
  }

  private boolean readsParameter(Expr test) {
    return Parts.withoutFallbacks(test)
        .anyMatch(part ->
            part instanceof Expr.Parameter
                && !isClaim(part)
                && !checker.parameters.isConstant(part));
  }

  private boolean isFirm(Expr part) {
    return part instanceof Variable ? firm.contains(part) : isClaim(part);
  }

  private boolean isDerived(Expr part) {
    return part instanceof Variable ? derived.contains(part) : isClaim(part);
  }

  private boolean isClaim(Expr part) {
    return checker.edition.atLeast(Edition.SECOND)
        && !checker.edition.atLeast(Edition.SIXTH)
        && checker.parameters.isClaim(part);
  }
}
