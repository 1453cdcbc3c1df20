package dev.abreast.transaction;

import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Forms;
import dev.abreast.cypher.ast.Write;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Entity;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.cypher.value.ValueType;
import dev.abreast.transaction.Data.Vertex;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One compiled item of a SET or a REMOVE. */
final class Assignment implements Effects.Action {
  private final Term subject;
  private final @Nullable Term name;
  private final Term value;
  private final boolean replaces;
  private final Map<String, Boolean> labels;
  private final @Nullable Addition addition;

  /** The form {@code SET v.n = w.n + amount}, or that with a minus. The slot is that of w. */
  private record Addition(int slot, String name, Term amount, boolean subtracts) {}

  Assignment(Write.Assignment written, Terms terms) {
    subject = terms.of(written.subject());
    name = terms.orNull(written.name());
    value = written.name() == null ? terms.properties(written.value()) : terms.of(written.value());
    replaces = written.replaces();
    labels = written.labels();
    addition = additionIn(written, terms);
  }

  private static @Nullable Addition additionIn(Write.Assignment written, Terms terms) {
    return written.name() instanceof Expr.Literal(String name)
            && written.value() instanceof Expr.Binary(var operator, Expr.Property left, var right)
            && (operator == BinaryOperator.ADD || operator == BinaryOperator.SUBTRACT)
            && left.name().equals(name)
            // An amount that is no small addend is computed a second time.
            && !Forms.drawsUuid(right)
            && left.subject() instanceof Expr.Variable(int slot, _)
        ? new Addition(slot, name.intern(), terms.of(right), operator == BinaryOperator.SUBTRACT)
        : null;
  }

  @Override
  public void take(Run run, Writes writes, Row row) {
    Object target = subject.eval(run, row);
    if (target != null && !labels.isEmpty()) {
      writes.relabel(target, labels);
    } else if (target instanceof Entity entity) {
      run.reader.requireAlive(entity);
      if (!(entity instanceof Vertex vertex && addsToCounter(vertex, run, writes, row))) {
        writes.update(entity, assigned(run, row), replaces);
      }
    } else if (target != null) {
      throw new QueryError(
          "only a vertex or an edge has properties to write, not " + ValueType.of(target));
    }
  }

  /** Writes {@code SET v.n = v.n + x} as an addition, if it can. Those don't conflict. */
  private boolean addsToCounter(Vertex vertex, Run run, Writes writes, Row row) {
    if (addition != null
        && vertex.equals(row.get(addition.slot))
        && run.transaction.data.isCounter(vertex, addition.name)
        && addition.amount.eval(run, row) instanceof Number amount
        && Data.isSmallAddend(amount)
        // An integer has no negative zero.
        && amount.doubleValue() != 0) {
      writes.add(vertex, addition.name, addition.subtracts ? negated(amount) : amount);
      return true;
    }
    return false;
  }

  private static Number negated(Number number) {
    if (number instanceof Double real) {
      return -real;
    }
    return -number.longValue();
  }

  private @Nullable Object assigned(Run run, Row row) {
    Object assigned = value.eval(run, row);
    if (name == null) {
      return assigned;
    }
    if (name.eval(run, row) instanceof String text) {
      return PropertyMap.<@Nullable Object>one(text, assigned);
    }
    throw new QueryError("the name of a property must be a string");
  }
}
