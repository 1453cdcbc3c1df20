package dev.abreast.cypher.check;

import dev.abreast.cypher.WritingQuery;
import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Clause.Binding;
import dev.abreast.cypher.ast.Expr.Literal;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.SortKey;
import dev.abreast.cypher.ast.Write;
import dev.abreast.cypher.check.RowSequence.Basis;
import dev.abreast.cypher.grammar.CypherParser.BranchContext;
import dev.abreast.cypher.grammar.CypherParser.StatementContext;
import dev.abreast.cypher.grammar.CypherParser.UnionContext;
import dev.abreast.cypher.syntax.Position;
import dev.abreast.cypher.value.Edition;
import dev.abreast.cypher.value.Order;
import dev.abreast.cypher.value.Types;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Checks statements: a sequence of clauses, or a union of several. */
final class Statements {
  private final Checker checker;

  /** A hidden column of a union, which holds the key at this index of each branch's order. */
  private record KeyColumn(int index, Order order) {}

  private record Part(Body body, int firstSlot) {}

  Statements(Checker checker) {
    this.checker = checker;
  }

  /** {@code isOrderSeen} says whether what takes the rows can see their order. */
  Body statement(StatementContext syntax, Scope outer, Body.Use use, boolean isOrderSeen) {
    return syntax.union().isEmpty()
        ? Branch.check(checker, syntax.branch(0), outer, use, isOrderSeen)
        : union(syntax, outer, use, isOrderSeen);
  }

  private Body union(StatementContext syntax, Scope outer, Body.Use use, boolean isOrderSeen) {
    boolean all = syntax.union(0).ALL() != null;
    for (UnionContext union : syntax.union()) {
      if ((union.ALL() != null) != all) {
        throw Position.of(union)
            .bad("UNION and UNION ALL cannot be mixed; put one inside CALL { }");
      }
    }
    List<Part> parts = parts(syntax, outer, use, isOrderSeen);
    List<String> names = parts.getFirst().body().names();
    List<Variable> columns =
        names.stream().map(_ -> checker.variable(null, Types.ANY, syntax)).toList();
    List<KeyColumn> hidden =
        isOrderSeen && !(names.isEmpty() && Writes.areIn(syntax)) ? keyColumns(parts) : List.of();
    List<SortKey> keys =
        hidden.stream()
            .map(each -> new SortKey(checker.variable(null, Types.ANY, syntax), each.order()))
            .toList();

    int stage = checker.stage(syntax);
    List<Block> branches = new ArrayList<>();
    for (Part part : parts) {
      branches.add(branch(part, branches.size(), names, hidden, stage, syntax));
      for (int i = 0; i < columns.size(); i++) {
        checker.trust.derive(columns.get(i), branches.getLast().columns().get(i));
      }
    }
    List<Variable> yielded =
        RowSequence.concat(columns, keys.stream().map(SortKey::variable).toList());
    List<Clause> clauses = new ArrayList<>();
    List<WritingQuery.Step> writes = new ArrayList<>();
    if (Writes.areIn(syntax)) {
      List<Write.Routine> routines =
          IntStream.range(0, parts.size())
              .mapToObj(i -> parts.get(i).body().routine(branches.get(i), outer))
              .toList();
      writes.add(
          new WritingQuery.Step(0, List.of(), List.of(), new Write.Call(routines, yielded, false)));
    } else {
      clauses.add(new Clause.Union(stage, List.copyOf(branches), yielded));
    }

    boolean isPartial =
        parts.stream()
            .map(part -> part.body().sequence())
            .allMatch(each -> each.isPartial() || (each.keys().isEmpty() && !each.isLikeOneRow()));
    RowSequence sequence =
        new RowSequence(
            keys, columns, true, isPartial && isOrderSeen ? Basis.PARTIAL : Basis.LISTS);
    if (isOrderSeen && checker.edition.atLeast(Edition.SIXTH)) {
      sequence = sequence.asked();
    }
    if (!all && !columns.isEmpty()) {
      Clause.Aggregate distinct =
          new Clause.Aggregate(checker.stage(syntax), columns, List.of(), List.of());
      sequence = sequence.group(distinct, clauses, like -> checker.variableLike(like, syntax));
    }
    return new Body(clauses, names, columns, sequence).with(writes);
  }

  private List<Part> parts(
      StatementContext syntax, Scope outer, Body.Use use, boolean isOrderSeen) {
    List<Part> parts = new ArrayList<>();
    for (BranchContext branch : syntax.branch()) {
      int firstSlot = checker.nextSlot();
      Body body = Branch.check(checker, branch, outer, use, isOrderSeen);
      parts.add(new Part(body, firstSlot));
      if (!Set.copyOf(parts.getFirst().body().names()).equals(Set.copyOf(body.names()))) {
        throw Position.of(branch).bad("each part of a UNION must return the same columns");
      }
    }
    return parts;
  }

  /** The branch's number, as index -1, and then enough columns for the keys of any branch. */
  private static List<KeyColumn> keyColumns(List<Part> parts) {
    Set<KeyColumn> columns = new LinkedHashSet<>(List.of(new KeyColumn(-1, Order.TOTAL)));
    for (Part part : parts) {
      List<SortKey> keys = part.body().sequence().keys();
      for (int i = 0; i < keys.size(); i++) {
        columns.add(new KeyColumn(i, keys.get(i).order()));
      }
    }
    return columns.stream().sorted(Comparator.comparingInt(KeyColumn::index)).toList();
  }

  /** A branch that yields the named columns, and then the hidden ones. */
  private Block branch(
      Part part,
      long number,
      List<String> names,
      List<KeyColumn> hidden,
      int stage,
      StatementContext syntax) {
    Body body = part.body();
    List<Clause> clauses = new ArrayList<>(body.clauses());
    List<Variable> columns = new ArrayList<>();
    names.forEach(name -> columns.add(body.columns().get(body.names().indexOf(name))));
    if (!hidden.isEmpty()) {
      // The number also fills the columns for which this branch has no key.
      Variable constant = checker.variable(null, Types.INTEGER, syntax);
      clauses.add(new Clause.Let(stage, List.of(new Binding(constant, new Literal(number)))));
      List<SortKey> keys = body.sequence().keys();
      for (KeyColumn column : hidden) {
        SortKey key =
            column.index() >= 0 && column.index() < keys.size() ? keys.get(column.index()) : null;
        columns.add(key != null && key.order() == column.order() ? key.variable() : constant);
      }
    }
    return Body.of(clauses, columns).unordered(part.firstSlot());
  }
}
