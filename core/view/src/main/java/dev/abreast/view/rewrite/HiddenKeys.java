package dev.abreast.view.rewrite;

import dev.abreast.cypher.ast.Aggregation;
import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Parts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the variables that follow from stored properties, and that a query only sorts by. Any other
 * values in the same order, and with the same ties, give the same result.
 */
public final class HiddenKeys {
  private final Map<Variable, List<String>> properties = new HashMap<>();
  private final Set<Variable> bound = new HashSet<>();
  private final Set<Variable> sorted = new HashSet<>();

  /** The variables whose very values matter. */
  private final Set<Variable> seen = new HashSet<>();

  /** Each carries a key through a grouping, under another name. */
  private final List<Aggregation> firsts = new ArrayList<>();

  private HiddenKeys() {}

  /** Each with the names of its properties. */
  public static Map<Variable, List<String>> of(Block query) {
    HiddenKeys keys = read(query);
    keys.properties.keySet().retainAll(keys.sorted);
    return keys.properties;
  }

  /** The same for a shared part, whose views only sort by so many of its last columns. */
  public static Map<Variable, List<String>> of(Block part, int orderingColumns) {
    List<Variable> shown = part.columns().subList(0, part.columns().size() - orderingColumns);
    return of(new Block(part.imports(), part.clauses(), shown, part.order()));
  }

  /** The names of all their properties. */
  public static List<String> propertiesOf(Block part, int orderingColumns) {
    return of(part, orderingColumns).values().stream().flatMap(List::stream).distinct().toList();
  }

  /** As {@link #of(Block)}, for variables of any kind, which the block may be given. */
  public static Set<Variable> onlySortedIn(Block block) {
    return read(block).sorted;
  }

  private static HiddenKeys read(Block query) {
    var keys = new HiddenKeys();
    keys.visit(query, true);
    for (Aggregation first : keys.firsts.reversed()) {
      if (keys.seen.contains(first.result())) {
        keys.seen.add(first.argument());
      }
    }
    keys.sorted.removeAll(keys.seen);
    return keys;
  }

  private void visit(Block block, boolean showsColumns) {
    block.clauses().forEach(this::visit);
    sorted.addAll(Trees.variablesOf(block.order()));
    seen.addAll(showsColumns ? block.columns() : List.of());
  }

  private void visit(Clause clause) {
    Trees.expressions(clause).forEach(this::visit);
    Trees.blocks(clause).forEach(block -> visit(block, !(clause instanceof Clause.Apply)));
    // The values of two clauses would be compared with each other.
    for (Variable each :
        clause instanceof Clause.Apply ? List.<Variable>of() : Trees.binds(clause)) {
      if (!bound.add(each)) {
        seen.add(each);
      }
    }
    switch (clause) {
      case Clause.Let let -> let.bindings().forEach(this::visit);
      case Clause.Slice slice -> sorted.addAll(Trees.variablesOf(slice.order()));
      case Clause.Aggregate total -> visitGrouping(total);
      case Clause.Match match -> seen.addAll(Trees.reads(match));
      case Clause.Filter _, Clause.Unwind _, Clause.Apply _, Clause.Union _ -> {}
    }
  }

  private void visit(Clause.Binding binding) {
    for (Expr part : Parts.of(binding.value()).toList()) {
      if (part instanceof Expr.Property(Variable _, String name) && !Trees.isId(part)) {
        properties.computeIfAbsent(binding.variable(), _ -> new ArrayList<>()).add(name);
      }
    }
  }

  private void visit(Expr expr) {
    seen.addAll(Parts.freeVariables(expr));
  }

  private void visitGrouping(Clause.Aggregate total) {
    seen.addAll(total.keys());
    sorted.addAll(Trees.variablesOf(total.collectOrder()));
    sorted.addAll(Trees.variablesOf(total.firstOrder()));
    for (Aggregation each : total.aggregations()) {
      if (each.kind() == Aggregation.Kind.FIRST) {
        firsts.add(each);
      } else if (each.argument() != null) {
        seen.add(each.argument());
      }
    }
  }
}
