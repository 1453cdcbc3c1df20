package dev.abreast.transaction;

import dev.abreast.cypher.value.QueryError;
import java.util.List;

/** Compiled clauses, which run one whole clause after another. */
final class Pipeline {
  /** One clause. {@code start} is the row that its block started from, which holds the imports. */
  interface Stage {
    List<Row> apply(Run run, List<Row> rows, Row start);
  }

  private final Stage[] stages;

  Pipeline(List<Stage> stages) {
    this.stages = stages.toArray(Stage[]::new);
  }

  /** The rows of a block, for one outer row. */
  List<Row> rowsFor(Run run, Row outer) {
    return apply(run, outer.alone(run.budget), outer);
  }

  /** Each clause goes through all its rows, and then throws its least error. */
  List<Row> apply(Run run, List<Row> input, Row start) {
    QueryError outer = run.least;
    List<Row> rows = input;
    try {
      for (Stage stage : stages) {
        run.least = null;
        run.budget.tick(1);
        rows = stage.apply(run, rows, start);
        if (run.least != null) {
          throw run.least;
        }
      }
      return rows;
    } finally {
      run.least = outer;
    }
  }
}
