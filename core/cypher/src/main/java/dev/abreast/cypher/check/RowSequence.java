package dev.abreast.cypher.check;

import dev.abreast.cypher.ast.Aggregation;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.SortKey;
import dev.abreast.cypher.value.Types;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The order that rows are in between two clauses, as sort keys over variables that the query may no
 * longer name. Rows are never sorted to keep it: only what can see an order reads these keys.
 *
 * <pre>{@code
 * MATCH (d) WITH d ORDER BY d.size   keys: d.size
 * UNWIND d.docks AS k                keys: d.size, d, the position of k
 * WITH DISTINCT k                    keys: the same three, of each group's first row
 * }</pre>
 *
 * @param keys empty if the rows are in no order. They may leave ties
 * @param identity variables whose values decide those of every variable that has a name. They keep
 *     together the rows that a later clause makes from one row
 * @param named those variables that hold only what was looked up by id. That is one vertex as a
 *     rule, so rows that differ only in them don't count as being in no order
 * @param isSorted whether no clause has added rows since the keys were chosen
 * @param basis where the keys come from
 */
record RowSequence(
    List<SortKey> keys,
    List<Variable> identity,
    List<Variable> named,
    boolean isSorted,
    Basis basis) {
  enum Basis {
    /** They are positions in lists, if there are any. */
    LISTS,
    /**
     * They only order the rows that came from one row, such as a list's elements, and those rows
     * were themselves in no order.
     */
    PARTIAL,
    /** Some come from an ORDER BY or a UNION. */
    ASKED
  }

  /** The one row that a block starts from, or that an aggregate with no keys gives. */
  static final RowSequence ONE_ROW = new RowSequence(List.of(), List.of(), false, Basis.LISTS);

  RowSequence {
    keys = keys.stream().distinct().toList();
    identity = identity.stream().distinct().toList();
  }

  RowSequence(List<SortKey> keys, List<Variable> identity, boolean isSorted, Basis basis) {
    this(keys, identity, List.of(), isSorted, basis);
  }

  /** Whether there is one row, but for several vertices that were looked up by one id. */
  boolean isLikeOneRow() {
    return named.containsAll(identity);
  }

  boolean isPartial() {
    return basis == Basis.PARTIAL;
  }

  /** The same order, which an aggregate must keep. */
  RowSequence asked() {
    return new RowSequence(keys, identity, named, isSorted, Basis.ASKED);
  }

  /** The keys, and what breaks the ties of a sort. */
  List<SortKey> settledKeys() {
    return isSorted && !keys.isEmpty() ? concat(keys, Body.ascending(identity)) : keys;
  }

  /** After a clause that gives each row's extensions in no order. */
  RowSequence extendedBy(List<Variable> added) {
    return new RowSequence(settledKeys(), concat(identity, added), named, false, basis);
  }

  /** The same, for a clause that looks a vertex up by its id. */
  RowSequence extendedByNamed(List<Variable> added) {
    return extendedBy(added).naming(added);
  }

  private RowSequence naming(List<Variable> more) {
    return new RowSequence(keys, identity, concat(named, more), isSorted, basis);
  }

  /** After a clause that gives each row's extensions in the order of {@code inner}. */
  RowSequence nesting(RowSequence inner) {
    if (inner.keys.isEmpty()) {
      return extendedBy(inner.identity).naming(inner.named);
    }
    boolean staysPartial = keys.isEmpty() ? inner.isPartial() || !isLikeOneRow() : isPartial();
    return new RowSequence(
        concat(concat(keys, Body.ascending(identity)), inner.keys),
        concat(identity, inner.identity),
        concat(named, inner.named),
        inner.isSorted,
        staysPartial ? Basis.PARTIAL : basis == Basis.ASKED ? basis : Basis.LISTS);
  }

  /** After an UNWIND that numbers its elements. */
  RowSequence unwinding(Variable position) {
    List<Variable> added = List.of(position);
    return nesting(new RowSequence(Body.ascending(added), added, false, Basis.LISTS));
  }

  /** After an ORDER BY. */
  RowSequence sortedBy(List<SortKey> asked) {
    return new RowSequence(asked, identity, named, true, Basis.ASKED);
  }

  /**
   * With its identity among these columns, which break a sort's ties from left to right. A list
   * that the others decide is left out, since each of its elements might come to carry it. For the
   * same reason, what is {@link #named} stays in the identity even if it is no column.
   */
  RowSequence knownBy(List<Variable> columns, Typing typing) {
    List<Variable> rest = identity.stream().filter(each -> !named.contains(each)).toList();
    if (!columns.containsAll(rest)) {
      return new RowSequence(keys, columns, true, basis);
    }
    // The ties of an ORDER BY go by the columns, even those of two vertices with one id.
    List<Variable> telling = isSorted && !keys.isEmpty() ? identity : rest;
    int end =
        columns.containsAll(telling)
            ? telling.stream().mapToInt(columns::indexOf).max().orElse(-1) + 1
            : columns.size();
    List<Variable> deciding =
        columns.subList(0, end).stream()
            .filter(each -> identity.contains(each) || !typing.of(each).equals(Types.LIST))
            .toList();
    return new RowSequence(keys, concat(deciding, named), named, true, basis);
  }

  /** Without the keys that are the same for every row of a subquery, since it imports them. */
  RowSequence within(int firstSlot) {
    return new RowSequence(
        keys.stream().filter(key -> key.variable().slot() >= firstSlot).toList(),
        identity.stream().filter(each -> each.slot() >= firstSlot).toList(),
        named.stream().filter(each -> each.slot() >= firstSlot).toList(),
        isSorted,
        basis);
  }

  RowSequence unordered() {
    return new RowSequence(List.of(), identity, named, false, Basis.LISTS);
  }

  /**
   * Adds a grouping clause, and returns the order after it: groups come as their first rows did.
   */
  RowSequence group(
      Clause.Aggregate clause, List<Clause> clauses, Function<Variable, Variable> newLike) {
    List<Aggregation> aggregations = new ArrayList<>(clause.aggregations());
    Map<Variable, Variable> firsts = new HashMap<>();
    Set<Variable> undecided = new HashSet<>(clause.keys());
    List<SortKey> firstOrder = new ArrayList<>();
    List<SortKey> after = new ArrayList<>();
    for (int i = 0; i < keys.size() && !undecided.isEmpty(); i++) {
      SortKey key = keys.get(i);
      Variable variable = key.variable();
      if (clause.keys().contains(variable)) {
        undecided.remove(variable);
        after.add(key);
        continue;
      }
      if (!firsts.containsKey(variable)) {
        Variable first = newLike.apply(variable);
        firsts.put(variable, first);
        aggregations.add(new Aggregation(first, Aggregation.Kind.FIRST, variable, false));
      }
      firstOrder.add(key);
      after.add(new SortKey(Objects.requireNonNull(firsts.get(variable)), key.order()));
    }
    firstOrder.addAll(Body.ascending(firstOrder.stream().map(SortKey::variable).toList()));
    clauses.add(
        new Clause.Aggregate(
            clause.stage(),
            clause.keys(),
            List.copyOf(aggregations),
            clause.collectOrder(),
            firstOrder.stream().distinct().toList()));
    return new RowSequence(after, clause.keys(), true, after.isEmpty() ? Basis.LISTS : basis);
  }

  static <T> List<T> concat(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
