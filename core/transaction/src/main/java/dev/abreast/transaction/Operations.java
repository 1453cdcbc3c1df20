package dev.abreast.transaction;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Bounds;
import dev.abreast.cypher.value.Edition;
import dev.abreast.cypher.value.Entity;
import dev.abreast.cypher.value.Regex;
import dev.abreast.cypher.value.ScalarFunction;
import dev.abreast.cypher.value.SearchableList;
import dev.abreast.cypher.value.Types;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies operators and functions to values, and charges for that. */
final class Operations {
  private static final int TICKS_TO_MAKE_A_TIME = 32;

  private Operations() {}

  static @Nullable Object apply(
      Run run, BinaryOperator operator, @Nullable Object a, @Nullable Object b) {
    Budget budget = run.budget;
    if (operator == BinaryOperator.MATCHES
        && a instanceof String text
        && b instanceof String regex) {
      if (run.edition.atLeast(Edition.SECOND)) {
        return matches(run, text, budget.weigh(regex));
      }
      boolean isPaidFor = run.regexes().containsKey(regex);
      run.regexes().put(regex, null);
      budget.charge(Regex.workInFirstEdition(text, regex, isPaidFor));
    }
    if (operator == BinaryOperator.CONTAINS
        && a instanceof String text
        && b instanceof String part) {
      budget.tick((long) ticksToSearch(text, part));
    }
    if (operator != BinaryOperator.IN || !(b instanceof SearchableList)) {
      budget.weigh(b);
    }
    Object result = operator.apply(a, b, run.edition);
    budget.take(HeapBytes.shallow(result));
    return result;
  }

  private static boolean matches(Run run, String text, String source) {
    Regex regex = run.regexes().get(source);
    if (regex == null) {
      run.budget.charge(Regex.workToCompile(source));
      run.budget.take(Regex.bytesToCompile(source));
      regex = Regex.of(source);
      run.regexes().put(source, regex);
    }
    run.budget.charge(regex.workToMatch(text));
    return regex.matches(text);
  }

  static @Nullable Object call(Run run, ScalarFunction function, Term[] arguments, Row row) {
    Budget budget = run.budget;
    budget.charge(1);
    if (function == ScalarFunction.RANDOM_UUID) {
      return budget.weighNew(run.transaction.newUuid.get().toString());
    }
    if (function == ScalarFunction.IS_NEW) {
      return requireNonNull(run.creations).has(arguments[0].eval(run, row));
    }
    if (function == ScalarFunction.HELD_BEFORE) {
      return !run.transaction.hasChanges()
          || run.earlierPolicies().held((Entity) requireNonNull(arguments[0].eval(run, row)));
    }
    if (function == ScalarFunction.HAS_PENDING) {
      return requireNonNull(run.transaction.step).hasPending(arguments[0].eval(run, row));
    }
    if (function == ScalarFunction.LEADS_ON) {
      return requireNonNull(run.transaction.step).leadsOn(arguments[0].eval(run, row));
    }
    @Nullable Object[] values = new Object[arguments.length];
    for (int i = 0; i < values.length; i++) {
      values[i] = arguments[i].eval(run, row);
      // These two cost the same however long their list is.
      if (!(values[i] instanceof List
          && (function == ScalarFunction.INDEX || function == ScalarFunction.SIZE))) {
        budget.weigh(values[i]);
      }
    }
    if (function == ScalarFunction.LABELS && values[0] instanceof Entity entity) {
      run.reader.requireAlive(entity);
    }
    budget.tick((long) Math.min(ticksAhead(function, values), Integer.MAX_VALUE));
    budget.requireRoom(bytesAhead(function, values));
    Object result = budget.weighNew(function.apply(values, run.reader, run.edition));
    return function == ScalarFunction.START_NODE || function == ScalarFunction.END_NODE
        ? run.reader.unproposed(result)
        : result;
  }

  /** What a call needs, if that may be far more than its arguments take. */
  private static long bytesAhead(ScalarFunction function, @Nullable Object[] values) {
    if (function == ScalarFunction.SPLIT
        && values[0] instanceof String text
        && values[1] instanceof String part) {
      long pieces = part.isEmpty() ? text.length() : 1;
      for (int at = text.indexOf(part); at >= 0 && !part.isEmpty(); pieces++) {
        at = text.indexOf(part, at + part.length());
      }
      return pieces * HeapBytes.OBJECT;
    }
    return function == ScalarFunction.RANGE
        ? HeapBytes.ofList((long) Math.min(ticksAhead(function, values), Bounds.ELEMENTS))
        : 0;
  }

  /**
   * A call can't be stopped, so one that may take far longer than reading its arguments pays first.
   */
  private static double ticksAhead(ScalarFunction function, @Nullable Object[] values) {
    if (function == ScalarFunction.RANGE
        && values[0] instanceof Number first
        && values[1] instanceof Number last) {
      double step =
          values.length > 2 && values[2] instanceof Number given ? given.doubleValue() : 1;
      double count = (last.doubleValue() - first.doubleValue()) / step;
      return step != 0 && count > 0 ? count : 0;
    }
    if ((function == ScalarFunction.REPLACE || function == ScalarFunction.SPLIT)
        && values[0] instanceof String text
        && values[1] instanceof String part) {
      double each =
          values[values.length - 1] instanceof String replacement ? replacement.length() : 0;
      return ticksToSearch(text, part) + text.length() * each / (2.0 * Math.max(1, part.length()));
    }
    return function.result().isAmong(Types.COMPOUND) ? TICKS_TO_MAKE_A_TIME : 0;
  }

  private static double ticksToSearch(String text, String part) {
    return text.length() / 64.0 * part.length();
  }
}
