package dev.abreast.cypher.check;

import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.grammar.CypherParser.VariableContext;
import dev.abreast.cypher.syntax.Literals;
import dev.abreast.cypher.syntax.Position;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/**
 * What names mean at one point of a query. Immutable.
 *
 * @param locals the variables that a WITH replaces
 * @param globals the outer variables that a subquery sees in all of its clauses
 * @param grouped after an aggregation, the variables that hold its keys and its aggregates
 * @param renamed those globals that are only the old names of grouping keys
 */
record Scope(
    Map<String, Variable> locals,
    Map<String, Variable> globals,
    Map<Phrase, Variable> grouped,
    Set<String> renamed) {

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
   * The same in a pattern that may define names. To Cypher a key's old name is a new variable
   * there, but its writer may mean the key, and would then match the whole graph.
   */
  @Nullable Variable useOrDefine(VariableContext syntax) {
    String name = Literals.name(syntax);
    if (isRenamed(name)) {
      throw Position.of(syntax)
          .bad(
              Literals.quote(name)
                  + " has been renamed by an aggregate or DISTINCT; use its new name here, or another name for a new variable");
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
    return new Scope(newLocals, globals, newGrouped, renamed);
  }

  /** Lets the ORDER BY and WHERE of a grouping read its keys by the names that they had before. */
  Scope withOldNames(Map<String, Variable> keys) {
    Map<String, Variable> all = new HashMap<>(globals);
    Set<String> old = new HashSet<>(renamed);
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
    return new Scope(locals, all, grouped, renamed);
  }

  /** The start of a subquery that imports variables by starting with WITH. */
  Scope asLocals() {
    Map<String, Variable> usable = new HashMap<>();
    Map<String, Variable> reserved = new HashMap<>();
    asGlobals()
        .globals
        .forEach((name, variable) ->
            (variable.equals(UNGROUPED) || isRenamed(name) ? reserved : usable)
                .put(name, variable));
    return new Scope(usable, reserved, Map.of(), stillRenamed());
  }

  /** The start of a subquery that sees every variable. */
  Scope asGlobals() {
    Map<String, Variable> all = new HashMap<>(globals);
    all.putAll(locals);
    return new Scope(Map.of(), all, grouped, stillRenamed());
  }

  private boolean isRenamed(String name) {
    return renamed.contains(name) && !locals.containsKey(name);
  }

  private Set<String> stillRenamed() {
    return renamed.stream().filter(this::isRenamed).collect(Collectors.toSet());
  }
}
