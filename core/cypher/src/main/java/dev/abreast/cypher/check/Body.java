package dev.abreast.cypher.check;

import dev.abreast.cypher.WritingQuery;
import dev.abreast.cypher.ast.Aggregation;
import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.SortKey;
import dev.abreast.cypher.ast.Write;
import dev.abreast.cypher.value.Order;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A checked statement, before it is known which outer variables it reads.
 *
 * @param sequence the order of its rows, whose ties the columns break
 */
record Body(
    List<Clause> clauses,
    List<String> names,
    List<Variable> columns,
    RowSequence sequence,
    List<WritingQuery.Step> writes) {
  Body(List<Clause> clauses, List<String> names, List<Variable> columns, RowSequence sequence) {
    this(clauses, names, columns, sequence, List.of());
  }

  Body with(List<WritingQuery.Step> steps) {
    return new Body(clauses, names, columns, sequence, List.copyOf(steps));
  }

  /** Its writes, among the clauses of a block that was made from it. */
  Write.Routine routine(Block block, Scope outer) {
    List<Variable> imports = reads(outer.variables(), Integer.MAX_VALUE);
    return new Write.Routine(
        new Block(imports, block.clauses(), block.columns(), block.order()), writes);
  }

  /** What takes a statement's rows. */
  enum Use {
    /** The client, or a COLLECT subquery. */
    RESULT,
    /** A CALL whose branches import variables by starting with WITH. */
    CALL_WITH_IMPORTS,
    /** A CALL that lists its imports. */
    CALL,
    /** An EXISTS or COUNT subquery, which needs no RETURN. */
    ROWS
  }

  static Body of(List<Clause> clauses, List<Variable> columns) {
    return new Body(
        clauses,
        List.of(),
        columns,
        new RowSequence(List.of(), columns, false, RowSequence.Basis.LISTS));
  }

  static List<SortKey> ascending(Collection<Variable> variables) {
    return variables.stream().distinct().map(each -> new SortKey(each, Order.TOTAL)).toList();
  }

  /** An order that leaves no tie between rows whose columns differ. */
  static List<SortKey> order(RowSequence sequence, List<Variable> columns) {
    return Stream.concat(sequence.keys().stream(), ascending(columns).stream()).distinct().toList();
  }

  /** A block whose row order is seen. Variables below {@code firstSlot} are outer ones. */
  Block ordered(int firstSlot) {
    return block(firstSlot, columns, order(sequence, columns));
  }

  Block unordered(int firstSlot) {
    return block(firstSlot, columns, List.of());
  }

  /** A block whose rows are only counted. */
  Block counted(int firstSlot) {
    return block(firstSlot, List.of(), List.of());
  }

  /** The variables that these expressions read, in the order of their slots. */
  static List<Variable> reads(List<? extends Expr> expressions, int belowSlot) {
    SortedMap<Integer, Variable> found = new TreeMap<>();
    Deque<Expr> pending = new ArrayDeque<>(expressions);
    while (!pending.isEmpty()) {
      Expr next = pending.pop();
      if (next instanceof Variable variable) {
        found.put(variable.slot(), variable);
      }
      pending.addAll(next.children());
    }
    return List.copyOf(found.headMap(belowSlot).values());
  }

  private Block block(int firstSlot, List<Variable> yielded, List<SortKey> keys) {
    List<Expr> mentioned = new ArrayList<>(yielded);
    keys.forEach(key -> mentioned.add(key.variable()));
    clauses.forEach(clause -> addMentions(clause, mentioned));
    return new Block(
        reads(mentioned, firstSlot), List.copyOf(clauses), List.copyOf(yielded), List.copyOf(keys));
  }

  static void addMentions(Clause clause, List<Expr> mentioned) {
    switch (clause) {
      case Clause.Match match -> {
        match.nodes().forEach(node -> mentioned.add(node.variable()));
        for (Hop hop : match.hops()) {
          mentioned.add(hop.edge());
          mentioned.addAll(hop.search() == null ? List.of() : hop.search().expressions());
        }
        mentioned.addAll(match.conditions());
      }
      case Clause.Filter filter -> mentioned.addAll(filter.conditions());
      case Clause.Let let -> let.bindings().forEach(binding -> mentioned.add(binding.value()));
      case Clause.Unwind unwind -> mentioned.add(unwind.list());
      case Clause.Aggregate aggregate -> {
        mentioned.addAll(aggregate.keys());
        aggregate.collectOrder().forEach(key -> mentioned.add(key.variable()));
        for (Aggregation aggregation : aggregate.aggregations()) {
          if (aggregation.argument() != null) {
            mentioned.add(aggregation.argument());
          }
        }
      }
      case Clause.Slice slice -> slice.order().forEach(key -> mentioned.add(key.variable()));
      case Clause.Apply apply -> mentioned.addAll(apply.body().imports());
      case Clause.Union union ->
          union.branches().forEach(branch -> mentioned.addAll(branch.imports()));
    }
  }
}
