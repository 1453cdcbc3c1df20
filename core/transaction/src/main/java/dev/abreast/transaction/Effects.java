package dev.abreast.transaction;

import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Write;
import dev.abreast.cypher.value.Edition;
import dev.abreast.model.Update;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Compiles the writes of one statement. */
final class Effects {
  /** A new part of a pattern, or an assignment, for one row. */
  interface Action {
    void take(Run run, Writes writes, Row row);
  }

  private final Clauses clauses;
  private final Terms terms;

  Effects(Clauses clauses) {
    this.clauses = clauses;
    terms = clauses.terms;
  }

  Effect of(Write write) {
    return switch (write) {
      case Write.Create create -> forEachRow(creations(create, false));
      case Write.Assign assign -> forEachRow(assignments(assign));
      case Write.Delete delete -> delete(delete);
      case Write.ForEach loop -> loop(loop);
      case Write.Merge merge -> merge(merge);
      case Write.Call call -> call(call);
    };
  }

  private static Effect forEachRow(Action... actions) {
    return (run, writes, rows) -> {
      run.budget.tick(rows.size());
      for (Row row : rows) {
        takeAll(actions, run, writes, row);
      }
      return rows;
    };
  }

  private static void takeAll(Action[] actions, Run run, Writes writes, Row row) {
    for (Action action : actions) {
      action.take(run, writes, row);
    }
  }

  private Effect loop(Write.ForEach loop) {
    Pipeline elements = clauses.pipeline(List.of(loop.loop()));
    List<Effect> body = new ArrayList<>();
    for (Write write : loop.body()) {
      body.add(of(write));
    }
    boolean listsFirst = loop.listsMatches();
    return (run, writes, rows) -> {
      run.budget.tick(rows.size());
      int atOnce = listsFirst ? rows.size() : 1;
      for (int i = 0; i < rows.size(); i += atOnce) {
        for (Row element : elements.apply(run, rows.subList(i, i + atOnce), rows.get(i))) {
          List<Row> inner = List.of(element);
          for (Effect effect : body) {
            inner = effect.apply(run, writes, inner);
          }
        }
      }
      return rows;
    };
  }

  private Effect call(Write.Call call) {
    List<Routine> branches =
        call.branches().stream()
            .map(each -> new Routine(each.reads().clauses(), each.writes(), clauses))
            .toList();
    List<Variable> columns = call.columns();
    return (run, writes, rows) -> {
      run.budget.tick(rows.size());
      List<Row> output = new ArrayList<>();
      for (Row row : rows) {
        int before = output.size();
        for (int i = 0; i < branches.size(); i++) {
          List<Row> found = branches.get(i).run(run, writes, row, false);
          List<Variable> yielded = call.branches().get(i).reads().columns();
          if (!columns.isEmpty()) {
            found.forEach(
                inner -> output.add(row.copy(run.budget).set(columns, inner.get(yielded))));
          }
        }
        if (output.size() == before && (columns.isEmpty() || call.optional())) {
          columns.forEach(column -> row.set(column, null));
          output.add(row);
        }
      }
      return output;
    };
  }

  private Effect merge(Write.Merge merge) {
    Pipeline match = clauses.pipeline(List.of(merge.match()));
    Action[] create = creations(merge.create(), true);
    Action[] onCreate = assignments(merge.onCreate());
    Action[] onMatch = assignments(merge.onMatch());
    List<Variable> ties =
        clauses.edition.atLeast(Edition.SIXTH)
            ? merge.create().elements().stream().map(Write.Element::variable).toList()
            : List.of();
    return (run, writes, rows) -> {
      run.budget.tick(rows.size());
      List<Row> output = new ArrayList<>();
      for (Row row : rows) {
        List<Row> matches = run.sorted(match.apply(run, List.of(row), row), List.of(), ties);
        if (matches.isEmpty()) {
          takeAll(create, run, writes, row);
          takeAll(onCreate, run, writes, row);
          output.add(row);
        }
        for (Row found : matches) {
          takeAll(onMatch, run, writes, found);
          output.add(found);
        }
      }
      return output;
    };
  }

  private Action[] creations(Write.Create create, boolean isMerge) {
    return create.elements().stream().map(each -> creation(each, isMerge)).toArray(Action[]::new);
  }

  private Action creation(Write.Element element, boolean isMerge) {
    Term given = terms.properties(element.properties());
    int slot = element.variable().slot();
    return switch (element) {
      case Write.NewVertex vertex -> {
        String label = vertex.label().intern();
        Map<String, Boolean> labels =
            vertex.otherLabels().isEmpty()
                ? PropertyMap.empty()
                : Update.NONE.addingLabels(vertex.otherLabels()).labels();
        yield (run, writes, row) -> {
          var properties = writes.ofNew(given.eval(run, row), isMerge);
          row.set(slot, writes.createVertex(label, labels, properties));
        };
      }
      case Write.NewEdge(_, Variable(int from, _), String name, Variable(int to, _), _) -> {
        String type = name.intern();
        yield (run, writes, row) -> {
          var properties = writes.ofNew(given.eval(run, row), isMerge);
          row.set(slot, writes.createEdge(row.get(from), type, row.get(to), properties));
        };
      }
    };
  }

  private Action[] assignments(Write.Assign assign) {
    return assign.assignments().stream()
        .map(each -> new Assignment(each, terms))
        .toArray(Action[]::new);
  }

  private Effect delete(Write.Delete delete) {
    Term[] targets = terms.of(delete.targets());
    Term sees = delete.sight() == null ? null : terms.of(delete.sight().test());
    return (run, writes, rows) -> {
      run.budget.tick(rows.size());
      writes.delete(delete, targets, sees, rows);
      return rows;
    };
  }
}
