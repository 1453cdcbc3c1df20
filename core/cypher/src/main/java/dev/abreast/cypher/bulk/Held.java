package dev.abreast.cypher.bulk;

import dev.abreast.cypher.ast.Expr.Variable;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The vertices and edges that a value may be or contain. Each is named by the variable of the
 * pattern that found or made it.
 *
 * @param itself those that the value may be
 * @param items those in it as a list or a path, at any depth
 * @param fields those inside any map in it
 */
record Held(Set<Variable> itself, Set<Variable> items, Set<Variable> fields) {
  static final Held NOTHING = oneOf(Set.of());

  static Held oneOf(Set<Variable> elements) {
    return new Held(elements, Set.of(), Set.of());
  }

  Held or(Held other) {
    return new Held(
        union(itself, other.itself), union(items, other.items), union(fields, other.fields));
  }

  Held inList() {
    return new Held(Set.of(), union(itself, items), fields);
  }

  Held inMap() {
    return new Held(Set.of(), Set.of(), union(union(itself, items), fields));
  }

  /** What UNWIND gives, which takes any other value for a list of one. */
  Held unwound() {
    return new Held(union(itself, items), items, fields);
  }

  Held item() {
    return new Held(items, items, fields);
  }

  /** A stored property never holds an element, but the field of a map may. */
  Held field() {
    return new Held(fields, fields, fields);
  }

  Held onlyItems(Predicate<Variable> isKept) {
    Set<Variable> kept = new LinkedHashSet<>(items);
    kept.removeIf(isKept.negate());
    return oneOf(kept).inList();
  }

  static <T> Set<T> union(Set<T> some, Set<T> others) {
    Set<T> all = new LinkedHashSet<>(some);
    all.addAll(others);
    return all;
  }
}
