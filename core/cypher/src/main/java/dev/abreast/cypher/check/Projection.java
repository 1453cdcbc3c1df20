package dev.abreast.cypher.check;

import dev.abreast.cypher.ast.Aggregation;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Clause.Binding;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Parameter;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.SortKey;
import dev.abreast.cypher.grammar.CypherParser.CallAtomContext;
import dev.abreast.cypher.grammar.CypherParser.ExpressionContext;
import dev.abreast.cypher.grammar.CypherParser.ItemContext;
import dev.abreast.cypher.grammar.CypherParser.ProjectionContext;
import dev.abreast.cypher.grammar.CypherParser.SortItemContext;
import dev.abreast.cypher.grammar.CypherParser.VariableAtomContext;
import dev.abreast.cypher.grammar.CypherParser.WhereContext;
import dev.abreast.cypher.syntax.Literals;
import dev.abreast.cypher.syntax.Position;
import dev.abreast.cypher.value.Edition;
import dev.abreast.cypher.value.Order;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.misc.Interval;
import org.antlr.v4.runtime.tree.ParseTree;
import org.jspecify.annotations.Nullable;

/**
 * Checks one WITH or RETURN, and writes it out as up to six clauses: compute the keys and the
 * aggregates' arguments, aggregate, compute the other columns, compute the sort keys, slice,
 * filter.
 */
final class Projection {
  private final Checker checker;
  private final ProjectionContext syntax;
  private final Scope before;
  private final List<Clause> clauses;

  /** The columns by name, in order. */
  private final Map<String, Variable> columns = new LinkedHashMap<>();

  private final Map<Phrase, Variable> grouped = new HashMap<>();
  private final List<Binding> pending = new ArrayList<>();

  /** Whether a later clause, or the client, can see the order of its rows. */
  private final boolean isOrderSeen;

  /** The order of the rows after the clauses that have been written so far. */
  private RowSequence sequence;

  Projection(
      Checker checker,
      ProjectionContext syntax,
      Scope before,
      List<Clause> clauses,
      RowSequence sequence,
      boolean isOrderSeen) {
    this.sequence = sequence;
    this.isOrderSeen = isOrderSeen;
    this.checker = checker;
    this.syntax = syntax;
    this.before = before;
    this.clauses = clauses;
  }

  /** Whether what it gives depends on the order of the rows that it takes. */
  static boolean seesOrder(ProjectionContext syntax, boolean isOrderSeenAfter) {
    return passesOrderOn(syntax, isOrderSeenAfter)
        || Calls.aggregatesIn(syntax).stream().anyMatch(call -> call.COLLECT() != null);
  }

  private static boolean passesOrderOn(ProjectionContext syntax, boolean isOrderSeenAfter) {
    boolean givesOneRow =
        syntax.STAR() == null
            && syntax.item().stream().noneMatch(item -> Calls.aggregatesIn(item).isEmpty());
    return syntax.ORDER() == null && !givesOneRow && (isOrderSeenAfter || slices(syntax));
  }

  /** The order of its rows, once it has been checked. */
  RowSequence sequence() {
    return sequence;
  }

  /** Checks it as a WITH, and returns the scope after it. */
  Scope with(@Nullable WhereContext where) {
    Scope visible = project(true);
    columns.forEach((name, column) -> {
      Variable outer = before.globals().getOrDefault(name, column);
      if (!column.equals(outer) && !checker.expressions.holdsPath(column, outer)) {
        throw Position.of(syntax).bad(Literals.quote(name) + " is already defined outside");
      }
    });
    arrange(visible, where, true);
    return before.withLocals(columns, Map.of());
  }

  /** Checks it as a RETURN. */
  Body result(boolean needsNames) {
    arrange(project(needsNames), null, needsNames);
    if (columns.isEmpty()) {
      throw Position.of(syntax).bad("RETURN * needs a variable to return");
    }
    List<Variable> values = List.copyOf(columns.values());
    return new Body(
        clauses, List.copyOf(columns.keySet()), values, sequence.knownBy(values, checker.typing));
  }

