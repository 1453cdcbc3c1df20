package dev.abreast.transaction;

import dev.abreast.cypher.value.Logic;
import java.util.List;

/** A compiled test of a pattern or a filter. */
record Condition(Move.Test test, Term term) {
  static Condition[] of(List<Move.Test> tests, Terms terms) {
    Condition[] conditions = new Condition[tests.size()];
    for (int i = 0; i < conditions.length; i++) {
      conditions[i] = new Condition(tests.get(i), terms.test(tests.get(i).condition()));
    }
    return conditions;
  }

  boolean holds(Run run, Row row) {
    return Logic.accepts(term.eval(run, row));
  }
}
