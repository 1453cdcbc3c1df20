package dev.abreast.view.plan;

import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Forms;
import dev.abreast.cypher.value.UnaryOperator;
import dev.abreast.view.plan.CutVertices.Cut;
import dev.abreast.view.rewrite.Facts;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a query into a part that reads no claim of its user, and so serves many consoles, and one
 * that is the user's own.
 *
 * <ul>
 *   <li>Under a policy such as {@code this.public OR this.owner = $auth.sub}, a view takes both:
 *       the rows that all may see, and the user's further ones.
 *   <li>With a {@link HubPermission}, it takes the first while its user has that, and otherwise the
 *       second.
 * </ul>
 */
final class PolicyAlternatives {
  /** The values of {@link Sharing#VALUE} that name the two parts. */
  private static final Expr COMMON = new Expr.Literal(0L);

  private static final Expr OWN = new Expr.Literal(1L);

  private static final Expr TRUE = new Expr.Literal(true);

  /** An alternative is a user's own if it leads to this many times fewer rows. */
  private static final double NARROW = 16;

  private final Block query;
  private final Clause.Match match;
  private final Statistics statistics;
  private final MoveOrder.Chosen whole;

  private PolicyAlternatives(Block query, Clause.Match match, Statistics statistics) {
    this.query = query;
    this.match = match;
    this.statistics = statistics;
    whole = MoveOrder.of(match, new Draft(statistics));
  }

  /** The cuts ahead of the query's first clause. */
  static List<Cut> of(Block query, Facts facts, Statistics statistics) {
    if (query.clauses().isEmpty()
        || !(query.clauses().getFirst() instanceof Clause.Match match)
        || match.barrier().policies().isEmpty()
        || CutVertices.searches(match)) {
      return List.of();
    }
    var finder = new PolicyAlternatives(query, match, statistics);
    if (finder.whole.visits() < statistics.tuning.sharedEdges()) {
      return List.of();
    }
    List<Cut> cuts = new ArrayList<>();
    HubPermission permission = HubPermission.of(match, facts, statistics);
    if (permission != null
        && finder.readsOwnClaim(new Expr.And(permission.settled()), permission.settled())) {
      cuts.add(finder.by(permission));
    }
    for (Expr policy : match.barrier().policies()) {
      if (policy instanceof Expr.Or either && !facts.canFailAsTest(policy)) {
        Stream.ofNullable(finder.between(either)).forEach(cuts::add);
      }
    }
    return cuts;
  }

  private Cut by(HubPermission permission) {
    Expr kind = new Expr.Case(null, List.of(new Expr.When(permission.test(), COMMON)), OWN);
    Clause head = new Clause.Let(0, List.of(new Clause.Binding(Sharing.VALUE, kind)));
    return cut(head, 1, permission.match(), permission.settled(), List.of(), permission.settled());
  }

  private @Nullable Cut between(Expr.Or policy) {
    List<Expr> own = new ArrayList<>();
    List<Expr> common = new ArrayList<>();
    for (Expr alternative : policy.operands()) {
      boolean isOwn =
          readsOwnClaim(alternative, List.of(policy))
              && (statistics.tuning.sharedEdges() == 0
                  ? own.isEmpty()
                  : isNarrow(replaced(match, List.of(policy), conjuncts(alternative))));
      (isOwn ? own : common).add(alternative);
    }
    if (own.isEmpty() || common.isEmpty()) {
      return null;
    }
    List<Expr> ofOwn = new ArrayList<>(conjuncts(anyOf(own)));
    ofOwn.add(new Expr.Unary(UnaryOperator.NOT, Forms.orFalse(anyOf(common))));
    Clause head = new Clause.Unwind(0, new Expr.ListOf(List.of(COMMON, OWN)), Sharing.VALUE, null);
    return cut(head, 2, match, List.of(policy), conjuncts(anyOf(common)), ofOwn);
  }

  /** Whether it reads an argument that the query would not read without some policies. */
  private boolean readsOwnClaim(Expr test, List<Expr> policies) {
    List<Clause> rest = new ArrayList<>(query.clauses());
    rest.set(0, replaced(match, policies, List.of()));
    BitSet read = Syntax.parameters(Syntax.within(test));
    read.andNot(Syntax.parameters(Syntax.within(rest)));
    return !read.isEmpty();
  }

  /** In the tail, the head's value chooses which conditions stand for some policies. */
  private Cut cut(
      Clause head,
      int rows,
      Clause.Match first,
      List<Expr> policies,
      List<Expr> common,
      List<Expr> own) {
    Expr choice =
        new Expr.Case(
            Sharing.VALUE,
            List.of(new Expr.When(COMMON, allOf(common)), new Expr.When(OWN, allOf(own))),
            new Expr.Literal(false));
    List<Clause> tail = new ArrayList<>(query.clauses());
    tail.set(0, replaced(first, policies, List.of(choice)));
    return new Cut(List.of(head), Sharing.VALUE, tail, rows, true, false, false);
  }

  /** The condition by which a part's clauses choose between the two, if they have one. */
  static Expr.@Nullable Case choiceIn(List<Clause> part) {
    if (!part.isEmpty() && part.getFirst() instanceof Clause.Match match) {
      for (Expr policy : match.barrier().policies()) {
        if (policy instanceof Expr.Case choice && Sharing.VALUE.equals(choice.subject())) {
          return choice;
        }
      }
    }
    return null;
  }

  /** Those clauses with one alternative in the place of the choice. */
  static List<Clause> chosen(List<Clause> part, Expr.Case choice, Expr.When alternative) {
    List<Clause> clauses = new ArrayList<>(part);
    clauses.set(
        0,
        replaced((Clause.Match) part.getFirst(), List.of(choice), conjuncts(alternative.result())));
    return clauses;
  }

  private static Clause.Match replaced(Clause.Match match, List<Expr> policies, List<Expr> others) {
    List<Expr> conditions =
        Stream.concat(
                others.stream(),
                match.conditions().stream().filter(each -> !policies.contains(each)))
            .distinct()
            .toList();
    Clause.Match next = match.with(match.nodes(), match.hops(), conditions);
    return next.with(next.barrier().withPolicies(others));
  }

  private static List<Expr> conjuncts(Expr test) {
    if (test instanceof Expr.And(var operands)) {
      return operands;
    }
    return test.equals(TRUE) ? List.of() : List.of(test);
  }

  private static Expr allOf(List<Expr> tests) {
    return switch (tests.size()) {
      case 0 -> TRUE;
      case 1 -> tests.getFirst();
      default -> new Expr.And(List.copyOf(tests));
    };
  }

  static Expr anyOf(List<Expr> tests) {
    return tests.size() == 1 ? tests.getFirst() : new Expr.Or(List.copyOf(tests));
  }

  private boolean isNarrow(Clause.Match pattern) {
    MoveOrder.Chosen own = MoveOrder.of(pattern, new Draft(statistics));
    return NARROW * own.visits() <= whole.visits() || NARROW * own.rows() <= whole.rows();
  }
}
