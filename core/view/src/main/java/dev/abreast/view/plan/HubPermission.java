package dev.abreast.view.plan;

import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Forms;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.Matches;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.cypher.value.Entities;
import dev.abreast.view.rewrite.Facts;
import dev.abreast.view.rewrite.Renaming;
import dev.abreast.view.rewrite.Trees;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A test of the vertex that a query starts from, which is enough for its neighbours' policies.
 * Where a document is visible through a folder, whoever passes the rest of that policy from one
 * folder may see all its documents.
 *
 * @param test reads nothing of the match
 * @param settled the policies that hold in all rows of the match wherever the test does
 * @param match the same, with a barrier that does without those
 */
record HubPermission(Expr test, List<Expr> settled, Clause.Match match) {
  /** Slots for the test's copies of variables, which are apart from all others. */
  private static final int FIRST_SLOT = -(1 << 24);

  static @Nullable HubPermission of(Clause.Match match, Facts facts, Statistics statistics) {
    for (PatternVertex hub : match.nodes()) {
      for (Expr condition : match.conditions()) {
        boolean namesOne =
            Forms.isEquality(condition)
                && condition.children().contains(new Expr.Property(hub.variable(), Entities.ID))
                && condition.children().stream().anyMatch(Expr.Parameter.class::isInstance)
                && hub.label() != null
                && statistics.labels().carriersOf(hub.label()).isEmpty();
        HubPermission found = namesOne ? at(hub, condition, match, facts) : null;
        if (found != null) {
          return found;
        }
      }
    }
    return null;
  }

  private static @Nullable HubPermission at(
      PatternVertex hub, Expr hasId, Clause.Match match, Facts facts) {
    List<Expr> settled = new ArrayList<>();
    List<Expr> tests = new ArrayList<>(List.of(hasId));
    Map<Variable, Set<Variable>> witnesses = new HashMap<>();
    for (Expr policy : match.barrier().policies()) {
      if (facts.canFailAsTest(policy) || policy.equals(hasId)) {
        continue;
      }
      if (Parts.freeVariables(policy).equals(Set.of(hub.variable()))) {
        settled.add(policy);
        tests.add(policy);
        continue;
      }
      for (Hop hop : match.hops()) {
        Expr rest = hop.variables().contains(hub.variable()) ? restOf(policy, hop, hub) : null;
        if (rest != null && !settled.contains(policy)) {
          settled.add(policy);
          tests.add(rest);
          witnesses.put(
              CutVertices.farEnd(hop, hub.variable()), Set.of(hub.variable(), hop.edge()));
        }
      }
    }
    if (witnesses.isEmpty()) {
      return null;
    }
    Expr test =
        exists(new Clause.Match(match.stage(), List.of(hub), List.of(), List.copyOf(tests)));
    Map<Variable, Variable> copies = new HashMap<>();
    Syntax.variables(Syntax.within(test))
        .forEach(each -> copies.put(each, new Variable(FIRST_SLOT - copies.size(), each.name())));
    return new HubPermission(
        Renaming.of(copies).expr(test),
        settled,
        match.barrier().hidesAny()
            ? match.with(match.barrier().awaiting(witnesses).withFirst(List.of(hasId)))
            : match);
  }

  /**
   * What is left of a policy of a hop's far end, once its pattern has taken that hop to the hub. It
   * is null unless the policy, or an alternative of it, is one pattern that names that vertex only
   * as the end of one hop, and names that hop's edge nowhere else.
   */
  private static @Nullable Expr restOf(Expr policy, Hop taken, PatternVertex hub) {
    if (policy instanceof Expr.Or(var alternatives)) {
      List<Expr> rests = new ArrayList<>();
      for (Expr alternative : alternatives) {
        Expr rest = restOf(alternative, taken, hub);
        if (rest != null) {
          rests.add(rest);
        }
      }
      return rests.isEmpty() ? null : PolicyAlternatives.anyOf(rests);
    }
    Variable row = CutVertices.farEnd(taken, hub.variable());
    if (!(policy instanceof Expr.Exists(Block body))
        || !body.imports().equals(List.of(row))
        || body.clauses().size() != 1
        || !(body.clauses().getFirst() instanceof Clause.Match pattern)
        || !pattern.barrier().isOpen()
        || row.equals(hub.variable())) {
      return null;
    }
    List<Hop> near = pattern.hops().stream().filter(hop -> hop.variables().contains(row)).toList();
    if (near.size() != 1 || !covers(near.getFirst(), taken, row)) {
      return null;
    }
    Hop first = near.getFirst();
    Variable next = CutVertices.farEnd(first, row);
    List<Hop> hops = new ArrayList<>(pattern.hops());
    hops.remove(first);
    if (next.equals(row)
        || Matches.mayShareEdge(List.of(first), hops)
        || pattern.nodes().stream().anyMatch(node -> node.bound() && node.label() != null)
        || Syntax.within(List.of(pattern.with(List.of(), hops, pattern.conditions())))
            .anyMatch(List.of(row, first.edge())::contains)) {
      return null;
    }
    List<PatternVertex> nodes = new ArrayList<>(pattern.nodes());
    Variable start = row;
    if (first.length() instanceof Hop.Length(_, int max)) {
      hops.add(
          new Hop(
              first.left(),
              first.edge(),
              first.right(),
              false,
              first.types(),
              first.direction(),
              new Hop.Length(0, max - 1),
              null));
    } else {
      start = next;
      nodes.removeIf(node -> node.variable().equals(row));
      nodes.replaceAll(node ->
          node.variable().equals(next)
              ? new PatternVertex(next, true, node.label(), node.isFirstLabel())
              : node);
    }
    return Renaming.of(Map.of(start, hub.variable()))
        .expr(exists(pattern.with(nodes, hops, pattern.conditions())));
  }

  /**
   * Whether each edge that one hop takes from a vertex may be the first of a policy's hop. A chain
   * that goes on from the hub may come to that edge again, but then its end is a shorter way.
   */
  private static boolean covers(Hop wanted, Hop taken, Variable row) {
    return taken.length() == null
        && wanted.search() == null
        && !taken.types().isEmpty()
        && wanted.types().containsAll(taken.types())
        && wanted.direction() != Hop.Direction.EITHER
        && Move.directions(wanted, wanted.left().equals(row))
            .equals(Move.directions(taken, taken.left().equals(row)))
        && (wanted.length() == null || (wanted.length().min() <= 1 && wanted.length().max() >= 1));
  }

  private static Expr exists(Clause.Match pattern) {
    return new Expr.Exists(Trees.block(List.of(pattern), List.of()));
  }
}