  /** Computes the columns, and returns what ORDER BY and WHERE can see. */
  private Scope project(boolean needsNames) {
    Map<String, Variable> starred =
        new TreeMap<>(syntax.STAR() == null ? Map.of() : before.locals());
    if (checker.edition.atLeast(Edition.FOURTH)) {
      starred.replaceAll(
          (name, variable) -> hold(checker.expressions.valueOf(variable), name, syntax));
    }
    Map<String, ItemContext> items = namedItems(starred.keySet(), needsNames);
    Map<String, Variable> values = new HashMap<>(starred);
    Map<String, Variable> keyNames = new HashMap<>(starred);
    List<Variable> keys = new ArrayList<>(starred.values());
    List<CallAtomContext> aggregates = new ArrayList<>();
    Map<ItemContext, Variable> keyItems = new LinkedHashMap<>();
    items.forEach((name, item) -> {
      if (!aggregates.addAll(Calls.aggregatesIn(item))) {
        Variable key = compute(item, before);
        values.put(name, key);
        keys.add(key);
        keyItems.put(item, key);
      }
    });
    boolean groups = !aggregates.isEmpty() || syntax.DISTINCT() != null;
    if (groups) {
      keyItems.forEach((item, key) -> noteKey(item, key, keyNames));
      if (keys.isEmpty()
          && syntax.STAR() != null
          && before.hasGlobals()
          && checker.edition.atLeast(Edition.SIXTH)) {
        // The outer variables are keys too, so no rows make no group. They never vary.
        keys.add(hold(checker.parameters.constant(true), null, syntax));
      }
      aggregate(keys, aggregates);
      Set<String> ungrouped =
          checker.edition.atLeast(Edition.SECOND) ? before.locals().keySet() : Set.of();
      Scope ofGroup = before.withLocals(keyNames, grouped).reserving(ungrouped);
      items.forEach((name, item) -> values.computeIfAbsent(name, _ -> compute(item, ofGroup)));
    }
    flush();
    columns.putAll(starred);
    items.keySet().forEach(name -> columns.put(name, Objects.requireNonNull(values.get(name))));
    Map<Phrase, Variable> repeatable = new HashMap<>(grouped);
    keyItems.keySet().stream()
        .map(item -> Phrase.of(item.expression()))
        .filter(this::readsHiddenName)
        .forEach(repeatable::remove);
    if (groups && checker.edition.atLeast(Edition.SIXTH)) {
      return before.withLocals(columns, repeatable).withOldNames(keyNames);
    }
    Map<String, Variable> visible = new HashMap<>(groups ? keyNames : before.locals());
    visible.putAll(columns);
    return before.withLocals(visible, repeatable);
  }

  /** After {@code WITH DISTINCT x + 1 AS x}, the phrase {@code x + 1} no longer means that key. */
  private boolean readsHiddenName(Phrase key) {
    return columns.entrySet().stream()
        .anyMatch(column -> {
          Variable earlier = before.find(column.getKey());
          return earlier != null
              && !earlier.equals(column.getValue())
              && key.mentions(column.getKey());
        });
  }

  private Map<String, ItemContext> namedItems(Set<String> taken, boolean needsNames) {
    Map<String, ItemContext> items = new LinkedHashMap<>();
    for (ItemContext item : syntax.item()) {
      String name = item.name() != null ? Literals.name(item.name()) : variableName(item);
      if (name == null && needsNames) {
        throw Position.of(item).bad("this expression needs a name; add AS");
      }
      if (name == null) {
        Interval text = Interval.of(item.getStart().getStartIndex(), item.getStop().getStopIndex());
        name = item.getStart().getInputStream().getText(text);
      }
      if (taken.contains(name) && name.equals(variableName(item))) {
        continue;
      }
      if (taken.contains(name) || items.put(name, item) != null) {
        throw Position.of(item).bad("two columns are named " + Literals.quote(name));
      }
    }
    return items;
  }

  /** The variables that are items by themselves. */
  static List<String> variableNames(ProjectionContext syntax) {
    return syntax.item().stream().flatMap(item -> Stream.ofNullable(variableName(item))).toList();
  }

  /** The name of the variable that an item is, if it is one. */
  private static @Nullable String variableName(ItemContext item) {
    ParseTree inner = item.expression();
    while (!(inner instanceof VariableAtomContext) && inner.getChildCount() == 1) {
      inner = inner.getChild(0);
    }
    return inner instanceof VariableAtomContext variable ? Literals.name(variable) : null;
  }

  private void noteKey(ItemContext item, Variable key, Map<String, Variable> keyNames) {
    String variable = variableName(item);
    if (variable != null) {
      keyNames.put(variable, key);
    } else {
      grouped.put(Phrase.of(item.expression()), key);
    }
  }

