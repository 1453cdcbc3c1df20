package dev.abreast.cypher.check;

import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.grammar.CypherParser.VariableContext;
import dev.abreast.cypher.syntax.Literals;
import dev.abreast.cypher.syntax.Position;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/**
 * What names mean at one point of a query. Immutable.
 *
 * @param locals the variables that a WITH replaces
 * @param globals the outer variables that a subquery sees in all of its clauses
 * @param grouped after an aggregation, the variables that hold its keys and its aggregates
 * @param lent names that expressions may read, though Cypher has them out of scope: the old names
 *     of grouping keys, and those that a subquery's first WITH doesn't import
 */
record Scope(
    Map<String, Variable> locals,
    Map<String, Variable> globals,
    Map<Phrase, Variable> grouped,
    Set<String> lent) {

  static final Scope EMPTY = new Scope(Map.of(), Map.of(), Map.of(), Set.of());

  private static final String AFTER_GROUPING =
      " here: only what is projected outlives an aggregate or DISTINCT";

  /** What a name means that no group has one value of. It can be neither used nor defined anew. */
  private static final Variable UNGROUPED = new Variable(-1, "");

  @Nullable Variable find(String name) {
    Variable local = locals.get(name);
    return local != null ? local : globals.get(name);
  }

  /** What a name means where it is used, or null if it is new. */
  @Nullable Variable use(VariableContext syntax) {
    String name = Literals.name(syntax);
    Variable variable = find(name);
    if (UNGROUPED.equals(variable)) {
      throw Position.of(syntax).bad(Literals.quote(name) + " is not defined" + AFTER_GROUPING);
    }
    return variable;
  }

  /**
   * The same in a pattern that may define names. To Cypher a {@link #lent} name is a new variable
   * there, but its writer may mean the old one, and would then match the whole graph.
   */
  @Nullable Variable useOrDefine(VariableContext syntax) {
    String name = Literals.name(syntax);
    if (lent.contains(name)) {
      throw Position.of(syntax)
          .bad(
              Literals.quote(name)
                  + " has been renamed or left out by WITH or RETURN; use a projected name here, or another name for a new variable");
    }
    return use(syntax);
  }

  Variable resolve(VariableContext syntax) {
    String name = Literals.name(syntax);
    Variable variable = use(syntax);
    if (variable == null) {
      String hint = grouped.isEmpty() ? "" : AFTER_GROUPING;
      throw Position.of(syntax).bad(Literals.quote(name) + " is not defined" + hint);
    }
    return variable;
  }

  /** Adds a name that must be new. */
  Scope declare(String name, Variable variable, ParserRuleContext syntax) {
    if (find(name) != null) {
      throw Position.of(syntax).bad(Literals.quote(name) + " is already defined");
    }
    return with(name, variable);
  }

  /** Adds a name, which hides any other meaning of it. */
  Scope with(String name, Variable variable) {
    Map<String, Variable> more = new HashMap<>(locals);
    more.put(name, variable);
    Map<Phrase, Variable> unaffected = grouped;
    if (grouped.keySet().stream().anyMatch(phrase -> phrase.mentions(name))) {
      unaffected = new HashMap<>(grouped);
      unaffected.keySet().removeIf(phrase -> phrase.mentions(name));
    }
    return withLocals(more, unaffected);
  }

  /** After a projection, which leaves the globals as they are. */
  Scope withLocals(Map<String, Variable> newLocals, Map<Phrase, Variable> newGrouped) {
    Set<String> still = new HashSet<>(lent);
    still.removeIf(
        name -> !Objects.equals(find(name), newLocals.getOrDefault(name, globals.get(name))));
    return new Scope(newLocals, globals, newGrouped, still);
  }

  /** Lets the ORDER BY and WHERE of a grouping read its keys by the names that they had before. */
  Scope withOldNames(Map<String, Variable> keys) {
    Map<String, Variable> all = new HashMap<>(globals);
    Set<String> old = new HashSet<>(lent);
    keys.forEach((name, key) -> {
      if (!locals.containsKey(name) && !key.equals(all.put(name, key))) {
        old.add(name);
      }
    });
    return new Scope(locals, all, grouped, old);
  }

  /**
   * Beside an aggregate. Those of the names that are no keys stay taken, in subqueries too, so that
   * a pattern can't take one for a new variable and match the whole graph.
   */
  Scope reserving(Set<String> names) {
    Map<String, Variable> all = new HashMap<>(globals);
    names.stream().filter(name -> find(name) == null).forEach(name -> all.put(name, UNGROUPED));
    return new Scope(locals, all, grouped, lent);
  }

  /** The start of a subquery that imports variables by starting with WITH. */
  Scope asLocals() {
    Map<String, Variable> usable = new HashMap<>();
    Map<String, Variable> reserved = new HashMap<>();
    asGlobals()
        .globals
        .forEach((name, variable) ->
            (variable.equals(UNGROUPED) || lent.contains(name) ? reserved : usable)
                .put(name, variable));
    return new Scope(usable, reserved, Map.of(), lent);
  }

  /** The start of a subquery that sees every variable. */
  Scope asGlobals() {
    Map<String, Variable> all = new HashMap<>(globals);
    all.putAll(locals);
    return new Scope(Map.of(), all, grouped, lent);
  }

  /** For the first WITH of a CALL with no list of imports, which imports only these names. */
  Scope importing(List<String> names) {
    Set<String> others = new HashSet<>(lent);
    locals.keySet().stream().filter(name -> !names.contains(name)).forEach(others::add);
    return new Scope(locals, globals, grouped, others);
  }

  List<Variable> variables() {
    return Stream.concat(locals.values().stream(), globals.values().stream())
        .filter(each -> !each.equals(UNGROUPED))
        .toList();
  }

  boolean hasGlobals() {
    return !globals.values().stream().allMatch(UNGROUPED::equals);
  }
}
