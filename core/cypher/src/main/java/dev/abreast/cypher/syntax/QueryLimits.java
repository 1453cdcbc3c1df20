package dev.abreast.cypher.syntax;

/**
 * The sizes past which a query is refused with {@code too_large}. They let the parser, and whatever
 * walks its tree, recurse freely.
 */
public final class QueryLimits {
  public static final int TEXT_CHARS = 256 << 10;

  /** Expressions, subqueries and label expressions inside one another. */
  public static final int NESTING = 50;

  /** The depth of an expression's tree, where each operator of a chain adds one. */
  public static final int EXPRESSION_DEPTH = 200;

  /** Operands in the whole query, constants aside. */
  public static final int OPERANDS = 5000;

  /** The same with constants, except those of long lists. Each takes 2 KB while it is parsed. */
  public static final int PARSED_OPERANDS = 20_000;

  /** Operands and operators of the tests that searches make both of a start and of each step. */
  public static final int REPEATED_PARTS = 50_000;

  /** Clauses of the tree, of which one WITH or RETURN makes up to six. */
  public static final int STAGES = 250;

  public static final int VARIABLES = 1000;

  /** The edges of one variable-length hop. */
  public static final int PATH_LENGTH = 32;

  /** The edges of all patterns together, each at its greatest length. */
  public static final int EDGES = 256;

  private QueryLimits() {}
}
