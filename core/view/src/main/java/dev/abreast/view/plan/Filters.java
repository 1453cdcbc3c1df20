package dev.abreast.view.plan;

import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.graph.Name;
import dev.abreast.view.eval.Code;
import dev.abreast.view.eval.Conditions;
import dev.abreast.view.eval.Scalars;
import dev.abreast.view.operator.Condition;
import dev.abreast.view.operator.LookupStep;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The conditions of one clause. Each is tested as soon as its variables are bound. */
final class Filters {
  private final int stage;
  private final Flow flow;
  private final List<Expr> waiting;
  private final Set<Variable> unbound;

  /** Tests of the next lookup that follow from conditions which it can't test itself. */
  private List<Condition> fenced = List.of();

  /** The slot that holds a row's least error so far. */
  private int mark = Conditions.NO_MARK;

  Filters(int stage, List<Expr> conditions, Set<Variable> unbound, Flow flow) {
    this.stage = stage;
    this.flow = flow;
    this.waiting = new ArrayList<>(conditions);
    this.unbound = new HashSet<>(unbound);
  }

  void bind(Variable variable, Binding binding) {
    flow.bind(variable, binding);
    unbound.remove(variable);
  }

  /**
   * Binds the vertex of a seek in a label, with {@link Fences} for what it compares with the clock.
   */
  void bindFenced(Variable variable, Binding.Found vertex, Name label) {
    var fences = new Fences(variable, label, waiting, this::isReady, flow);
    bind(variable, vertex);
    fenced = fences.tests(vertex);
  }

  private boolean isReady(Expr expr) {
    return flow.draft.within(expr).noneMatch(unbound::contains);
  }

  /** Drops a condition that a lookup ensures by itself. */
  void drop(Expr condition) {
    waiting.remove(condition);
  }

  /**
   * Appends a lookup, if there is one, with every condition that can be tested now: the cheap ones
   * in the lookup itself, then those that are tracked, then those with subqueries.
   *
   * @param own tests that the pattern itself implies
   */
  void append(@Nullable LookupStep lookup, String text, List<Code> own) {
    Map<Boolean, List<Expr>> byReadiness =
        waiting.stream().collect(Collectors.partitioningBy(this::isReady));
    List<Expr> ready = byReadiness.getOrDefault(true, List.of());
    waiting.clear();
    waiting.addAll(byReadiness.getOrDefault(false, List.of()));
    flow.testing = lookup;
    Tests cheap = new Tests(new ArrayList<>(own));
    Tests tracked = new Tests(new ArrayList<>());
    List<Expr> withSubquery = new ArrayList<>();
    for (Expr condition : ready) {
      if (Syntax.within(condition).anyMatch(Expr.Subquery.class::isInstance)) {
        withSubquery.add(condition);
      } else {
        Code code = compile(condition);
        (code.tracked() ? tracked : cheap).add(condition, code);
      }
    }
    if (lookup == null) {
      appendStep(cheap);
    } else {
      test(lookup, cheap, own.size());
      flow.testing = null;
      flow.append(lookup, text + (cheap.shown.isEmpty() ? "" : " where " + cheap));
    }
    appendStep(tracked);
    for (Expr condition : withSubquery) {
      Tests one = new Tests(new ArrayList<>());
      one.add(condition, compile(condition));
      appendStep(one);
    }
  }

  /** Ends the clause: a row that is marked, and that no condition rejected, fails. */
  void raise() {
    if (mark != Conditions.NO_MARK) {
      flow.store(stage, Code.pure(Scalars.outcome(mark), mark).failingIf(true));
    }
  }

  /** Gives a lookup its tests, of which the pattern itself implies the first few. */
  private void test(LookupStep lookup, Tests tests, int implied) {
    var constraints = new Constraints(lookup, flow);
    List<Condition> conditions = new ArrayList<>(fenced);
    fenced = List.of();
    for (int i = 0; i < tests.codes.size(); i++) {
      Code code = tests.codes.get(i);
      Expr shown = i < implied ? null : tests.shown.get(i - implied);
      conditions.add(
          shown == null
              ? new Condition(code)
              : new Condition(code, Derivations.parameters(shown, flow), constraints.of(shown)));
    }
    if (tests.codes.stream().anyMatch(Code::canFail)) {
      int earlier = mark;
      mark = flow.newSlot();
      lookup.test(stage, conditions, earlier, mark);
    } else {
      lookup.test(stage, conditions, Conditions.NO_MARK, Conditions.NO_MARK);
    }
  }

  private void appendStep(Tests tests) {
    if (!tests.codes.isEmpty()) {
      flow.calculate(conditions(tests), tests.shown.isEmpty() ? "" : "filter " + tests);
    }
  }

  private Conditions conditions(Tests tests) {
    if (tests.codes.stream().noneMatch(Code::canFail)) {
      return new Conditions(stage, tests.codes, Conditions.NO_MARK, Conditions.NO_MARK);
    }
    int earlier = mark;
    mark = flow.newSlot();
    return new Conditions(stage, tests.codes, earlier, mark);
  }

  /** A condition also fails, with a {@link QueryError}, if its value is no boolean. */
  private Code compile(Expr condition) {

    return new Expressions(flow).compile(condition).code().failingIf(!Syntax.isBoolean(condition));
  }

  private static final class Tests {
    final List<Code> codes;
    final List<Expr> shown = new ArrayList<>();

    Tests(List<Code> codes) {
      this.codes = codes;
    }

    void add(Expr condition, Code code) {
      shown.add(condition);
      codes.add(code);
    }

    @Override
    public String toString() {
      return Text.of(shown, " AND ");
    }
  }
}