  private void aggregate(List<Variable> keys, List<CallAtomContext> calls) {
    if (keys.isEmpty() && calls.isEmpty()) {
      throw Position.of(syntax).bad("DISTINCT * needs a variable");
    }
    List<Aggregation> aggregations = new ArrayList<>();
    List<Variable> collected = new ArrayList<>();
    List<Variable> sampled = new ArrayList<>();
    for (CallAtomContext call : calls) {
      Phrase phrase = Calls.phrase(call);
      if (grouped.containsKey(phrase)) {
        continue;
      }
      Aggregation aggregation =
          checker.calls.aggregation(call, before, value -> hold(value, null, call));
      aggregations.add(aggregation);
      if (aggregation.argument() != null) {
        checker.trust.derive(aggregation.result(), aggregation.argument());
      }
      grouped.put(phrase, aggregation.result());
      if (aggregation.kind() == Aggregation.Kind.COLLECT) {
        (call.COLLECT() != null ? collected : sampled)
            .add(Objects.requireNonNull(aggregation.argument()));
      }
    }
    // A statistic collects its values too, but must not decide the order of a collect().
    List<SortKey> collectOrder =
        new ArrayList<>(collected.isEmpty() ? List.of() : sequence.settledKeys());
    collected.addAll(sampled);
    collectOrder.addAll(Body.ascending(collected));
    flush();
    Clause.Aggregate clause =
        new Clause.Aggregate(
            checker.stage(syntax),
            keys.stream().distinct().toList(),
            List.copyOf(aggregations),
            collectOrder.stream().distinct().toList());
    // Nobody can expect an order of groups from rows that were in none, and it would cost memory.
    if (!passesOrderOn(syntax, isOrderSeen) || (sequence.isPartial() && !calls.isEmpty())) {
      sequence = sequence.unordered();
    }
    sequence = sequence.group(clause, clauses, like -> checker.variableLike(like, syntax));
  }

  /** {@code goesOn} says whether later clauses take its rows. */
  private void arrange(Scope visible, @Nullable WhereContext where, boolean goesOn) {
    List<SortKey> keys = new ArrayList<>();
    for (SortItemContext item : syntax.sortItem()) {
      Variable key = hold(checker.expressions.value(item.expression(), visible), null, item);
      keys.add(new SortKey(key, item.DESC() != null ? Order.DESCENDING : Order.ASCENDING));
    }
    flush();
    List<Variable> values = List.copyOf(columns.values());
    if (!keys.isEmpty()) {
      sequence = sequence.sortedBy(keys);
    }
    if (!keys.isEmpty() || slices(syntax)) {
      sequence = sequence.knownBy(values, checker.typing);
    }
    Parameter skip = rowCount(syntax.skip, "SKIP");
    Parameter limit = rowCount(syntax.limit, "LIMIT");
    int sliceStage = slices(syntax) ? checker.stage(syntax) : 0;
    int firstSlot = checker.nextSlot();
    List<Expr> conditions = checker.expressions.conditions(where, visible);
    if (slices(syntax)) {
      // WHERE may read what is not projected, so that must break ties too.
      List<Variable> read = RowSequence.concat(values, Body.reads(conditions, firstSlot));
      read = goesOn ? RowSequence.concat(read, sequence.named()) : read;
      clauses.add(new Clause.Slice(sliceStage, Body.order(sequence, read), skip, limit));
    }
    if (!conditions.isEmpty()) {
      clauses.add(checker.trust.filter(checker.stage(syntax), conditions, firstSlot));
    }
  }

  private static boolean slices(ProjectionContext syntax) {
    return syntax.skip != null || syntax.limit != null;
  }

  private @Nullable Parameter rowCount(@Nullable ExpressionContext count, String clause) {
    if (count == null) {
      return null;
    }
    Expr value = checker.expressions.value(count, before);
    return checker.parameters.rowCount(value, clause, Position.of(count));
  }

  private Variable compute(ItemContext item, Scope scope) {
    Expr value = checker.expressions.value(item.expression(), scope);
    return hold(value, item.name() == null ? null : Literals.name(item.name()), item);
  }

  /** A variable that holds the value once the pending bindings have run. */
  private Variable hold(Expr value, @Nullable String name, ParserRuleContext at) {
    if (value instanceof Variable variable) {
      return variable;
    }
    for (Binding binding : pending) {
      if (binding.value().equals(value)) {
        return binding.variable();
      }
    }
    Variable variable = checker.variable(name, checker.typing.of(value), at);
    checker.typing.derive(variable, value);
    checker.trust.derive(variable, value);
    if (checker.edition.atLeast(Edition.FOURTH)) {
      checker.expressions.noteHeld(variable, value);
    }
    pending.add(new Binding(variable, value));
    return variable;
  }

  private void flush() {
    if (!pending.isEmpty()) {
      clauses.add(new Clause.Let(checker.stage(syntax), List.copyOf(pending)));
      pending.clear();
    }
  }
}
