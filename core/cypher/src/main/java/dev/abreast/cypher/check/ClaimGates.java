package dev.abreast.cypher.check;

import dev.abreast.cypher.ast.Barrier;
import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Handling;
import dev.abreast.cypher.value.UnaryOperator;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Spares {@link StrictPermissions} from testing a permission on every row, where only the user's
 * own data can make it fail, as with {@code l.carrier IN $auth.carriers}. A gate tests those data
 * once, before the pattern, whose filters then keep their indexes.
 */
final class ClaimGates {
  private final Typing typing;

  /** The risks so far that read no variable. */
  private final Set<Expr> constant = new LinkedHashSet<>();

  ClaimGates(Typing typing) {
    this.typing = typing;
  }

  /** Adds the gates of a match to some clauses, and gives the match that is to follow them. */
  Clause.Match putBefore(Clause.Match match, int stage, List<Clause> clauses) {
    Barrier barrier = match.barrier();
    List<Expr> ungated = new ArrayList<>();
    List<Expr> risks = new ArrayList<>();
    for (Expr permission : barrier.permissions()) {
      if (barrier.policies().contains(permission) || !gate(permission, match, risks)) {
        ungated.add(permission);
      }
    }
    if (match.nodes().isEmpty()) {
      return match;
    }
    List<Hop> hops = match.hops().stream().map(hop -> gated(hop, match, risks)).toList();
    Clause.Match rest =
        match
            .with(match.nodes(), hops, match.conditions())
            .with(barrier.withPermissions(List.copyOf(ungated)));
    risks.removeAll(constant);
    if (risks.isEmpty()) {
      return rest;
    }
    Set<Variable> reads = new HashSet<>(Parts.freeVariables(new Expr.ListOf(risks)));
    List<PatternVertex> nodes = new ArrayList<>();
    for (PatternVertex node : match.nodes()) {
      boolean goesFirst = !node.bound() && reads.contains(node.variable());
      if (goesFirst) {
        clauses.add(new Clause.Match(stage, List.of(node), List.of(), ids(node.variable(), match)));
      }
      nodes.add(goesFirst ? new PatternVertex(node.variable(), true, node.label()) : node);
    }
    clauses.addAll(tests(risks, Handling.REFUSES, stage));
    return rest.with(List.copyOf(nodes), rest.hops(), rest.conditions());
  }

  /**
   * Puts the gates that read no variable before the whole query. In a later place, their error
   * would tell whether a hidden row has passed the filters so far.
   */
  Block putFirst(Block query) {
    return putFirst(List.copyOf(constant), Handling.REFUSES, query);
  }

  /** The same for any values that read no variable, with their errors handled in some way. */
  static Block putFirst(List<Expr> risks, Handling handling, Block query) {
    if (risks.isEmpty()) {
      return query;
    }
    List<Clause> clauses = new ArrayList<>(query.clauses());
    if (clauses.getFirst() instanceof Clause.Union(int stage, var branches, var columns)) {
      List<Block> gated = branches.stream().map(each -> putFirst(risks, handling, each)).toList();
      clauses.set(0, new Clause.Union(stage, gated, columns));
    } else {
      clauses.addAll(0, tests(risks, handling, 0));
    }
    return new Block(query.imports(), List.copyOf(clauses), query.columns(), query.order());
  }

  /** A row goes on after its error, so the second test rejects it. */
  private static List<Clause> tests(List<Expr> risks, Handling handling, int stage) {
    Expr allRun = new Expr.Unary(UnaryOperator.IS_NOT_NULL, new Expr.ListOf(List.copyOf(risks)));
    return List.of(
        new Clause.Filter(stage, List.of(new Expr.Handled(allRun, handling)), Barrier.NONE),
        new Clause.Filter(stage, List.of(Expr.Tentative.orFalse(allRun)), Barrier.NONE));
  }

  /** Behind its gate, the permission of a search's step need not refuse. */
  private Hop gated(Hop hop, Clause.Match match, List<Expr> risks) {
    return hop.mapSearch(each ->
        each instanceof Expr.Handled(var permission, var handling)
                && handling == Handling.REFUSES
                && gate(permission, match, risks)
            ? new Expr.Handled(permission, Handling.REJECTS)
            : each);
  }

  /** Adds the risks of a permission, if they can all be tested before the pattern. */
  private boolean gate(Expr permission, Clause.Match match, List<Expr> risks) {
    List<Expr> own = new ArrayList<>();
    if (!addRisks(permission, own)
        || !Parts.freeVariables(new Expr.ListOf(own)).stream()
            .allMatch(each -> isKnown(each, match))) {
      return false;
    }
    own.stream().filter(each -> Parts.freeVariables(each).isEmpty()).forEach(constant::add);
    risks.addAll(own);
    return true;
  }

  /** Whether an earlier clause gives a variable, or a permission names it by its id. */
  private boolean isKnown(Variable variable, Clause.Match match) {
    boolean isNew =
        match.nodes().stream().anyMatch(node -> !node.bound() && node.variable().equals(variable))
            || match.hops().stream()
                .anyMatch(hop ->
                    hop.edge().equals(variable)
                        || (hop.search() != null && hop.search().roles().containsKey(variable)));
    return !isNew || !ids(variable, match).isEmpty();
  }

  private List<Expr> ids(Variable vertex, Clause.Match match) {
    return match.barrier().first().stream()
        .filter(each -> vertex.equals(Origins.namedBy(each)) && !typing.mayFail(each))
        .filter(each -> Parts.freeVariables(each).size() == 1)
        .toList();
  }

  /** Adds simpler tests, of which one fails wherever this one does, or says that it can't. */
  private boolean addRisks(Expr test, List<Expr> risks) {
    return switch (test) {
      case Expr.And _, Expr.Or _ -> addRisksOfJunction(test, risks);
      case Expr.Unary(var operator, var operand) when operator == UnaryOperator.NOT ->
          addRisks(operand, risks);
      case Expr.Parameter flag -> risks.add(new Expr.Unary(UnaryOperator.NOT, flag));
      case Expr.Binary(var operator, var element, var list)
          when operator == BinaryOperator.IN && typing.neverFails(element) ->
          (typing.neverFails(list)
                  || (list instanceof Expr.ListOf
                      && list.children().stream().allMatch(typing::neverFails)))
              && risks.add(new Expr.Binary(operator, new Expr.Literal(true), list));
      default -> !typing.mayFail(test);
    };
  }

  /** An operand that reads no row may decide, as in {@code $auth.all OR l.c IN $auth.carriers}. */
  private boolean addRisksOfJunction(Expr junction, List<Expr> risks) {
    List<Expr> own = new ArrayList<>();
    if (!junction.children().stream().allMatch(each -> addRisks(each, own))) {
      return false;
    }
    List<Expr> operands = new ArrayList<>(junction.children());
    operands.removeIf(each -> !Parts.freeVariables(each).isEmpty());
    if (own.isEmpty() || operands.isEmpty()) {
      risks.addAll(own);
      return true;
    }
    boolean isAnd = junction instanceof Expr.And;
    UnaryOperator undecided = isAnd ? UnaryOperator.IS_NOT_NULL : UnaryOperator.IS_NULL;
    operands.add(new Expr.Unary(undecided, new Expr.ListOf(List.copyOf(own))));
    return risks.add(
        isAnd ? new Expr.And(List.copyOf(operands)) : new Expr.Or(List.copyOf(operands)));
  }
}
