package dev.abreast.cypher.check;

import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.syntax.Position;
import dev.abreast.cypher.syntax.QueryLimits;

/**
 * Bounds how much a query grows by the tests that its searches make twice: of each step, and of the
 * start. Where such a test holds another search, each level doubles the tree.
 *
 * <p>It holds in every edition, since those of old logs allow no search in a commit.
 */
final class RepeatedTests {
  private long parts;

  /** The operands and operators that have been repeated so far. */
  int parts() {
    return (int) parts;
  }

  /** Counts what one more search repeats, or returns false if there is no room for it. */
  boolean tryAdd(StepTests steps) {
    long total = parts + steps.repeated.stream().mapToLong(test -> Parts.of(test).count()).sum();
    if (total > QueryLimits.REPEATED_PARTS) {
      return false;
    }
    parts = total;
    return true;
  }

  /** The same for a search that the query can't do without, which it refuses instead. */
  void add(StepTests steps, Position position) {
    if (!tryAdd(steps)) {
      throw position.tooMany(
          QueryLimits.REPEATED_PARTS,
          "operands and operators in tests of nodes(), where a test inside another counts twice");
    }
  }
}
