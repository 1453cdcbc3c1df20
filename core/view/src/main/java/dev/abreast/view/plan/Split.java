package dev.abreast.view.plan;

import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.value.Entities;
import dev.abreast.view.rewrite.Rewritten;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A query cut in two after its first aggregation or ranking, so that views which differ only in
 * what follows share one view of the first half. That half also reads the properties which the
 * second needs of its rows, so the second keeps nothing for a row that it rejects.
 */
public final class Split {
  private Split() {}

  /** The split, or null where sharing is unlikely to pay. */
  public static @Nullable Sharing of(Rewritten query) {
    Sharing split = after(query.tree(), Clause.Aggregate.class::isInstance);
    split = split == null ? afterRanking(query.tree()) : split;
    return split == null ? null : PartValues.of(split, query.facts()).orderingLast();
  }

  /** A ranking is often one user's own search, unless the user comes into the query only later. */
  private static @Nullable Sharing afterRanking(Block query) {
    Sharing split = after(query, Split::isRanking);
    return split != null && comparesId(Syntax.within(split.rest())) ? split : null;
  }

  static boolean isRanking(Clause clause) {
    return clause instanceof Clause.Slice slice && slice.limit() != null;
  }

  private static @Nullable Sharing after(Block query, Predicate<Clause> reduces) {
    List<Clause> clauses = query.clauses();
    int cut = 0;
    while (cut < clauses.size() && !reduces.test(clauses.get(cut))) {
      cut++;
    }
    if (cut++ == clauses.size() || !isLikelyCommon(clauses.subList(0, cut))) {
      return null;
    }
    Set<Expr> shared = parameters(clauses.subList(0, cut));
    while (cut < clauses.size() && addsNothingOfItsOwn(clauses.get(cut), shared)) {
      cut++;
    }
    List<Clause> rest = clauses.subList(cut, clauses.size());
    List<Clause> unsliced = rest.stream().filter(each -> !(each instanceof Clause.Slice)).toList();
    if (shared.containsAll(parameters(unsliced))) {
      return null;
    }
    return at(clauses.subList(0, cut), new Block(List.of(), rest, query.columns(), query.order()));
  }

  static Sharing at(List<Clause> prefix, Block rest) {
    Set<Expr> known = Syntax.within(prefix).collect(Collectors.toCollection(HashSet::new));
    // A policy's loop may stand in both halves, with the same variables of its own.
    for (Expr loop : Syntax.within(prefix).filter(Expr.Quantified.class::isInstance).toList()) {
      Set<Variable> own = Syntax.variables(Syntax.within(loop));
      own.removeAll(Parts.freeVariables(loop));
      known.removeAll(own);
    }
    List<Variable> columns =
        Syntax.within(rest)
            .flatMap(each -> each instanceof Variable variable ? Stream.of(variable) : Stream.of())
            .filter(known::contains)
            .distinct()
            .collect(Collectors.toCollection(ArrayList::new));
    Map<Variable, Variable> entities = new HashMap<>();
    prefix.forEach(clause -> noteEntities(clause, entities));
    entities.keySet().retainAll(columns);
    entities.replaceAll((column, _) -> column);
    rest.clauses().stream()
        .filter(Clause.Let.class::isInstance)
        .forEach(let -> noteEntities(let, entities));

    Map<Variable, Expr.Property> properties = new LinkedHashMap<>();
    for (Expr expr : Syntax.within(rest).toList()) {
      if (expr instanceof Expr.Property(Variable subject, String name)
          && entities.containsKey(subject)) {
        Expr.Property property = new Expr.Property(entities.get(subject), name);
        if (!properties.containsValue(property)) {
          properties.put(new Variable(-1 - properties.size(), Text.of(property)), property);
        }
      }
    }
    List<Clause.Binding> bindings = new ArrayList<>();
    properties.forEach((variable, value) -> bindings.add(new Clause.Binding(variable, value)));
    columns.addAll(properties.keySet());
    List<Clause> clauses = new ArrayList<>(prefix);
    clauses.add(new Clause.Let(prefix.getLast().stage(), bindings));
    return new Sharing(List.of(), null, Sharing.partOf(clauses, columns), rest, properties, null);
  }

  /** Maps each variable that surely holds a vertex or an edge to the one that it is a copy of. */
  private static void noteEntities(Clause clause, Map<Variable, Variable> entities) {
    if (clause instanceof Clause.Match match) {
      match.nodes().forEach(node -> entities.put(node.variable(), node.variable()));
      match.hops().stream()
          .filter(hop -> hop.length() == null)
          .forEach(hop -> entities.put(hop.edge(), hop.edge()));
    } else if (clause instanceof Clause.Let let) {
      for (Clause.Binding binding : let.bindings()) {
        if (binding.value() instanceof Variable other && entities.containsKey(other)) {
          entities.put(binding.variable(), entities.get(other));
        }
      }
    }
  }

  /** A half that starts from one vertex's id is, as a rule, one console's own. */
  private static boolean isLikelyCommon(List<Clause> clauses) {
    return Syntax.within(clauses).noneMatch(Expr.Timestamp.class::isInstance)
        && !comparesId(Syntax.within(clauses));
  }

  /** Whether one of them compares an id with an argument. */
  static boolean comparesId(Stream<Expr> exprs) {
    return exprs.anyMatch(each ->
        each instanceof Expr.Binary(_, var left, var right)
            && (comparesId(left, right) || comparesId(right, left)));
  }

  private static boolean comparesId(Expr side, Expr other) {
    return side instanceof Expr.Property(_, String name)
        && name.equals(Entities.ID)
        && other instanceof Expr.Parameter;
  }

  private static boolean addsNothingOfItsOwn(Clause clause, Set<Expr> shared) {
    return shared.containsAll(parameters(List.of(clause))) && isLikelyCommon(List.of(clause));
  }

  private static Set<Expr> parameters(List<Clause> clauses) {
    return Syntax.within(clauses)
        .filter(Expr.Parameter.class::isInstance)
        .collect(Collectors.toSet());
  }
}
