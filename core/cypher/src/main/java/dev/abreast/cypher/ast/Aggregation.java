package dev.abreast.cypher.ast;

import dev.abreast.cypher.ast.Expr.Variable;
import org.jspecify.annotations.Nullable;

/**
 * One aggregate of a group. Rows whose argument is null are left out.
 *
 * @param argument null only for {@code count(*)}
 * @param distinct whether values with equal group keys count once: SUM and AVG take the least of
 *     them in the total order, and COLLECT the first in its row order. Never set for MIN or MAX
 */
public record Aggregation(
    Variable result, Kind kind, @Nullable Variable argument, boolean distinct) {

  /** The aggregates that an evaluator keeps. Others are functions of a collected list. */
  public enum Kind {
    COUNT,
    /** {@link dev.abreast.cypher.value.ExactSum#sum}. */
    SUM,
    /** {@link dev.abreast.cypher.value.ExactSum#average}. */
    AVG,
    /** The least in the total order, or null. */
    MIN,
    /** The greatest in the total order, or null. */
    MAX,
    /** A list, which goes through {@link dev.abreast.cypher.value.Bounds#checked}. */
    COLLECT,
    /**
     * The value in the group's first row, even if that is null. No query can name it: it carries a
     * key of the rows' order through the grouping.
     */
    FIRST,
    /**
     * No query can name these either. A sum so far, as {@link
     * dev.abreast.cypher.value.ExactSum#part}.
     */
    PART_OF_SUM,
    /** SUM and AVG of all that some such parts stand for. */
    SUM_OF_PARTS,
    AVG_OF_PARTS
  }
}
