package dev.abreast.transaction;

import dev.abreast.cypher.WritingQuery;
import dev.abreast.cypher.ast.Clause;
import java.util.List;

/** The compiled clauses and writes of a statement, or of a subquery that writes. */
final class Routine {
  /** The clauses after the last write. */
  final Pipeline ending;

  private final Part[] parts;

  /** A write, with the clauses between it and the one before. */
  private record Part(Pipeline reads, WritingQuery.Step step, Effect effect) {}

  Routine(List<Clause> clauses, List<WritingQuery.Step> writes, Clauses compiler) {
    parts = new Part[writes.size()];
    int done = 0;
    for (int i = 0; i < parts.length; i++) {
      WritingQuery.Step step = writes.get(i);
      Pipeline reads = compiler.pipeline(clauses.subList(done, step.position()));
      parts[i] = new Part(reads, step, new Effects(compiler).of(step.write()));
      done = step.position();
    }
    ending = compiler.pipeline(clauses.subList(done, clauses.size()));
  }

  /** Makes its writes from one row, which it leaves alone, and returns its rows in no order yet. */
  List<Row> run(Run run, Writes writes, Row start, boolean isOutermost) {
    List<Row> rows = start.alone(run.budget);
    for (Part part : parts) {
      rows = run.sorted(part.reads.apply(run, rows, start), part.step.order(), part.step.ties());
      rows =
          isOutermost
              ? writes.make(part.step.write(), part.effect, rows)
              : part.effect.apply(run, writes, rows);
    }
    return ending.apply(run, rows, start);
  }
}
