package dev.abreast.cypher.check;

import dev.abreast.cypher.ast.Aggregation;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.value.ScalarFunction;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the chains that a block reads only as {@code min(length(p))} or {@code min(size(r))}, for
 * which a shortest one stands for all. It is given the clauses from last to first.
 */
final class LeastLengths {
  /** The arguments of min(), and the paths and chains whose lengths those are. */
  private final Set<Variable> minimised = new HashSet<>();

  private final Set<Variable> measured;

  /** The variables that are read in any other way. */
  private final Set<Variable> read;

  LeastLengths(Collection<Variable> columns, Collection<Variable> measuredLater) {
    measured = new HashSet<>(measuredLater);
    read = new HashSet<>(columns);
  }

  /** Whether the clauses so far want its least length, and nothing else of it. */
  boolean has(Variable chain) {
    return measured.contains(chain) && !minimised.contains(chain) && !read.contains(chain);
  }

  void add(Clause clause) {
    List<Expr> mentioned = new ArrayList<>();
    Body.addMentions(clause, mentioned);
    if (clause instanceof Clause.Aggregate aggregate) {
      aggregate.firstOrder().forEach(key -> mentioned.add(key.variable()));
      for (Aggregation each : aggregate.aggregations()) {
        if (each.kind() == Aggregation.Kind.MIN && each.argument() != null) {
          minimised.add(each.argument());
          mentioned.remove(each.argument());
        }
      }
    } else if (clause instanceof Clause.Let let) {
      let.bindings().stream()
          .filter(this::measures)
          .forEach(each -> mentioned.remove(each.value()));
    }
    read.addAll(Body.reads(mentioned, Integer.MAX_VALUE));
  }

  /** Whether a binding only passes a length on towards min(). If so, it notes of what. */
  private boolean measures(Clause.Binding binding) {
    Variable result = binding.variable();
    Expr subject = null;
    if (binding.value() instanceof Expr.Call(var function, var arguments)) {
      if ((function == ScalarFunction.LENGTH || function == ScalarFunction.SIZE)
          && minimised.contains(result)
          && !measured.contains(result)
          && !read.contains(result)) {
        subject = arguments.getFirst();
      } else if (function == ScalarFunction.PATH_OF
          && has(result)
          && arguments.getLast() instanceof Expr.ListOf(var hops)
          && hops.size() == 1) {
        subject = hops.getFirst();
      }
    }
    if (subject instanceof Variable variable) {
      measured.add(variable);
    }
    return subject instanceof Variable;
  }
}
